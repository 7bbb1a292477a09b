# Python's `save` replaced a link, and a picture was written in place

**Found by.** An independent tester of the clients.

**How it showed.** `save` through a symbolic link left the link's target stale. On a full disk, `Picture.save` turned a good picture into a stub.

**The cause.** The finished file was renamed to the link's own name, and pictures did not use that way of writing.

**The fix.** Both write a whole file beside the link's target, and rename it.

**The test.** `test_saving_follows_a_link_and_leaves_no_part`. It fails with release 0.3.0.

**The cost.** None.
