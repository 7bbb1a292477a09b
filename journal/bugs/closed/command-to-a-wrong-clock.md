# A server with a wrong clock refuses a valid command that names its URL (fixed)

**Found by.** An independent tester's check of the promises, in the campaign with seed 943.

**How it shows.** One server had restarted with a clock that was twenty years behind. A `pause --pool URL` ended with status 2, as bad input does, and said that the signature was too old or too early.
The same command succeeded at the next attempt. A refused request changes nothing, but a command makes several: with seed 1051, a `pause` had taken effect before it ended in this way.

**The cause.** The server that takes a request judges its date by its own clock, and answers 401. [The earlier fix](wrong-clock-blocks-commands.md) has the command line try the other seeds, but with one URL it knows of none.

**The fix.** The leader sends the median of the members' dates with each append. A server answers 401 only if the signature is out of date by that too. Otherwise it answers 503, and says how far its own clock is off.
The command then ends with status 1, unless the clock is set within its 30 s.

**What else was considered.** A 503 for every such signature would hide an operator's wrong clock. The date that appends already had is never later than the leader's own, so it fails if the leader is behind as well.
To accept the signature by the median would let a hostile leader bring old signatures back to life on other servers.

**The test.** `test_a_server_with_a_wrong_clock_blames_itself_and_not_the_command`, which fails on 0.5.0.
