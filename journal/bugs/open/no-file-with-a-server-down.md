# A pool of three machines takes no file while one is down

**Found by.** An independent tester who tried the suspicions of a review (a model).

**How it shows.** `submit --ic FILE` fails with "fewer than 3 machines of the pool can store the particles now". Models and branches are taken.

**The cause.** The particles of a file cannot be made again, so they are promised three machines before the run is confirmed.

**Why it stays.** Taking two copies would break that promise, and waiting would break the one that `submit` waits for no server that is down. The refusal is clear and
loses nothing, so we kept it. The guide and `submit --help` also promise this very refusal.

Two ways round were weighed. Repair could add the third copy later, but until then two lost disks would lose a confirmed run, which today they do not. The command could stay until
the third machine is back, but that is the wait which was ruled out. Neither was built.

No fix is possible within the promises. P242 says in so many words that `submit` "fails if fewer can take it", so any `submit` that succeeds here breaks it. P151 only forbids waiting.

**The test.** `tests/known_issues/test_file_with_a_server_down.py`.
