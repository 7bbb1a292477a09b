# Some saved files did not show that their step is not sound

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it showed.** A PNG and a `.npy` were marked only by the answer's header, and no line of `steps.jsonl` was marked.

**The cause.** Those formats have no field for a mark, and the log was only ever appended to.

**The fix.** The function that sets the header also gives a PNG the text `Warning`, and the header of a `.npy` a comment. That comes after the cache, so the mark is the present one. The pictures within a series get it too.
Each page of a history now has the standing of all steps. When that changes, `driftwell run` replaces the run's log with one that has the new marks.

**The tests.** The first of `tests/cluster/test_steps_in_doubt.py`, and `tests/cluster/test_doubt_in_logs_of_steps.py`.

**The cost.** A log is read once at each start, and copied when a standing changes, so follow it with `tail -F`. A marked picture is sent as a stream.

**What we rejected.** Refusing a `.npy` would break scripts whenever a revocation makes all steps unconfirmed. `numpy.load` passes over the comment, so it shows only to whoever reads the file's first line.
