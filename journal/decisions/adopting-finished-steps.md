# Adopting finished steps

A new epoch goes on from the newest step that was finished, and not from the newest that was committed.

## The problem

On 600 machines, a recovery discarded one or two finished steps, and a second alarm before the next commit discarded them again. Four steps of one day were
each computed two or three times, and that made most of its gaps of about 20 s. Their slices were on the disks. But a new epoch trusts slices only if they add up
to a commit, and the step's energies existed only in reports that were sent once everything was stored.

## Options

| Option | Verdict |
|---|---|
| Take any version whose slices add up to the right N and identity sum | It needs no message, but the commit would lack its energies, and nothing would vouch for the digest |
| Store each slice's share of the energies with the slice | It changes the format on disk for a rare case |
| Keep the unfinished commits in the leader's memory | A new leader would not have them |
| **Report digest and energies when a step ends, and send them to all servers with the next plan** | Chosen. It adds under a kilobyte to a plan, and no round trip |

A step may be committed only when it is on two machines. The dead server's disk cannot be asked, so its slices have one known copy. The opening of an epoch makes the
missing copies of one step only. That gives the rule: any number of steps with two copies, and then one with a single copy.

Servers that are left out for their links are not called back for the sake of an uncommitted step. The worker set is chosen first, and then the steps are adopted.

## Results

In 250 seeds of the simulator, 1,034 epochs adopted a step, and the referee found every shown step on two machines. On 80 machines, two of the first four recoveries
of a trial adopted a step. One of the others had nothing to adopt, and in the fourth the step had ended a moment before, and was not stored yet.
[Earlier commits](when-to-send-records.md) leave less to adopt, so this matters most after a second alarm and with a slow disk.
