# A firewall that rejects calls had sound servers expelled

**Found by.** An independent review of what the code assumes about outside things (by a model), in release 0.8.

**How it showed.** With five labs whose firewalls rejected incoming calls, a pool opened 48 epochs in 45 s, and four servers were down for most of that time. With firewalls that dropped the calls, all worked.

**The cause.** A refused call counted as proof that the peer's process was gone, even while that peer was heard through others.

**The fix.** The overlay ignores a refusal from a peer that has a detour, or that is heard although no direct link to it has worked. We did not ask for an earlier answered call instead, since the end of a link that did not dial it would then notice no crash.

**Its cost.** The crash of a server that is reached only through others is found by its silence, after one timeout.

**The test.** `Overlay.ARefusedCallEndsOnlyAPeerThatIsNotReachedThroughOthers`.
