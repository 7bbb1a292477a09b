# A step in doubt was exported and served with no mark

**Found by.** An independent review of eb82e7a.

**How it showed.** After a failed audit the run went on from the spoiled state. An export of a step whose digest differed from that of `evolve` ended with status 0 and no warning.
Only the status and the record named the doubt, and Python never looked there.

**Cause.** The doubt was a field of the run, and nothing said what it meant for one step.

**Fix.** `standing_of` in `src/cluster/catalog/standing.h` is the one rule. Every query reads its step through `StepReader`, which asks that rule, so headers, arrays and HDF5 files get their marks in three places.
The standing is part of the key under which an answer is kept, or an answer from before the audit would be served again without its mark.
The steps after an unconfirmed one are now unconfirmed too, since false forces carry on into them.

**What is left.** A scheduled snapshot that was written before the doubt arose is not written again, since its receipt covers its bytes. Its entry in the list and its download are marked, but the file is not.

**Test.** `tests/cluster/test_steps_in_doubt.py`, which fails on 0.5.0.
