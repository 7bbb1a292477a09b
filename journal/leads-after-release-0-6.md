# Leads that the fixes after release 0.6 left

The authors of those fixes and their testers (all models) named these. None has been shown to be a bug unless its line says so, and none has a test.

**Data**

- A removal trusts that a living run's snapshot can be written again. If that replay fails, there is only an alert. No alert comes if both copies of a deleted run's file go at once.
- A leader of 0.6 enforces none of the new guards, and only partly guards retries.
- A series' rows that 0.6 wrote can still be swapped unnoticed. A `DELETE` of a series without `order=` that a proxy holds up can end a later order.
- A flipped bit is not noticed in forces and trees, or in black holes' paths, unless an audit meets it. One in a change between its making and its writing is found only later, by a read or by the scrub (`TheScrubFindsAChangeThatMissesItsDigestAndReplaysEachLogOnce`).
- If a member never returns from an upgrade from 0.5, its snapshots stay incomplete, and no alert names them. That showed in three runs.

**Answers**

- A coarse particle that is bound to a finely sampled satellite counts whole, which made one tiny dwarf 50% too heavy. A direct unbinding keeps it too, so we left that.
- By reading, a model that has computed only its step 0 at a revocation does not get the mark `unconfirmed`.

**Waits and limits**

- `remove` of a dead server took 42 s just after another's `leave`, against 4 s in 0.6. That repeats, and is meant: those two may have both copies of a recent step, so the removal waits out the 45 s for which it stays. The command does not say so at first.
- A large side run gets no grace for its first copies.
- A side run that repeats a step opens a new epoch, [by design](bugs/spoiled-step-leaves-no-doubt.md). The other runs first commit their steps under way, and then wait for that opening.
- During a track through 20,000 kept steps, an unoptimised build on shared cores kept 28 of 52 steps a second, where four fifths are promised.
- A submitter's own client can reuse the ID of its own deleted run. A hostile member can cause rechecks without a signed sample.

**Seen once by testers of the later fixes**

- A pool of 54 servers on three cores broke four rules of availability, perhaps by overload.
- `revoke` took over 300 s after several disks had been lost, and a `leave` 100 s for 91 kB. Neither came back in two trials each: `revoke` took 17 and 26 s after five of seven stores had been emptied, and `leave` 3 and 6 s after two of four.
- A recovered run's step 0 gave 503 for 3 s while the status showed no shortage. Deleting a run during `revoke server` cuts its checks short, with a warning.
- By reading, `revoke` may accuse an honest server whose history is thinned differently, and digests that are briefly out of reach may fail a series for good.
- By reading, `delete` overlooks skipped snapshots beyond the 1,000 that are listed. It also goes ahead if the writer of a mended snapshot dies before its file is copied.
- `bound` counted a compact passer at 1.3 to 1.65 times the escape speed as part of its host. `groups` gave a satellite inside a disc two to six times its own particles.

**Tests**

- Under load, `test_the_guide_on_a_moving_run` once got "too many separate systems", before the fix for small runs with a short softening. The case "in turn, with no time to check" of `test_harm_ends_with_a_revocation.py` once gave no advice. Neither cause is proven.
- No tester has tried the fixes for wrong clocks, flipped bits, votes, or a snapshot's last copy.
