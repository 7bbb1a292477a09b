# A series never ended once its step `since` had gone

**Found by.** Four independent testers (models).

**How it showed.** A series that followed a recent group said `computing` for ever.

**Cause.** Nothing held or replayed that step, and its 410 was tried again without end.

**Fix.** The walk pins the step, or has it replayed, for as long as it lasts. An order is refused if the step was deleted with a parent.

**Test.** `test_the_step_since_is_replayed_if_it_has_gone` in `tests/cluster/test_series_come_to_an_end.py`.
Three testers' cases pass. The fourth waits for the step to go, which the pin now prevents.

**Cost.** The step takes one of the token's pins, or of its replays, unless it is a kept one.
