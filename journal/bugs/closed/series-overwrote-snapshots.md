# Going on from a series of snapshots overwrote that series

**Found by.** An independent review of 951aeee.

**How it showed.** `evolve --snapshot-every` was repeated with its last snapshot as `--ic`. The numbers began at 0 again,
and the earlier snapshots were replaced, the input among them.

**Cause.** The numbered files were renamed over whatever was there, though the user had named only `--out`.

**Fix.** Before its first step, `evolve` refuses if any numbered file that it would write exists.

**Test.** `test_going_on_from_a_series_leaves_it_alone` in `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** To write a series again, remove the old one first.
