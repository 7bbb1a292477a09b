# Leads that the fixes after release 0.6 left

The authors of those fixes and their testers (all models) named these. None has been shown to be a bug unless its line says so, and none has a test.

**Data**

- A removal trusts that a living run's snapshot can be written again. If that fails, there is an alert, the pool keeps trying, and [`delete` refuses the run](../bugs/closed/deletion-after-a-vain-mending.md). No alert comes if [all files of a deleted run's snapshot](../bugs/closed/deleted-runs-loss-raised-no-alert.md) go at once.
- A leader of 0.6 enforces none of the new guards, and only partly guards retries.
- A series' rows that 0.6 wrote can still be swapped unnoticed. A `DELETE` of a series without `order=` that a proxy holds up can end a later order.
- A flipped bit is not noticed in forces and trees, or in black holes' paths, unless an audit meets it. One in a change between its making and its writing is found only later, by a read or by the scrub (`TheScrubFindsAChangeThatMissesItsDigestAndReplaysEachLogOnce`).
- If a member never returns from an upgrade from 0.5, its snapshots stay incomplete, and no alert names them. That showed in four runs. In the last, `/v1/snapshots` named the missing steps and the silent server, and 20 s after its `remove` all were whole with two copies. Nothing was lost, so we changed nothing.

**Answers**

- A coarse particle that is bound to a finely sampled satellite counts whole, which made one tiny dwarf 50% too heavy. A direct unbinding keeps it too, so we left that.

**Waits and limits**

- `remove` of a dead server took 42 s just after another's `leave`, against 4 s in 0.6. That repeats, and is meant: those two may have both copies of a recent step, so the removal waits out the 45 s for which it stays. The command does not say so at first.
- A large side run gets no grace for its first copies.
- A tester saw a server without room for rows answer 503 for a whole series that others kept. By reading, a series of `groups` or `centres` can also outgrow its room, since each row counts as 1 kB.
- A side run that repeats a step opens a new epoch, [by design](../bugs/closed/spoiled-step-leaves-no-doubt.md). The other runs first commit their steps under way, and then wait for that opening.
- During a track through 20,000 kept steps, an unoptimised build on shared cores kept 28 of 52 steps a second, where four fifths are promised.
- A hostile member can cause rechecks without a signed sample.

**Seen once by testers of the later fixes**

- A pool of 54 servers on three cores broke four rules of availability, perhaps by overload.
- `revoke` took over 300 s after several disks had been lost, and a `leave` 100 s for 91 kB. Neither came back in two trials each: `revoke` took 17 and 26 s after five of seven stores had been emptied, and `leave` 3 and 6 s after two of four.
- A recovered run's step 0 gave 503 for 3 s while the status showed no shortage. Deleting a run during `revoke server` cuts its checks short, with a warning.
- By reading, a digest that [only an absent server has](../bugs/closed/absent-digest-failed-a-series.md) still counts as lost for an overdue snapshot, which is then skipped, and for `revoke` when it looks for false commits.
  `revoke` may also accuse an honest server if a run with thousands of kept steps gives half of them up during its checks.
- By reading, a wiped server may count towards a series' majority too early, and under a skewed clock a late order may tie with a newer one. An interrupted `remove` may leave a stale seed. A local resume forgets removals, so a later `revoke` may mark nothing.
- A dead server's snapshots seemed to get no new copy for an hour. One 503 beside a dead link is unexplained. The page's camera seemed to lose an orbiting satellite.

**Tests**

- Under load, `test_the_guide_on_a_moving_run` once got "too many separate systems", before the fix for small runs with a short softening. The case "in turn, with no time to check" of `test_harm_ends_with_a_revocation.py` once gave no advice. Neither cause is proven.
- No tester has tried the fixes for wrong clocks, flipped bits, votes, or a snapshot's last copy.
