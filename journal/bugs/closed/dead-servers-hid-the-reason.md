# Dead servers hid what the pool waited for

**Found by.** An independent review of the first fixes.

**How it showed.** Since [a server that is out of touch answers with a 503](revoked-token-on-a-cut-off-server.md), only the text of that refusal says what the pool waits for.
An independent review found that the clients lost it. With two of three servers down, `driftwell status` was silent for 30 s and then reported a failed connection. So could Python's `Unavailable`.
The page showed "No server answers" for most of the time, and `driftwell run` said "no server answers for the pool".

**The cause.** Each client reported its last failure, which most often came from a dead server.

**The fix.** All four keep the last reason that a server gave. Commands also print it after 3 s, while they go on trying.

**The tests.** `test_the_status_command_says_what_a_pool_without_a_majority_waits_for`, `test_a_local_run_goes_on_saying_what_it_waits_for`,
`test_a_dead_server_does_not_hide_the_reason_that_another_gave` and `test_dead_servers_do_not_hide_what_a_long_wait_is_for`.

**The cost.** When the last server dies after such a refusal, the page shows the refusal until it has tried every server twice more.
