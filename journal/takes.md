# Takes

Every failure used to end the epoch for the whole pool, with all side runs. So did the clean exit of a guest, if steps were long.
A guest needed six to eight steps to leave, and has 18 s. With steps of 3.9 s, eight of eight exits ended the epoch in the simulator.

[The manual](../docs/internals/protocol.md#takes) says how a take works. This entry has the choices, the figures and what is left.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| How a guest leaves in time | A take, whatever it holds | Taking it out of the tree in its first plan without slices. That still needs two steps and their records, so it fails from steps of about 7 s on |
| From which step an heir goes on | The last that the leader knows to be stored | Asking the heirs, which costs a round trip. That was a wrong guess (see below) |
| What the message holds | All plans since the committed step, the first of them whole | Changes alone. Plans can be lost with a relay, and a server can miss a take. The price is the bytes of an epoch's first plan |
| When a new backup gets its slice | At once, for the stored step, and it reports that | With the next step. The slice would have one copy for a step longer, and for ever in a paused run |
| How a dropped server returns | In a later term of the same channel | By a new epoch, as before. Each fault would then still cost one, only later |

The release of a departing server by way of later plans is deleted, and so is the rule that an epoch takes each server only once.

## What had rested on "a failure ends the epoch"

- A process counted as replaced if it had seen no commit since the *epoch* that took in its successor. One epoch can now have both, so the revision counts too.
- The leader owes steps to the clients of absent servers, and noted that once in an epoch. It now does so after each failure's take.
- The tests that count false alarms counted epochs, and three staged faults made their epoch by killing a follower ([changed tests](changed-tests.md#release-08)).

## Wrong guesses

- **That every verdict against one server can be a take.** When a quarter of the pool lost its links to another quarter, each take dropped one server and forgot the evidence against the rest. The gap was two steps and 5.6 s, where 5 s are promised. Failing links now end the epoch, as before.
- **That heirs seldom hold a later step than the stored one.** Most servers finish early, and have sent their records while the pool waits for the last. A take then repeated a step that a new epoch adopts, and a gap grew from 4.4 to 5.2 s.
  So in a run that keeps no work, an owner's failure still ends the epoch if a step is finished but not stored. A guest's exit does not.
- **That blame works as before.** The first report of a silence used to end the epoch. Now a later one can name several vanished guests, and its sender was dropped for that. Those false alarms raised the timeout to its limit, and `a-thousand-guests` failed. A watched guest's silence is now held against that guest alone.
- **That a version names one forecast.** A paused server kept that of a step's first try, and the others that of its second, so the next epoch ended with unexpected migrants. No forecast of a repeated step is kept now.
- **That the new holders' report of the stored step comes before that of the next step.** The two have different trees. One seed of 2,000 ended an epoch with an error for it.
- **That the numbers of appends only rise.** A session kept the highest that it had synced, so after a forged one it never acknowledged another. `test_forged_configuration.py` found that.
- **That takes need not mend a run at rest.** A paused active run beside side runs is common, and every fault then still ended the epoch.
- **That the model would catch a take which keeps the excuses of slow disks.** It does not, since the rule about old disks covers for it. The simulator's referee counts the synced journals instead.

## The model

With drops in mid-append and rejoining, four searches were exhaustive: `takes` (0.83 million states), `takes_during_a_change` (0.11), `takes_among_four` (1.7) and `takes_in_elections` (0.86).
Spin catches a drop that leaves no confirmed majority, and a rejoined server that still counts as confirmed.

## What it gains

These are simulated days of 24 members and 4 guests, as in `driftwell_day --servers 24 --guests 4 --even-speeds --no-queries --slowdown 0 --force-cost 4 --fault-every 0 --guest-every 30`.
The pace is the share of the steps of the same day without changes. Nothing was measured on real processes, or on large pools.

| Calm step | Changes | Steps | Pace | Target | New epochs |
|---|---|---|---|---|---|
| 1.0 s | A guest leaves and another joins every 30 s (two seeds) | 104 of 118, and 108 of 117 | 88 and 92%: **missed** | 95% | 0 |
| 4.1 s | Two of each every 50 s | 42 of 49 | 86% | | 0 |
| 9.8 s | Two of each every 100 s | 34 of 41 | 83% | | 0 |
| 29 s | Two of each every 225 s | 24 of 31 | 77% | | 0 |
| 1.0 s | A member is paused, killed or unplugged every 10 s | 66 of 118 | 56%: **missed** | 85% | 3, and 11 takes |
| 1.0 s | The same every 3 s | 32 of 118 | 27%: **missed** | 55% | 6, and 24 takes |

In the first row the median step is 7 to 11% longer than a calm one, which is nearly the whole loss. A guest's slices go to others within a step or two, while the balancer needs many steps to give the newcomer its share.
That cause is read from the loads of a similar day, is not proved, and no second attempt was made.

Those figures are from before [finished work was kept](keeping-finished-work.md). Until then a take did not make an owner's failure cheaper, as the design study predicted.
With a fault every 10 s, 24 simulated servers made 35 steps in 100 s with a take for each fault, and 37 with a new epoch for each fault (one seed, one program with a switch, with queries).

## What is left

1. **Keeping work in runs with substeps.**
2. **Asking the heirs** for the finished steps, so that a take can adopt them.
3. **The steps after a fault.** They took 1.5 to 2.2 s where calm ones take 1.1 s, with takes or without, while slices were copied and the stretches of the curve grew from 24 to over 50.
4. **More uses.** Stragglers, servers that give up, and delays still end the epoch. So does any change of servers in a pool without an active run, and a return while that run is paused.
5. **The thresholds** that the study would delete are all still there.
6. Of five new planted bugs, the simulator catches four within ten seeds. It does not catch `no-term-fence`, so it needs a situation in which a rejoined server meets packets of its former term. Only a unit test of the channel covers that.
7. Servers that vanish together are dropped one after another, and each take restarts the count of the silences. So a dead child of a dead relay is found one timeout later.
8. A channel keeps a small entry for each guest that its epoch has ever had.
