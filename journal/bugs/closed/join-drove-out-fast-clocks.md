# A valid join drove out every server whose clock was past the invitation's deadline

**Found by.** An independent tester of the core (a model), in 0b7dbf46.

**How it showed.** A follower's clock was ten minutes fast, and a server joined with five minutes left on its invitation. The follower refused the append and stayed out. If half of the members had such clocks, the pool stopped.

**Cause.** Followers check deadlines [so that a hostile leader cannot ignore them](expired-invitation-enrols.md), and did so by their own clocks alone.

**Fix.** A follower judges by the earlier of its clock and the date that leaders have told it (`ToldDates`). That date only rises, runs on by the monotonic clock, and starts from the one on the disk. To take the leader's median
would have let a hostile leader use expired invitations again. The dates of a pool of one are left out, since they are one clock's. Followers no longer make up for a slow leader, so that leader now judges by the other members' clocks.

**Test.** `test_servers_whose_clocks_are_past_a_newcomers_deadline_stay_in_the_pool` in `tests/cluster/test_one_fast_clock.py`, which fails on 0.6, and `told_dates_test.cpp`.
`test_a_leader_whose_clock_is_slow_refuses_an_expired_invitation` guards what 0.6 did already. The tester's script passes, also with two labs and with a guest.

**Cost.** A server that starts under a hostile leader can be kept behind by as long as it was down, or by any time if its disk is empty. It then accepts invitations that expired in that time, until an honest leader tells it the date.
After a time in which most clocks were fast, a follower goes by its own clock as before.
