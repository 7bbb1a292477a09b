# yt could not open a file with gas in other units than GADGET's

**Found by.** An independent tester of the clients.

**How it showed.** `yt.load` and `Step.yt` raised a `KeyError` for `Density`, if the file had particles of type 0.

**The cause.** Such a file carries AREPO's mark, so that yt reads its units. yt then derives a size for each gas particle from its density.

**The fix.** In those files type 0 has a `Density`. It is infinite, as the particles are point masses. Any finite value could be mistaken for a measurement.

**The test.** `test_yt_loads_gas_in_other_units` in `tests/cli/test_formats.py`. It fails with release 0.2.0.

**The cost.** Such files have one more dataset, of 8 bytes for each particle of type 0.
