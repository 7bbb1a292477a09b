# One stranger shut everyone out of the live page

**Found by.** An independent review of 951aeee.

**How it showed.** While one address kept 300 requests open, another address's `GET /` got a 429.

**The cause.** All clients without a token counted as one caller, with 256 requests.

**The fix.** Each address is a caller of its own. Together they stay within the limit on strangers, beyond which the address with the most connections loses one.

**The tests.** `Http.OneAddressDoesNotUseUpTheRequestsOfOthersWithoutAToken` and `Http.AFloodFromOneAddressCutsOnlyItsOwnConnections`.

**The cost.** None.
