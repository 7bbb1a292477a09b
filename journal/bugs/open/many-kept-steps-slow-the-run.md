# Researchers among many kept steps slow a large run severalfold

**Found by.** [An hour on 80 machines](../../trials/an-hour-on-80-machines.md), which has the figures and what was tried.

**How it shows.** 80 servers of one core and 4 GiB hold 160 million particles and 17 kept steps, beside a second run. 200 researchers ask, a fifth of them about kept steps, and a server fails every 35 s.
After ten minutes a step takes about 20 s, where a day with one or two kept steps takes 4 to 5 s. The run goes on, and its digests stay right.

**The cause,** as far as it is known. The kept steps no longer fit in the servers' memory, so queries read and index them again and again. `--query-share` does not count the kernel's part of that, and a throttled server has little left for its step.
It is then taken for very slow, and the new epoch costs more than waiting would have.

**What is mended.** [Tables of IDs](../../decisions/tables-of-ids.md) no longer push each other out. That was not enough.

[A day on 40 machines](../../trials/why-a-long-day-collapses.md) has since found the mechanisms, and shows that two kept steps suffice: faults and researchers together leave two fifths of the calm pace.

**The tests.** `tests/known_issues/test_finished_step_is_repeated.py` shows one mechanism, on request: a fault discards a step that every server had finished. `bench/working_day.py --long` plays the whole day.
