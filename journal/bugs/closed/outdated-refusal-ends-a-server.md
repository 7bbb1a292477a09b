# A rightful member exited on the word of a server that was out of date

**Found by.** An independent tester of the operator's tools.

**How it showed.** A revoked server was let back in while another was down. After a power cut those two started first. The one that had been down refused the other, which exited with status 2, and the pool then waited for it for ever.

**Cause.** A server that had not caught up took any refusal for final, although its peer might have missed a `revoke --undo` or a change of lab.

**Fix.** A server without a leader says that its refusal may be out of date, and such a refusal makes no server exit that has just started.

**Test.** `test_a_server_that_was_let_back_in_outlasts_the_refusal_of_one_that_missed_that`, whose two cases the tester saw fail on 0.2.0.

**Cost.** A revoked server that starts while the pool has no leader goes on asking until there is one.
