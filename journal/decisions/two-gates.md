# Two gates: `make check` and `make test`

**The problem.** `make test` was the only gate. In version 0.5.0 it took 1,249 s after the build on 32 cores, of which the system tests took 919 s.
A fresh build takes another 4,700 core-seconds, and most of that is repeated whenever `pool.proto` changes.

**The choice.** `make check` leaves out what is long: the CTest entries with the label `long`, the system tests that `tests/durations.txt` lists, and clang-tidy on unchanged files.
About 300 of the 1,240 system tests take 8 s or more, and together they take 8,700 s of the workers' time on a busy machine. A list of measured times won over a mark on each test, because it also gives the order, and a run can update it.

**The order.** Sorting by time is not enough, since xdist hands each worker a run of neighbouring tests. So long tests are handed out singly.
The n-th longest test of a file counts with an n-th of its time, which keeps the fault campaigns, with seven servers each, from all starting together.

A first version handed out the unlisted tests in xdist's usual large runs. With a list that had only the campaigns, ten workers then stood idle for about three minutes while one ran the tests of removals.
New files of long tests would do the same, so a worker now gets at most four tests at a time.

**What lost.** Running clang-tidy beside the known issues fills idle cores best, but its findings then come after twenty minutes. It now runs beside the unit tests, at a low priority.

**The build was left as it is.** These are seconds for one file, measured once on a busy machine.

| | `run_list.cpp` | `record_commands.cpp` | `run_answers.cpp` |
|---|---|---|---|
| g++ -O2, as in a release | 11.9 | 26.2 | 20.2 |
| The same with the libraries' headers precompiled | 11.0 | 24.4 | 20.3 |
| g++ -O0, precompiled | 10.0 | 15.8 | 14.0 |
| clang++ -O1, precompiled with their templates | 6.5 | 20.5 | 10.3 |
| clang++ -O0, likewise | 4.4 | 6.0 | 6.6 |

We expected precompiled headers to save 40% with g++, and they saved almost nothing. A unity build would save more, but gave 62 errors from private names that clash.
With clang above the physics, the whole build took 1,700 core-seconds, and the simulator was as fast and failed the same seed. But precompiled headers hide missing includes, so no gate uses them.
