# A live run's folder was taken for a stopped one while its servers restarted

**Found by.** An independent tester of the clients.

**How it showed.** While the servers answered 503 for a few seconds, `driftwell query --from FOLDER` exited at once with status 2 and "the run is not live". With a URL it waited and succeeded.
`export` read the folders of the running servers instead, and once reported a step as lost that had been committed meanwhile.

**Cause.** `read_pool` asked each server once, and then did what it does for a stopped run.

**Fix.** While the run holds its folder, `query`, `export`, `record` and `runs` ask again for 30 s. After that `query` fails with status 1, and the others read the folders as before.
If data then seems to be missing, they say that the pool does not answer, and claim no loss. `status` still reads the folders at once.

**Test.** `tests/cluster/test_folder_of_a_restarting_pool.py`, which fails without the fix. The false report of a loss was seen only once, and has no test.

**Cost.** If the servers of a live run stay down, those commands take 30 s longer.
