# The restored server could exit in place of the old one that woke

**Found by.** A test that failed once, and an independent review of that failure.

**How it showed.** A server hung, its backup was started elsewhere and got work, and the old process woke within seconds. The restored one then exited, and the old one stayed. By the logs, both could exit.

**The cause.** Whichever process was refused by some member called the other, and exited if that answered. A member whose link to the hung process still counted as live went on refusing the restored one.

**The fix.** The two processes rank themselves by the same rule. Each greeting states the last epoch in which its process has seen a commit. The one with the earlier epoch exits, whichever has called, and the address decides a tie.
A process that has taken part exits only for one that proves the same key. If the keys differ it stays, but the members refuse it and the leader ignores it for as long as the other works.

**The test.** `test_the_old_process_exits_even_if_its_links_still_count` in `tests/cluster/test_namesakes.py`. The old code failed it only when it lost a race, which the new rule does not have.

**The cost.** A new field in the greeting.
