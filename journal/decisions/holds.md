# One list of holds

## The problem

The first release had seven ways to keep a step: the floor of recent steps, the list of kept steps, short pins, long pins, the
checkpoint, the next checkpoint and the incoming run. Each had its own rules for expiry and repair, and data fell between them. An
independent audit of bfef5e3 found:

- Removing two healthy servers of six lost 11, 0 and 8 of 11 kept steps in three tries. Removal waited for the newest step alone.
- Short pins got no new copies, because the code guessed from the time left whether a user had made a pin.
- Repair looked at 2,400 / N steps in each inventory, which is four among 600 servers.
- The alert for a lost step needed every member to answer, so one server that was down silenced it.
- `--replace` cleared all of these lists at once, before the new run had started.

## The design

Every reason to keep steps is one `Hold`: a run, a range of steps with a stride, a number of copies, an owner, and an expiry or a
period of notice. [storage.md](../../docs/internals/storage.md) describes the result. These choices were not obvious.

**Kept steps are one hold with a stride, not a list.** The old leader added each k-th step to a list before the floor passed it, and twice
lost steps by being too late after a change of leader. A hold that covers future steps cannot be late. Thinning is then two holds: every 2k-th
step, and every k-th from a start that moves forward. Doubling the stride at once would have been simpler still, but uses only half to all of the room.

**Holds travel without the rest of the configuration.** The recent hold moves with every step. The whole configuration of 600 servers
is several hundred kilobytes, mostly certificates, and the old code sent and wrote it for every pin. An append now carries the holds alone unless
something else changed. We considered giving the holds a version of their own, which would have doubled the logic of elections.

**Expiry uses a clock of the pool.** The old code counted pins down by rewriting the configuration. Now each append carries a reading of
a clock that the leader advances, and a new leader goes on from the last reading plus the time since it received it. That clock can only be slow, so a hold
never ends early. Taking the larger of two servers' readings looks better, but lets one fast clock shorten every pin.

**The window of recent steps is still timed on every server.** Our first design gave each few seconds of steps a hold with its own expiry, which
would have removed `RetentionWindow`. But a hold made before its commit ends too early, and one made after it is lost with its leader, and the
simulator checks both bounds to a few per cent. So the leader moves one hold, by the times at which it showed each step.

**An inventory lists a slice in about 9 bytes,** its number, its count and 32 bits of its digest, where the full description takes over 100. So one
inventory covers all held steps, and the order of repair is decided with everything in view.

**The pool's own brief pins are not repaired.** Researchers on the working day keep about 35 of them alive, which is 3.8 GB a server. Copying that after each
of the day's faults, one every 35 s, would cost more than it protects: they stand for the same 30 s promise as recent steps, which may answer 503. A client's
pin is repaired however short it is, because the hold now says who made it. Removal of a server copies both kinds. [Later](ranks-on-disk.md) they came to be repaired slowly.

**Removal waits for the recent steps to expire.** Copying them would mean an inventory of hundreds of steps, and whole slices in place of small changes. Waiting
costs the operator at most 45 s.

## Runs

`--replace` can only be safe if the pool can hold two runs, so the configuration now has a list of runs, and every server has a history for each. One run
is active at a time, since an epoch is still both a leader's term and an attempt at a run.

A branch could have started directly from its parent's slices. But a change is replayed with its run's physics, so the first step after the branch would have
needed special cases in the store and in the step. The repair loop instead has each holder store its slices again under the new run. Earlier steps stay under the
parent's ID, and a replaced parent stays in the list, hidden, for as long as a branch shares its steps.

## The steps in doubt

The old alert began after the last sample that passed. With one flipped bit in a step, the audit saw that begin 5 to 290 steps too late, five times of five: a
sample of 1% says nothing about the other 99%. Nothing short of recomputing a whole step proves it sound, so the range now begins where the server could first have
worked. For a founding member that is step 1, which is why every run now holds its first step. That costs one more stored step for runs from a built-in model.

## What independent checks found

A simulator's referee and system tests that were written by someone else found twelve bugs in this design's first version. Most were in
the removal of servers, which let one go when it was wrongly taken for absent, when there was no room for its copies, or while the newest step was being recomputed.
Almost every change that reshuffled the seeds showed another, so removal is the part that most needs long campaigns.

A record of clients under faults then lost a confirmed pin. The step had lost a copy while it was only recent, and recent steps are not repaired. The
pin made it worth repairing, but nothing looked at it until the next regular inventory, 30 s later, and a second disk went first. A new pin now starts
an inventory at once, and a step that cannot be read gets no new pin. The pin is still confirmed before the missing copy is made, so a second
loss within those seconds can take it, as it can take any step that is under repair. [Ranks on disk](ranks-on-disk.md) later closed that gap.
