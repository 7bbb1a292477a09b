# A repeated `leave --dir` skipped the handover, and reported a success

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The command was interrupted and given again. The server stopped at once, and the command ended with status 0. With one other server down, over 40 of 61 kept steps could not be read.

**The cause.** A second SIGTERM ended the server. So did a timeout, a refusal, or 2.5 s without a leader. `leave --dir` watched only the folder's lock, and took each of these for a handover.

**The fix.** A second SIGTERM changes nothing, and a handover outlasts 10 s without a leader. The leader's dismissal says what is lacking, if anything. A server keeps a note in its folder from its start, which only a whole handover clears, and `leave --dir` fails with that note. The server's own status stays 0, so that systemd does not start it again.

**The test.** `test_a_second_sigterm_does_not_end_a_handover` and `test_leave_fails_if_the_server_stops_without_a_handover` in `tests/cluster/test_honest_departures.py`.

**The cost.** `leave --dir` now ends with status 1 for the last servers of a pool that is shut down. A server whose leader has gone takes up to 10 s to stop. A server of 0.6 leaves no note, so the command cannot judge its handover.
