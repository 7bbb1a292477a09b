# Checking the consensus with Spin

A small model of the rules that etcd does not provide led to four changes in their design and to one more stated limit,
before the code first ran. [The guide](../docs/model.md) has the model's present rules and searches.

## The problem

A review had planted two bugs in the old consensus, a missing joint majority and a promise that was answered before it
was synced, and 2,000 seeds of the simulator caught neither. Such bugs need three or four rare events in one order.

The design study had checked its rules in Spin, with three servers that were each a lab, and with no empty disks. The
design that was then built differed from the study's. Indexes started again in each generation, and a restore took the
newest configuration and, separately, the longest history.

## What was found

The first four were suspected while the model was being written, and Spin then produced a trace for each. Each is now a
planted bug. Spin found the fifth by itself.

1. **Doubting an outlived answer is not enough** (`outlived_answer_is_only_doubted`). The study counted an answer to a
   restore as caught up only if the newest copy named its incarnation. But doubted answers still count. Of four servers,
   two answer a poll, lose their disks, and catch up with the old generation. A third answers, which makes a quorum,
   and the old generation goes on showing entries with the other three. A restorer now wins only in a poll that has told
   it nothing new. To take a server back, the old generation needs a new entry, and some answer reveals that. This
   replaced the study's rule, and incarnations no longer need an order.
2. **Two halves need not overlap** (`half_is_enough`). The old consensus had the same rule. With an even number of
   members, the quorum rule accepted exactly half as sound. Let A and B be one lab of four servers. B acknowledges an entry,
   returns on an old disk, and promises a restore. A promises first, returns on an old disk, and acknowledges the entry.
   With D the entry is shown, and with C the restore goes on without it. Two empty disks in any labs do the same. One remedy
   was always to demand more than half, but a pool of four would then need all four after any outage. We chose to allow
   half only if none of it is in the doubted lab. That changes nothing for odd pools or after a whole-pool outage.
3. **The longest history may be the wrong one** (`longest_history_wins`). One server keeps two unshown commits, the next
   generation shows another in their place, and a third generation prefers the two. That is harmless only while every
   generation computes the same digests, which faulty hardware and forged commits do not. A restore now takes one whole copy.
4. **A restorer must not keep half of a copy** (`only_configuration_is_learned`). One that kept only the newer
   configuration and then lost would claim a generation whose history it did not have. It now takes the commits too.
5. **"Everyone" can be collected from successive incarnations** (`answers_never_expire`). Each server of a majority
   in turn loses its disk, gives its answer, and catches up with the other generation. At no time is a majority without
   its journals, and yet an entry is lost. We could have demanded that the same incarnations answer twice. We state it as a
   limit instead, since most disks of the pool would have to be replaced while one entry or one poll waits.

## Keeping the searches small

| Choice | Effect |
|---|---|
| No messages and no leader. A server may get any written entry, and answers are sets that only grow | Late, lost and repeated messages need no states of their own |
| One bit says whether an entry names a server's present incarnation | Incarnations need no numbers |
| A bound on the entries of each generation and on each kind of restart, in place of two totals | Catching `empty_journal_counts_as_whole` took 0.6 million states instead of 9.2 |
| A rollback is noticed when a generation is founded, and not only when it shows an entry | The last generation needs only one entry |
| Only some searches let a restorer keep a copy from behind its fence | That has 1.6 to 3.7 times as many states |

A limit can hide a bug. The third limit was first applied to the members of the restorer's own copy, however old. That
ruled out a founder on its first disk, and the planted bug `seen_config_is_ignored` was no longer caught. The limit now
applies only to the sets of members that are in force.
