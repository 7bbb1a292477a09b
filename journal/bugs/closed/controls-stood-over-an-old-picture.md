# Controls stood over an old picture while the pool could not answer

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** Without a majority, another axis, Velocity and another run were shown as chosen over the old picture, and the menu said that a run advanced.

**The cause.** Nothing was cleared until a new answer came.

**The fix.** A failed request drops a picture or figures that the controls no longer describe, and the menu drops its stages.

**The test.** `test_without_its_server_and_without_a_majority` in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
