# Dozens of lost steps take over two minutes to come back in a busy pool (open)

**Found by.** An independent tester's check of the promises, in the campaign with seed 306.

**How it shows.** After two disks are lost twice in a row, while runs come and go and clients ask for replays, 57 kept and pinned steps were still unreadable after 120 s. They answer 503, and an alert names them. No answer was wrong.

**The cause.** It is only partly known. Several replays compute the same stretch side by side, a replay stores its steps only at its end, and it does not start again from a nearer step that has come back meanwhile.

**What was tried.** Three causes were mended: [a read step waited behind others](bug-read-step-waits-behind-others.md), [short replays starved a long one](bug-long-restoration-starves.md), and [a waiting run had no priority](bug-awaited-restoration-has-no-turn.md). The campaign ran once after all three, on four cores, and failed at the same fault.

**The test.** `tests/known_issues/test_many_lost_steps.py`, which is expected to fail. It is long, and so runs only on request.
