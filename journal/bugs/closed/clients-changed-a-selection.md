# The clients changed some selections without a word

**Found by.** An independent tester of the clients.

**How it showed.** `driftwell query sums cut=z:-1:1 cut=x:0:` applied only the second cut. In Python, `frame(cut=...)` gave a wrong velocity, `ids="4,8,15"` was read digit by digit, and a cut above infinity selected everything.

**The cause.** The command kept the last value of a parameter. `frame` moved the cut along with the centre that it had found. A text was taken for a list of letters, and any infinity for an open side.

**The fix.** A parameter that is given twice is refused. `frame` leaves a cut where it is, and refuses a `pole`. A text of IDs is sent as it is, and only the infinity on its own side leaves a cut open.

**The test.** `test_the_command_line_drops_no_parameter`, `test_a_frame_is_the_same_whether_a_cut_or_a_box_selects_its_particles` and `test_ids_as_text_and_infinite_limits` in `tests/python/test_live.py`.

**The cost.** None.
