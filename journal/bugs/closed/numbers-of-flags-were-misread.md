# Sizes, durations and empty values were misread or refused

**Found by.** Two independent testers (models), in release 0.8.

**How it showed.** `--memory 1.5GB` was refused, `016GB` gave 14 GB, and `16000` was called enough. `--bandwidth 100Mb` meant megabytes. In a settings file, `until = ""` gave a run without end, and `external = []` was refused. A `--machine` in Latin-1 kept a server out without a word.

**The cause.** The library CLI11 reads a size as a C integer, and takes an empty text for no value. Protocol Buffers writes a text that is not UTF-8, and then refuses to read it.

**The fix.** One function reads sizes and durations as decimal numbers. Every numeric flag refuses an empty text. An empty list means no potentials for `external`, and no value for any other flag. A server's texts are checked, and the report of a failed disk is mended, since it may name a folder.

**The tests.** `tests/cli/test_sizes_and_durations.py` and `tests/cluster/test_the_end_of_a_branch.py`.
