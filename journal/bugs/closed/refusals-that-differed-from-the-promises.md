# Three small answers differed from the promises

**Found by.** An independent reviewer of the promises, and an independent tester of rights (both models), in 0b7dbf46.

| How it showed | The cause | The fix |
|---|---|---|
| A pin of over an hour got a 400, where P63 says 429 | The limit was checked as the parameter's range | It gets a 429, and so does such a replay. There is no `Retry-After`, since waiting cannot help |
| A 405 and a 431 named no run, against P57 | They were sent before a route had been chosen | Any route with that path names the run. A 431 has read no token, so it repeats only what the path gives |
| An invitation could read the runs in `/v1/admin/config`, against P418 | It shared the submitters' role | It gets only the members and the removals, which `doctor` and `remove` need |

**The tests.** The last two of `tests/cluster/test_true_refusals.py`, and `test_an_invitation_reads_no_more_of_the_configuration_than_the_membership`.

**The cost.** A client that repeats every 429 should first look for `Retry-After`.
