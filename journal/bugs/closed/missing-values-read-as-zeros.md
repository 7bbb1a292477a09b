# Values that were missing from an HDF5 input were read as zeros

**Found by.** An independent review of 951aeee.

**How it showed.** A file whose writer was killed halfway through `Masses` ran with half of its particles massless. A
virtual dataset with a missing source left every particle at rest.

**Cause.** The library returns a fill value for storage that was never written, and the reader did not ask.

**Fix.** A table of positions, velocities, masses or IDs must have all its storage, and virtual datasets are refused.
`GridResiduals` may have holes, since the digest covers it. A block that is allocated and holds zeros cannot be told
from true zeros, and [that case has its own check](half-written-table.md).

**Test.** `test_values_that_were_never_written` in `tests/cli/test_inputs_as_they_are.py`.

**Cost.** A cold start must write its zero velocities, and not only declare them.
