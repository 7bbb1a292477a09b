# The mark of false energies hid a doubt about later steps

**Found by.** An independent tester (a model), by reading.

**How it showed.** A track, a series or a history that crossed steps with false energies had that mark, which says that the particles are right, even if its later steps were in doubt. Python's `provenance` gave no warning for any mark.

**The cause.** The standing of a range took false energies before doubts, as is right for one step that a recheck has seen.

**The fix.** A doubt comes first if the range has other steps than those with false energies. `provenance` warns as `driftwell record` does.
`status` and the report of a replay still have only the field `standing`. The package asks for them by itself, and the answer that follows gives the warning.

**The cost.** None.

**The tests.** `FalseEnergiesHideNoDoubtAboutLaterSteps`, and the last of `tests/python/test_client.py`.
