# A lab stayed out for ten minutes beside a lab that allows only outgoing connections

**Found by.** An independent tester (a model), in a random campaign of 34 servers, and then in four of four pools of eight.

**How it showed.** A lab was cut off for 26 s, and was relieved. It came back 579 s after the network did, while the status kept saying that it would return in 3 s.

**Cause.** A server on probation tests its links, and two stalled ones prolong it. Only the closed lab's servers could open their links to it again, and nobody keeps up a link to a server that is out of the epoch.

**Fix.** While a link that is being tested stalls, the server asks its peer, through a third server, to call back. The peer now does so for any member, if it has room for the link. The lab came back after 6 s.
We did not excuse such links, since a lab whose links are truly broken would then return too.

**Cost.** One more small packet with each probe of a stalled link, during a probation only.

**Test.** `Overlay.AServerThatTestsItsLinksIsCalledBackFromBehindAFirewall`.
