# One setting with a unit relabelled a file's units

**Found by.** An independent tester of the clients (a model).

**How it showed.** A file in parsecs and solar masses was submitted with `G=unyt.G`, and 500 solar masses became 5e12.

**The cause.** The package knew nothing of the file, and passed GADGET's units as three flags.

**The fix.** It asks the program for the input's units, with `submit --print-units`, and converts the settings to those. It passes no unit that the user did not give,
and refuses a G with units that is not the constant of gravity. It also refuses `time` beside `ic`, which it used to ignore.

**The test.** `test_settings_and_points_with_units_are_converted_to_those_of_the_file` in `tests/python/test_what_is_asked.py`.

**The cost.** A new flag, and one more start of the program.
