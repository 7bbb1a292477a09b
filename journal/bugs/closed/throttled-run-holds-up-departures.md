# A submitter's throttled run held up `leave`

**Found by.** An independent tester of the core (a model).

**How it showed.** With a run of a submitter who had `--cores 0.01`, `leave` still waited after 200 s.

**Cause.** A stint hands a server's slices over by way of steps, and a throttled one takes none.

**Fix.** While a server departs, a submitter's run that is over its limit ends its stint, and the repair loop moves its slices. If one of its steps has taken over 15 s, that step is given up, and the run waits until the server has gone.

**Test.** `test_a_departure_does_not_wait_for_a_submitter_with_few_cores` in `tests/cluster/test_runs_fail_alone.py`, with short and with long steps. Both time out on 0.6. In the tester's script the server left after 1 s.

**Cost.** A submitter's long step is lost when one of its servers leaves.
