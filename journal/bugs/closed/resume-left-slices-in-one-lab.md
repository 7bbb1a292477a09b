# A short resume with other labs left kept slices in one lab

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After a resume with `--labs 2` that ended within seconds, some kept steps could not be exported from one lab's folders.

**The cause.** A resume gives the servers new labs. It counted each slice's holders but not their labs, and left the rest to repair, which had no time.

**The fix.** Before the servers start, each held slice is copied until it also has its labs.

**The test.** `test_a_resume_in_other_labs_gives_each_lab_the_kept_steps` in `tests/cluster/test_copies_as_promised.py`.
