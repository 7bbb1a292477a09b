# A hung `--snapshot-dir` blocked HDF5 answers, and held up the snapshots

**Found by.** A review of the code, and an independent tester (a model) showed it.

**How it showed.** Writes to one server's folder hung, as on a lost network mount. That server gave no HDF5 answer in 90 s, and the pool listed no snapshot.

**The cause.** The write hung inside the HDF5 library, which has one lock for the whole process. The leader gave every writer ten minutes.

**The fix.** If the folder is not the server's own, the file is made in the scratch folder and then copied. On the first try the leader waits 45 s, and a second more for each 50 kB, before it gives a file to another server. It then leaves the stalled server out for ten minutes. Later tries have the whole ten minutes, so slow writers cause no skipped snapshot.

**The test.** `test_a_hung_folder_holds_up_neither_answers_nor_the_snapshot` in tests/cluster/test_serving_snapshots.py.

**The cost.** Such a file is written twice. Without scratch room it is written in place, as before. The files of the first versions are still read through the library when they are checked.
