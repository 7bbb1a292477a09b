# A metadata log of over 2 GiB was replaced by an empty one

**Found by.** An independent tester of storage and a reviewer of the causes (both models), by reading.

**How it showed.** It was not seen on real processes. By arithmetic it takes about 2,500 long runs.

**Cause.** A rewrite put the whole state in one message. Protocol Buffers gives an empty string for one of over 2 GiB. That is a valid
record, so it was synced, and the true log was deleted.

**Fix.** A rewrite is a sequence of records with 4 MiB of commits each, and counts only once the last is synced. A message that cannot be
serialized is a disk error.

**Test.** `KeepsHistoriesThatNoSingleMessageCouldHold` in `src/cluster/consensus/metadata_log_test.cpp`, and
`ARewriteOfSeveralRecordsIsAtomic` in `src/store/journal_test.cpp`.

**Cost.** One more sync for each 4 MiB of a rewrite. The first test takes several GB of memory.
