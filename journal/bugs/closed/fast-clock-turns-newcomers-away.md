# A leader's fast clock made a newcomer exit for good

**Found by.** An independent tester of hangs and clocks.

**How it showed.** Only the leader's clock was past the deadline of a fresh invitation. The newcomer exited with status 2, after which systemd does not start it again.

**Cause.** The leader judged deadlines by its own clock alone, and the newcomer took the refusal as final.

**Fix.** A leader whose clock is ahead of the members' median judges deadlines by that median, as it does signatures. The other servers still check by their own clocks. A newcomer gives up only if
its invitation has expired by its own clock too, and otherwise keeps asking.

**Test.** The two tests about newcomers in `tests/cluster/test_wrong_clocks.py`.

**Cost.** A newcomer whose own clock is slow keeps asking with an expired invitation. Its log says why it is refused.
