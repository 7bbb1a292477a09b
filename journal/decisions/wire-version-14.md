# Wire version 14

**The problem.** Releases 0.6 and 0.7 shared wire version 13, so each feature of 0.7 needed a second path for a peer that lacked it. One of those could not be made right:
[`leave` was refused early in an upgrade](../bugs/closed/leave-was-refused-early-in-an-upgrade.md). Release 0.8 would have added a third kind of peer, which still sends the messages of [hedged walks](hedged-walks.md).

| Option | What the operator gets | What the code pays |
|---|---|---|
| Keep version 13 | The run goes on during an upgrade | Every change of 0.8 must work beside 0.6 and 0.7, and be tested so |
| Raise it | The pool stands still from when the old servers lose their majority until the last is upgraded, as between 0.5 and 0.6 | Nothing |

We raised it. The version can change in meaning until 0.8 is released.

**What went.** The servers that were too old to list a deleted run's snapshots, and the three refusals that named them; the series that a server admitted itself under an old leader; the check of IDs that an old holder could skip;
slices without an outline; migrants without a sum; rows without their order; statuses that named no run; and the second command with which `revoke token` released pins.
Three of these were checks that any member could have switched off by leaving a field out.

**What stays, though it names an old release.**

- All that reads stored data, certificates or signed orders.
- `Command.run` still names the process in a `drain`. We had meant to give that a field of its own. But signed orders are stored as they were signed, and the operator's program is upgraded last, so the old form would have had to stay beside the new one.
- Servers still share analyses only with their own release, since two later releases may share a wire version again.

**The tests.** `test_upgrade_from_0_6_and_0_7.py` upgrades live pools of both releases, by `leave` and by `kill -9`, in turn and all at once. `written_by_0.7.0.tar.xz` is the first stored pool with a series and snapshots.

**New seeds of the simulator.** Deleting hedged walks gave many seeds another history. Two of the first 2,000 then failed: 1505 showed [a crash of the leader](../bugs/closed/released-server-crashed-the-leader.md), and 1559 a false alarm of the referee of copies.
The seeds 7000001 to 7000600 passed shortly before 942c03a7, and 7000601 to 7002000 at 5ed9f3f2.
