# A link opened another view than the one on show

**Found by.** An independent tester of the live page (a model), in 0b7dbf46.

**How it showed.** With Follow on, a link lost its framing. While playing, it had the next step. After a failover it named the dead server. A step that was not kept gave way to another in silence.

**The cause.** The link took the timeline's step and the page's own address, and following began by centring the nucleus.

**The fix.** It takes the step on show, the server that answers, and the centre's offset from the nucleus. The caption names a step that is missing.

**The test.** The tests of links in `tests/page/test_only_what_is_true.py`.

**The cost.** None.
