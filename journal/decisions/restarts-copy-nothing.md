# A restart copies no old steps

A server that stopped had all its kept steps copied: after SIGTERM it waited up to two minutes for that, and after a crash repair began within a second. Restarting 600 servers in turn would have taken 20 hours, and copied all that the pool stores.

Now a server that asks to leave waits only for slices that no staying server has. Repair lets the first 20 s of a shortage pass while a member is absent, which is how long a run waits for the holders of a slice.
A step for which a pin, a checkpoint or a branch waits is copied at once, and so is everything while an operator's `leave` or `remove` is under way.

| How to count the wait | Verdict |
|---|---|
| From each server's departure | No. With one restart after another, somebody has always just left, and a true loss would never be repaired. An inventory cannot tell whose copy is missing |
| For each slice, from when it was first short | Exact, but a lab that is away makes millions of slices short |
| From the start of the pool's shortage | Chosen. It takes one number, and no loss waits longer than 20 s under one leader |

The price is that restarts which overlap without a break count as one long absence, so some copies are then made. No restart waits for them.
The slices of the newest step still get new backups at once, since promise 2 needs that. Old steps stay on one copy for up to 20 s longer than before.
