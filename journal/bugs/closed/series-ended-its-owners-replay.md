# Deleting a series ended its owner's own replay

**Found by.** Four independent testers (models).

**How it showed.** A step whose replay had been accepted for an hour answered 410.

**Cause.** The series asked in its owner's name, so both shared one pin, which it released.

**Fix.** A series' pins have a value of their own in place of the run through which they are taken, and match no others. They still count as
the token's. Pins without an owner could not have been released.

**Test.** `test_deleting_a_series_leaves_its_owners_replay_alone` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** None. A leader of 0.6 keeps the two apart only while the replay computes.
