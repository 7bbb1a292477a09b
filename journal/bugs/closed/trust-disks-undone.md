# A server that was absent at `trust-disks` undid what came after it

**Found by.** An independent review of 951aeee.

**How it showed.** The operator vouched for two of three servers, one of them on an empty disk, and a step was then pinned. The third server returned, and the pinned step was deleted.

**The cause.** The absent server had a later epoch, so its old configuration won. Only signed things were compared, and nothing recorded the operator's word.

**The fix.** The signed order stays in the configuration, and `check_config` refuses any configuration from before it. The epoch also skips ahead, so that a returning
server usually follows at once. The leader raises an alert for a server that knew more than the pool did at a cold start. The alert and the guides say to keep its folder.
While the pool waits, it says which disks are empty, and what the operator's word would then give up.

**The tests.** `test_what_is_confirmed_after_trust_disks_stays_when_an_absent_server_returns`, `NothingFromBeforeTrustDisksReplacesWhatCameAfterIt`, and the simulator's
`trusted-empty-disk`, in which the absent server's epoch is sometimes beyond the skip. The planted bug is `trust-disks-undone`.

**The cost.** Two new fields in the configuration. A returning server that knows a signed order which the pool lacks stays out until the operator acts.
