# A series that waited for a paused run said that it was computing

**Found by.** An independent review of the promises, and shown by an independent tester of the clients (both models).

**How it showed.** The manual promises `Driftwell-Series: blocked` if the run must first be resumed. For a paused run the header stayed `computing`, and the message did not mention the pause.

**The cause.** Only a stopped or failed run counted as an obstacle.

**The fix.** A paused run counts too. Our first fix stopped there, and a reviewer saw that clients would then give up during any pause. So such an answer also has `Driftwell-Paused`, and the command line and Python go on waiting.

**The cost.** The clients of 0.6 give up on a series whose run is paused before its last row.

**The test.** `test_a_series_beyond_a_pause_is_blocked` in `tests/cluster/test_series_lose_nothing.py`.
