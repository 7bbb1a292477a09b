# A barred server that was removed came back unbarred

**Found by.** An independent tester of the operator's tools.

**How it showed.** A server was barred for computing wrongly, stopped, and removed with `--force`. When it was started again it joined as a newcomer and got work.

**Cause.** The bar was a part of the member's entry, and went with it.

**Fix.** A removal leaves the bar in a note of the cluster configuration. A newcomer of that name gets no work, and is enrolled as barred. `driftwell pardon` ends the bar, before or after its return.

**Test.** `test_a_barred_server_that_is_removed_while_it_is_down_comes_back_barred`. It was not run on 0.2.0, whose program with faults was not at hand.

**Cost.** A new machine that takes a barred server's name needs a pardon.
