# A few never return

After a power cut, no server can prove that its disk is not an old one. So the pool waited for every member, or for `trust-disks`.
Among 600 servers of 40 owners some are always off, so every such outage needed the operator.

## The options

| Option | Verdict |
|---|---|
| Tell a reboot from a restore | Impossible. A restored image has every marker that a server can write, and only some machines have hardware counters |
| Let any majority go on | One old disk can then undo a confirmed commit. The model's `no_catch_up_rule` shows it |
| **Let a twentieth be absent** | A majority has synced the last confirmed append. It is lost only if all of those are absent or on replaced disks, which takes over 45% of all disks |

Three conditions go with the chosen rule.

- The absent, the disks that are known to be empty and the largest lab must together be no majority, since one backup may hold a whole lab. So a pool of one or two labs never uses it.
- The present servers must hold a whole step of the active run. Otherwise going on gains nothing.
- A candidate first waits a minute from when it found so few missing. The design study had five minutes. Safety does not rest on the wait, and a longer one only stops the run for longer.

A pool of fewer than 20 behaves as before.

## The model

These searches allow one absent member, and were exhaustive.

| Search | States |
|---|---|
| `one_never_returns` | 1.6 million |
| `one_never_returns_in_elections` | 3.1 million |
| `one_never_returns_twice` | 3.2 million |
| `one_of_five_never_returns` | 10.0 million |

A search with a change from four members to five did not end in the time that it was given, so **the rule is not model-checked during a change of members.** The code applies it both before and after the change.

**A wrong guess.** The first statement of the assumption was that more disks still have the last confirmed append than members may be absent. Spin found a violation at once.
Two of three servers acknowledge an append and are restored, and a cold start goes on without the old leader, which then counts their late acknowledgements. The assumption said nothing about an append that is not confirmed yet.
So the guarantees count replaced disks instead: with the absent members, they must be no majority. Under that assumption no search found a violation.

The simulator's `a-few-never-return` restores 9 of 20 machines and leaves one away, which is the limit.

## A revocation while the pool has no leader

A tester had seen a pool stay away after such a `revoke`, twice, and once ask for `trust-disks` and then refuse it. Both were on a starved machine.
We tried 24 pools of three to five real servers, with the code from before this change, all on one core of a crowded machine.

| The pool had no leader because | Trials | Came back by itself |
|---|---|---|
| Its leader, the revoked server, was killed | 8 | 8 |
| Its leader was killed and restarted | 5 | 5 |
| A majority was paused for 3 to 12 s | 5 | 5 |
| All were killed, and all but the revoked one restarted | 6 | 0, and all 6 after one `trust-disks` |

The last row is the rule about old disks. The revoked server can never return, and its disk may be the only sound one, so the operator's word is needed. The guide now says so.
We did not see `trust-disks` refused. By reading, a campaign that carries the word and misses its majority once, as it may on a starved machine, ends in a refusal that says "the run still waits".
That is on purpose, since servers that make up the majority later were not vouched for. The command can be given again.
