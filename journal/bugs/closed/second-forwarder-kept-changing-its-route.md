# The second forwarder of a detour kept changing its route

**Found by.** Seed 286 of the simulator, in a trial of [the better detours](dead-links-between-labs-stopped-the-run.md), which had brought the bug. No release has it.

**How it showed.** "Slice 5 of step 2 is sent to 48a56e45 again, with no fault to blame."

**Cause.** Server s10 reached s5 through s2 and s3, and also talked to s3 directly. But s3 had only one return route to s10. Each packet of the detour turned it to s2, and each direct packet turned it back.
So the answers of s5, and the packets of s3 itself, took either way by chance. On slow links, s5's word that it had responded took two legs and overtook the copy, which took three. The copy was taken for lost, and sent again. The referee was right.

**Fix.** A second forwarder keeps the way back for the two ends of the detour, apart from its own routes. It uses that way only for their packets, and only while the first forwarder seems sound.

**Test.** `ADetourAndTheOwnTrafficOfItsSecondForwarderDoNotMoveEachOther` fails under the old rule.
The fix gives seed 286 another history, so its passing proves nothing. We therefore also switched the fix on only at 20.3 s of the failing history, when the copy was on its way. Nothing overtook it, it was sent once, and the seed passed.

**Cost.** A second forwarder holds one entry for each such detour, until 10 s after its last packet. A route that really changes can still make a small response be sent twice.
