# Holders, errands, fields and moves claimed no memory

**Found by.** An independent reading of the journal (a model). It is a part of [a bug that is still open](../open/server-can-run-out-of-memory.md), whose entry has the figures.

**How it showed.** Servers with `--memory 160MB` reached 181 MB with `groups` alone, and 188 MB with pictures and `bound`.

**The causes.** A server took up to six errands of 20 MB from others, beside its own. Each of a holder's seven queues could work on a whole slice at the same time. Nothing limited the tasks that waited there.
And the heap kept what was freed: at a peak of 179 MB, only 131 MB were in use.

**The fix.** [The guide](../../../docs/internals/queries.md#memory) has the rules. `field`, `expansion` and `rotation-curve` claim their sums, and the remembered catalogues and members are limited to a thirty-second of the memory each.
A server with under 512 MiB maps each large block by itself. The heap is trimmed when under 60 MB are left, and at once when half of the room that the last trim left has gone.

**What failed.** With the claims alone, the peak with pictures stayed at about 190 MB, because of the heap. We then tried to map large blocks only from the first shortage on, to spare the speed of small servers that have room.
The gaps of the old heap then gave 163 to 184 MB, against 149 to 156 MB.

**The tests.** `test_catalogues_and_pictures_on_all_servers_beside_a_large_move_stay_within_the_limit` reaches 103 to 119 MB of its 160. Without the fix it reached 155 to 169 MB, and failed in one run of four.
Its case with a fuller run reached 171 MB, and now 123 to 154 MB. It passed the limit in none of nine runs. But 6 MB is a thin margin, and [what is left of the bug](../open/server-can-run-out-of-memory.md) could fail it, so it is among the long tests.
`AnswerMemoryTest`, `SchedulerTest`, `MemoryAccountTest` and `QueryEngine` have a case for each rule.
The older system tests had set `RLIMIT_DATA` on top of a heap that was grown by a gigabyte in advance, so their hard limit never acted. They now kill a server that passes its limit.

**The cost.** A full server does its large work one piece at a time. A small one takes more page faults, which we did not measure. A move can wait for 0.4 s. The sizes of the claims are estimates.
