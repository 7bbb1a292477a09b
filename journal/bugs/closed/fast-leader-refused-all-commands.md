# After one crash, a leader with a fast clock refused every command

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** Of three servers, one was ten minutes fast. The leader crashed, the fast one took over, and `pause`, `remove` and `revoke` failed as bad input.

**Cause.** The new leader had the dates of two members, and took the later as their median. That was its own. It dropped the median that the last leader had told it.

**Fix.** While a leader lacks some members' dates, what earlier leaders have told it decides between the two middle ones. The lower of the two would have let one hostile member bring old signatures back to life.

**Test.** `test_commands_pass_when_a_fast_clock_takes_over_from_a_dead_leader` in `tests/cluster/test_one_fast_clock.py`. It fails on 0.6. Its first forms did not, since the leader died right after the fast server had joined, and the other one took over. The tester's script passes too.

**Cost.** None. If a fast leader has heard no other leader since it started, and exactly half of the clocks present are fast, the later date still wins.
