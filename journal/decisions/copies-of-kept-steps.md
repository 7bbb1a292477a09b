# Kept steps get their copies back together

A census asks about as many kept and pinned steps as its answer can carry. With two at a time, half of them were lost.

## The problem

An independent check wiped, rolled back or destroyed one of 18 machines every 25 to 60 s, in a run that kept every 50th step (d731e8c). The five
promises held. But 4 of 16 kept steps were lost for good in one half of the run, and 23 of 46 in the other. They were still listed, and no alert said so.

No check had ever asked for every kept step at the end. The census that restores copies looked at two kept steps at a time, about 3 s apart, and each
new leader began with the oldest again. So it took 1.5 s for each kept step to get over one loss, and the next loss came first. Pinned steps were in no
census at all.

## Options

| | For | Against |
|---|---|---|
| A third copy of each kept step | Survives two losses with no repair | Half as many steps fit in the budget, and slow repair would still lose them |
| Every kept step in every roll call | Repair starts at once | Recovery would wait for lists that grow with the kept steps |
| A census as large as the pool's size allows (chosen) | A small pool sees to all its steps in one round | A large pool needs several rounds, but can keep few steps |

Only the last was built, and the others were weighed by counting. A census now covers 2,400 pairs of a server and a step: 33 steps among 72 servers, and 4 among
600. A leader starts at a place of its own. Pins of over two minutes are covered too; shorter ones are those that queries make for themselves. When every
member has answered and a step is still not whole, the pool raises an alert.

A kept step still has only two copies, so two machines that lose their disks before the repair is done can take it. [Guarantees](../../docs/concepts/guarantees.md) has
the repeated check.
