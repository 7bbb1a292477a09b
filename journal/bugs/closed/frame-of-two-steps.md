# `frame` in Python could mix two steps

**Found by.** An independent tester of the clients.

**How it showed.** While another thread used the same run, the centre of a frame came from one step, and its velocity and pole from a later one.

**The cause.** The later queries used a copy of the run's object. That copy remembered the highest step that any thread had seen, and never went back behind it.

**The fix.** They use a new object for the step in which the centre was found.

**The test.** `test_a_frame_is_of_one_step_though_another_thread_sees_a_later_one` in `tests/python/test_live.py`. It fails without the fix.

**The cost.** None.
