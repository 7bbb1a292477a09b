# Removing one server spoiled every scheduled snapshot

**Found by.** An independent review of 951aeee.

**How it showed.** In an independent review, `remove` took one of four servers out. None of the five snapshots was whole afterwards, and nobody was told.

**The cause.** Each snapshot has one file on each server, and nothing acted when one went missing.

**The fix.** The leader lists the files every 10 s, or less often if that is slow. A snapshot has lost a file if it lacks more than the silent servers can account for. The leader then raises an alert, has
the step replayed if need be, and has the whole snapshot written again. The files that it replaces are removed once it is whole. Any member may lead, so each server asks the others itself before it replaces or removes a file.
[A snapshot of which nothing is left](snapshot-lost-whole.md) is written again too.

**The test.** `test_snapshots_are_whole_again_after_a_server_is_removed`.

**The cost.** After a removal or the loss of a disk, every snapshot is written again, and those whose steps are not kept are replayed. That takes up to a third of the pool's time until it is done, and
the snapshots are incomplete meanwhile. For each snapshot that is mended, every writer polls every server three times.
