# A long `bound` lost its step, and its series kept beginning again

**Found by.** An independent tester (a model).

**How it showed.** On a slow server, `latest/bound?count=80000` worked for 133 s and got a 503. A series with that row had none after ten minutes.

**The cause.** Scans renewed the step's pin of 75 s, and three kinds of query renewed it by the clock. An unbinding can compute for longer between two scans. A series renewed its replay only between rows.

**The fix.** Every `StepReader` renews by the clock for as long as it lives, and the three special cases are gone. While a series computes a row, a thread renews the pins of its replay and of the step `since`.

**The cost.** A timer for each reader, which first fires after 5.8 s, and a thread for each row that is computed while the series has such a pin.

**The test.** `AQueryKeepsItsStepForAsLongAsItComputes`. No test covers the series' thread, which needs a replayed row of over a minute. In a trial on one core, two such rows of about 200 s each came without a new start.
