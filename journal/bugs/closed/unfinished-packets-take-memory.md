# A member could make a peer hold 2 GiB on each lane of each link

**Found by.** An independent review of 951aeee.

**How it showed.** The guide to security listed it. A member begins a large packet on each lane, never ends it, and does the same on more links.

**The cause.** Only the size of one packet was limited.

**The fix.** Ten times a second, a server adds up the unfinished packets of each lab. If they take more than a quarter of its memory, it cuts that lab's links with the largest, and logs the lab's name.

**The test.** `NetworkTest.CutsALinkWhoseUnfinishedPacketOutgrowsItsLabsRoom`.

**The cost.** A server cannot receive a packet of more than a quarter of its memory. A lab can exceed the limit by what it sends in a tenth of a second.
