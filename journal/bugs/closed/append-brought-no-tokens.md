# An append did not bring its tokens

**Found by.** The logs of 600 machines, in which slow servers stood still for up to 2 s at every new epoch. No release had this bug.

**The cause.** A server handed an append's configuration to its access list after it had moved that configuration elsewhere. So the list saw an empty one.
A new token then came only with the commit, and could get a 401 just after it was issued. The list also forgot which signatures it had checked, and checked them all again at that commit.

**The fix.** The list gets the real configuration.

**The test.** Every simulated server checks that an appended configuration has members.
