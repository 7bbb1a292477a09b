# Longer time steps

In one merger of 200,000 particles, twice the advised step cost no energy error. If that held in general, doubling the advice would gain more than all work on the force pass.

We ran three models with four seeds at five steps each. [The guide](../../docs/concepts/validation.md#longer-time-steps) has the table, and `bench/records/step-length.jsonl` has every run.

**It does not hold, so the advice stays.** Halving the advised step gains almost nothing, since the errors of the forces then dominate. Doubling it raises the worst energy error 2.5 times in the encounter,
4.6 times in the galaxy and 11 times in the Plummer sphere. So the advised step lies at the knee of the curve. We guess that the forces' errors hid the knee in the first merger.

The profiles are more forgiving than the energy. Up to three times the advised step, the mass within ten softening lengths is the same to 4%, which is the scatter between runs.

These runs are small, so two-body relaxation changes their cusps too, and may hide what the step does. The galaxy has only about 100 particles within two softening lengths. That count scatters by 15% or more,
so we can neither confirm nor refute the loss of 5% that the first merger showed there. `collapse` was not run, since its advised step changes severalfold as it falls.
