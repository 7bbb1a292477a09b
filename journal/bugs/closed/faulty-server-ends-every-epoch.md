# A faulty server ended every epoch, and was never named

**Found by.** An independent tester of the core (a model).

**How it showed.** One server of eight always rounded wrongly. The pool opened over 1,500 epochs in 120 s and stayed at step 0, with no alert and nothing in `waiting`.

**Cause.** Its cells did not fit its summaries, which ended the epoch before any force pass had finished. So no audit ever ran.

**Fix.** A pass now goes on past such a cell. The server then sends a large sample, waits for the others' samples, and gives up the step. After any error, the first samples of the next try are large too. The audit therefore convicts, with its usual three opinions, and no server is left out on a guess.
An error that keeps coming back is shown in `waiting`, and [fails the run in the end](one-order-aborts-every-server.md).

**Test.** `test_a_server_that_spoils_every_step_is_barred_and_the_run_goes_on` in `tests/cluster/test_what_a_faulty_server_computed.py`. On 0.6 nobody is barred in 240 s. The tester's script passes.

**Cost.** With `--audit-share 0` nobody is convicted, and the run fails with the reason. The next test in that file shows this.
