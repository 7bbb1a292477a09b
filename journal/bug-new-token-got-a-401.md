# A new token got a 401 once (open)

**Found by.** [An independent check](checking-release-0-6.md), in the campaign with seed 306 at 734f7c98.

**How it showed.** A server called a token wrong at the moment in which `token` had handed it out, which P93 forbids. That server had been the leader, had heard nothing for eight seconds, and was just rejoining.

**The cause** is unknown. That commit had the mend of an earlier such fault, 22e72bf9. It also had a fault of the histories, which showed a second later and has been mended, but no link between the two was found. The tester deleted the servers' logs too early.

**What was tried.** The code's author read how a server rejoins and takes an append, and found no hole. Two trials at 2fbafdf6 deafened the leader 28 times while 198 tokens were issued. None of their 21,554 requests got a 401.

**The test.** None shows it. Every campaign with `--extra` would notice it.
