# A branch with other units gave its parent's steps wrong physical values

**Found by.** An independent tester of the clients.

**How it showed.** After `submit --branch 20 --G 86000`, the branch has another unit of velocity. One particle at step 10 had 88.78 km/s in a cutout, and 62.78 km/s in a track.
The history gave that step a time of 43.72 Myr in place of 30.92. With `--unit-length`, positions were off by the whole ratio of the units.

**Cause.** A track, a history and a record each name one set of units, but held every step in the units of the run that computed it.

**Fix.** An answer that covers several runs is converted to the units that it names (`UnitChange` in `src/query/records.h`). For a track those are its last step's. For the history, the list of steps and a step's description they are the
selected run's. A record must stay exact, so a stretch with other units now names them, and `verify` checks them against its G. We did not give the parent's arrays the branch's units, since those would disagree with the parent's G and with its stored snapshots.

Another independent tester found that the live page's ruler and colour key still took the branch's units for such a step. The step's description now names the units of its arrays, and the page uses those.
`tests/page/test_scale_of_a_shared_step.py` fails without that.

**Test.** `tests/cluster/test_branches_with_other_units.py`. Both cases fail without the fix.

**Cost.** Where the units differ, the numbers of a shared step in these answers are no longer those that the parent gives. Elsewhere the factors are exactly 1. Older programs ignore the record's new field.
