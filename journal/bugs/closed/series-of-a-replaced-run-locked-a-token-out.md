# The series of a replaced run locked their token out

**Found by.** Three independent testers (models).

**How it showed.** A token with 16 waiting series got a 429 for every order after `submit --replace`, and could neither list nor delete
them.

**Cause.** They stay in case the run is brought back, and counted as under way. No route finds a replaced run.

**Fix.** They rest, do not count as under way, and can be deleted. A refusal for lack of room names them.

**Test.** `test_the_series_of_a_replaced_run_take_no_place_and_can_be_deleted` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** A token can have over 16 under way for a while if the run is brought back.
