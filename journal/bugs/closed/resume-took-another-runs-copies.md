# A resume on fewer servers left another run with too few copies

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A local pool of four had a waiting run with `--copies 4`. After a resume with `--servers 2`, that run committed steps on two machines.

**The cause.** Only the run that is resumed was compared with the number of servers.

**The fix.** A resume on fewer servers is refused if any run asks for more copies, and names that run.

**The test.** `test_a_resume_keeps_a_server_for_each_copy_of_every_run` in `tests/cluster/test_copies_as_promised.py`.
