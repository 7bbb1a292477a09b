# Very far outliers got no kick

**Found by.** The author of a related fix.

**How it showed.** The workload `outliers` has a fiftieth of its particles at all distances out to 1e14 softening lengths.
Over half of those got a kick that was wrong or zero, so the 99th percentile of the force error was 0.76, and not under 5e-3.
The first step warned of it, and the status was 0.

**Cause.** All particles share one velocity grid of 64 bits, and kicks at 1e14 softening lengths would need about 40 bits more.
[The choice of the grid](gravity-rounded-away.md) looked only at the median kick, though the accuracy also bounds the 99th
and the 99.9th percentile.

**Fix.** The grid of a file must now keep those two bounds as well. A rough estimate picks the doubtful particles among up to
65,536, and the pulls on up to 128 of those are summed directly. If their kicks are too weak, the grid is made finer. If no grid
can serve, the input is refused with the reason. An input whose kicks were resolved keeps its grid and its bits.

**Test.** `test_an_input_is_refused_if_over_a_thousandth_would_get_no_kick` and the four tests after it in
`tests/cli/test_applied_forces.py`.

**Cost.** Such inputs ran before, and now need `--physics-version 5` or fewer outliers. An input with doubtful particles is read once more.
`verify` still accepts the grid that such a file got before. Driftwell's own snapshots are not refused, so a run whose
particles escape goes on, with the warning. Up to 0.1% of the particles may still lose their kicks, which the percentiles allow.
