# A lost step that a client was reading waited behind all other lost steps

**Found by.** An independent tester's check of the promises, in the campaign with seed 213.

**How it showed.** A client asked for a lost kept step of a small run for 120 s, and no replay of it began. Another run had lost 111 steps, and always took the two places for restoring.

**The cause.** Lost steps were restored in the order of their runs. The leader did not know that a client wanted one, since a kept step is read without a pin.

**The fix.** A query that cannot find a step while the pool has losses pins it briefly. A lost step that is held for a client gets a replay beside the others.
The campaign with seed 212 then showed that a server which had read the step before still had its map, so that only the scan failed. That now pins the step too.

**The test.** `ReplayListTest.ALostStepThatAClientReadsWaitsForNoOther`, and `test_the_leader_learns_that_a_lost_step_is_wanted_even_from_a_server_that_has_read_it_before`.

**The cost.** Up to six replays may restore steps at once, in place of two. Their share of the pool's time is the same.
