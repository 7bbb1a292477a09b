# The velocity map counted particles outside the picture

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** The middle of a galaxy read as 170 km/s where 92 was promised. The halo was left out with no word, and empty space had a range of colours.

**The cause.** The mean was taken over the larger area that the page fetches.

**The fix.** The mean is of the cells in the window. The key says when the halo is left out, and is hidden for an empty picture.

**The test.** `test_velocities_count_from_the_mean_of_what_is_seen` in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
