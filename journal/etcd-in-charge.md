# Putting etcd in charge

etcd now decides who leads, what each change is, and who its voters are. Only the count of a quorum, catching up and the restore stay ours. [The protocol](../docs/protocol.md#the-log) describes the result.

## The problem

One epoch was at once the leader's term, the membership and the attempt at a run. So every dead worker caused an election among all servers, with a promise on every disk, and commands were carried out again in each epoch.
etcd held one key that nobody read. An independent review had planted two bugs in our own consensus, and 2,000 simulated seeds missed both.

## What the design study settled

It tried etcd 3.4.23 with voters 20 ms apart.

| Trial | Result | Consequence |
|---|---|---|
| A guarded write of 2 kB to five voters | 24 to 48 ms | Every entry can go through etcd |
| etcd's leader hangs, and another voter swaps the key | 0.63 to 0.86 s, and the old leader was always refused | Leadership is one guarded key, with no leases |
| A voter reopens an old folder, or all are reopened by force | An acknowledged write was lost, in 6 of 6 tries | Voters are not durable. Every server keeps a copy, and an entry counts only when a quorum of those has it |

## Where we left the study's design

| The study | What we built | Why |
|---|---|---|
| etcd holds the whole state, in about 4,000 keys | It holds the head and the last eight entries | A new leader needs only what it has missed. Nothing has to map the state to keys or delete thinned commits, and a restore writes no huge transaction |
| A restore founds three or five voters together | The leader founds etcd alone, and adds learners | The first entry is written after 0.1 to 0.4 s. A voter that cannot start no longer spoils a founding, so the lists of failed foundings went. For about 3 s a second fault needs another restore |
| Indexes go on across generations | They restart, and an epoch's number is the generation plus an index | A forged huge index then ends with its generation, and a revocation always begins a new one |
| An epoch begins with an entry of its own | It takes the index of the last shown entry, if that is unused | A recovery usually waits for no write, and so not for etcd's own election |
| A server with a gap fetches from its caller | The leader sends a whole entry to all who lag, in one round | It needs no second kind of call, and a relay never has to have caught up itself |
| A new server is enrolled at once | It catches up first | Its empty disk counts only towards "everyone". If 200 had joined a pool of 100, one death would have blocked the pool |
| A fixed timeout of 1 s | The pool's suspicion timeout | It already grows with the pool and with false alarms. We have not tried the fixed one |

## What the model found

Someone who had not written the design modelled it in Spin, with empty disks and labs of several servers, which the study's model lacked. That found four flaws before the code first ran. The first two were also in the study's design, and the second in the released code.

1. **The study's fourth rule was not enough.** It doubted a promise if the newest copy named another process of that server. But servers could promise, lose their disks, and be taken back by the old generation one after another, and
   "everyone" ignores doubt. The restore now asks again after any news, and the rule is gone.
2. **Exactly half is not enough in a pool of even size,** if the two halves share a lab with old disks, or if empty disks make up the majority. Empty disks now never count towards a majority.
3. **We took the newest configuration and, separately, the longest history.** We had argued that this is safe because steps are deterministic. It is not when faulty hardware or a hostile leader gives a step two digests. The restore now takes one copy as a whole.
4. **A candidate that lost kept the configuration that it had learned,** beside its own unshown commits. The same remedy cures it.

## On 272 machines

We played the first 240 s of one working day with the new core, on the same 272 one-core virtual machines as the whole day before it. Each ran once.

| | Before | etcd in charge |
|---|---|---|
| Bare step | 0.411 s | 0.431 s |
| Healthy steps 7 to 24, mean | 1.34 s | 1.44 s |
| Commits in the day's first 240 s | 103 | **74** |
| From a step's end to its commit, in steps | 0.54 | 0.53 |
| From a worker's reported death to the next epoch's opening | Not read | 0.2 to 0.7 s, with no election |
| From the leader's hang to the takeover, and to the opening | Not run | 1.7 s and 2.8 s |

The rounds cost the healthy step about 2% beyond the machines' own drift, which is within the noise. The day was much worse, and we have only part of the cause. The leader happened to be a server that then slowed to half speed. It kept the lead for
three minutes, and its successor moved so many particles that five steps took 5 to 12 s. But the calm steps were also slower, at 2.4 s against 2.0 s. Slow servers may have relayed rounds, since their share of a core is measured only now and then. **So it is not shown
that the new core is as fast as the old one on a large pool.**
