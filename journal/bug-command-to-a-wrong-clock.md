# A server with a wrong clock refuses a valid command that names its URL (open)

**Found by.** An independent tester's check of the promises, in the campaign with seed 943.

**How it shows.** One server had restarted with a clock that was twenty years behind. A `pause --pool URL` ended with status 2, as bad input does, and said that the signature was too old or too early.
The same command succeeded at the next attempt. A refused request changes nothing, but a command makes several: with seed 1051, a `pause` had taken effect before it ended in this way.

**The cause.** The server that takes a request judges its date by its own clock, and answers 401. [The earlier fix](bug-wrong-clock-blocks-commands.md) has the command line try the other seeds, but with one URL it knows of none.

**The fix that we would make.** A server could answer 503 unless it knows that its clock agrees with most members'. This has not been tried.

**The test.** `tests/known_issues/test_command_to_a_wrong_clock.py`, which is expected to fail.
