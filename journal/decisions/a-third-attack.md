# A third attack

Two earlier attacks had led to [the check of the configuration and its rebuild](checking-the-configuration.md), and to [receipts and the comparison of histories](false-snapshots-and-histories.md).
Someone who had written none of those then attacked five honest servers on one machine, with a member and with a token. Only harm that outlasts `revoke` counted.

## What was found and mended

| A hostile leader commits or sends | What was left after the revocation | The repair |
|---|---|---|
| A hold on kept steps with a stride of 0 | Each honest leader divided by zero, so the revocation was never confirmed. | The stride counts as 1 there too. |
| 16,000 holds on kept steps | In one of two runs the pool had not recovered when the test ended, after a minute. In the other, about a hundred holds stayed. | A leader rebuilds such a configuration as soon as it inherits it. |
| Holds off the run's schedule, or 2,000 on one step | They stayed. With a stride of 1, every step was kept. | The rebuild drops them, and holds on future steps. |
| The run's own holds, marked as belonging to an invented replay | The rebuild restored them, and then erased them with the replay. The run stood still. | The mark is cleared. |
| A map of a kept step with false boxes | An honest server counted 355 of 2,000 particles in a sphere that held them all. | Servers forget their maps when a member is removed. |
| The runs in another order | Queries that named no run were answered from the wrong one. | Servers refuse a change of the order. |
| A true commit, padded to 33 MB | It stayed in the history. | A commit of over 4 KiB loses its padding. |
| A plan for a hidden run, under the ID of a run that is submitted next | By reading only: servers would compute that run with the plan's physics. | They compare the physics as well as the ID. |

Each but the last has a test that fails without its repair.

Refusing the forged holds in the check of the configuration would have been simpler than a rebuild. We did not, because a rule there that is too strict stops an honest pool,
while a needless rebuild only restarts the replays. In 60 honest seeds of the simulator the new condition never held.

## Random forgeries

`tests/cluster/random_forgeries.py` gives extreme values to random unsigned fields. An earlier form of it found the holds that end with a replay, in 1 of 48 seeds.
After the repairs, 5 of 56 further seeds made each honest leader stop in turn. The rebuild at the start of an epoch had suspended the active replay before the epoch's coordinator read it.
That fault was there before, but had needed a half-full configuration. With the order changed, those five passed, and so did 64 seeds of the present form.

## What held, and what is left

Invented members with senseless names, addresses and URLs were removed. Senseless addresses of etcd's voters, 60,000 short notes and numbers that are not finite did no lasting harm.
About 3,500 requests with extreme parameters from one token stopped no server. A token's floods, pins and replays ended with its revocation.

Three findings are only stated in [security.md](../../docs/concepts/security.md#what-outlasts-a-revocation): a clock that is about to overflow, false energies under a true digest, and holds on single past steps.
So are four that come from reading and were not tried: invented steps that use up the floor's budget, invented slices that exhaust the readers' search, a false first step for a new branch,
and a branch that is refused because forged holds take its room.

The rebuild still mends the fields of a hold one by one, and most of these findings were fields that it had passed over. Making the holds anew from the signed runs and a short list of pins would end that class.
