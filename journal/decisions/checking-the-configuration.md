# Every server checks the configuration

## The problem

The operator signed every command, but only the leader checked the signature. An independent review attacked five honest servers in five labs. Two messages to the
leader deleted every run, and after the revocation no slice file was left on any disk. Two others multiplied G by 1.01, and the run went on under its own name. Six invented
members made `revoke lab` refuse for good. One answer to a poll did the same, and one prepare round made any member the leader (3 of 3 tries).

## What was chosen

| Option | Why not, or why |
|---|---|
| Sign appends, or check who sent them | Any member can be the leader, and would sign its own forgery. |
| Byzantine consensus | A majority can vouch only for the order of changes. It would still need a rule for which changes are allowed. |
| A log of signed commands that each server applies | The leader changes runs and members by itself too, and a server that was away would need the whole log. |
| **The configuration carries its proofs** | Chosen. One function of the old state and the new one needs no log, and will work unchanged when etcd gives the order. |

Four details took most of the thought.

**The old state is the last committed configuration,** and not the last accepted one. An honest leader may give up a submission that never reached a majority.
So the journal now records both.

**Deletions and removals stay in the configuration.** A server may have been away for any length of time, and needs the proof for each run and member that it still
knows. The same list stops a deleted run from returning, and an old removal from being used twice. It grows by one order for each deleted run, and is never pruned.

**Orders are ranked by their signed time.** A counter would have changed the signed request and every client. The price is that the leader refuses an order that was signed earlier than the one
it would replace, which two operators with different clocks can notice. A lab signs its server's description anew whenever it asks to join, so that a removal can be told from a later return.

**Older pools need no signing ceremony.** We considered a command with which the operator signs the existing runs, but a pool would be unprotected until someone gave it. Instead, whatever
is unsigned is frozen at the first commit after the upgrade. A server with an empty disk has nothing to freeze, so the certificate of a new pool says that it never had anything unsigned.

The leader runs the same function on the result of each command, and refuses the command if the others would. The simulator fails any seed in which an honest configuration is refused.

## What an independent attack found

Someone who had not written the check then attacked it on five honest servers, and looked only for harm that outlasts `revoke lab`. None of these needed a forged signature.

| The attack | What was left after the revocation |
|---|---|
| One invented hidden run, with unknown physics, a senseless model, or a claim to replace the real run | The pool never had a leader again. |
| An invented replay of 2^50 steps, with a turn that never ends | The run waited for ever, with no alert. |
| After a first repair, which ended only long replays: a short one with no hold on its own steps | It stalled as the active run, and the real run never went on. |
| An invented finished replay with no slices | A kept step gave 503 for good. |
| 5 MB of padding in a lab's certificate, or a note of 4.3 MB | No token could be issued. |
| A note that the snapshots up to step 2^60 were done | No further snapshot was written, with no alert. |
| Empty notes in the form of version 0.1's revocations | Every later newcomer refused the honest labs. |
| Five servers that had been removed, listed again as leaving | There was no majority, even after `revoke lab --force`. |

**Why the first design missed them.** It asked what only the operator may decide, and protected that. It took everything else for harmless, since an honest leader rewrites it. But an honest leader
starts from the configuration that it inherits, and believes it. Our own tests forged the things that we had thought of signing, and so did the simulator's hostile member.

| Option | Why not, or why |
|---|---|
| A rule in the check for each unsigned field | Most values are ones that an honest leader might have written, and a rule that is too strict stops an honest pool. It is used only for what would keep a leader from being elected at all. |
| A repair for each field at a revocation | We had that for holds. It misses every field that nobody thought of, and every new one. |
| Throw away all that is unsigned | Revoking an honest lab would lose confirmed pins, true bars and true alerts. |
| **Rebuild from what is signed, and carry over a short list within bounds** | Chosen. A new field of the configuration is dropped unless someone adds it to the list. The fields inside a run and a member are still mended one by one. |

Three details were not obvious.

- **One limit on the size is not enough.** A hostile leader can fill the configuration up to the limit, and every server then refuses the next honest change. So a leader rebuilds a configuration that is half full
  before it sends anything. The limit leaves out what is signed, since deletions are kept for good and an old pool must not run into it.
- **A replay is ended, and not failed.** A failed replay makes the pool skip the snapshot that needed it.
- **The note about snapshots is put back by the next honest leader,** to the last value that it saw and could believe. Cutting it down to the newest step at the revocation would have lost the snapshots in between.

## Cost

One core of a busy machine, with 600 members in 40 labs, 10 runs and 200 tokens:

| | |
|---|---|
| The first check after a server starts, with 850 signatures | 102 ms |
| Each later check of a whole configuration | 0.9 ms |
| An ordinary step, which sends only holds and commits | No check |
| The size of a whole configuration | 185 kB, from 97 kB |

A lab's certificate is listed once and not with each member, since a whole configuration goes to every server when an epoch opens.

## What went wrong, and what is left

- We first believed that a huge revision could not outlast its epoch, which is true. But the epoch need not end: servers acknowledged the honest leader's lower revisions and ignored them. The first
  tests hid this by restarting the leader. Such an append now ends the epoch.
- A lab whose invitation sets no number can sign for any number of members, and then no majority is left to remove them. Servers now stop counting revoked members, but only when the others
  could never be a majority. Doing it always would let two majorities exist while a revocation spreads.
- A hostile leader can tell only some servers that a signed change is committed, and they then refuse the honest leader. Merging such orders back would mend that, but would also carry out a
  deletion long after the operator was told that it had failed. It is a stated limit.
