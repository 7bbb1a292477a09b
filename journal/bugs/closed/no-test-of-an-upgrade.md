# No test upgraded a live pool across a change of the protocol

**Found by.** An independent review of 951aeee.

**How it showed.** The operators' guide promises that servers can be upgraded in turn, even when their protocols differ. Only stopped folders were tested.
The program also still called itself 0.1.0, and records cited that.

**The fix.** `make test` builds the previous release from the history. `test_live_upgrade.py` founds a pool with it, and replaces its servers one by one.
The old run then goes on with the old digests, a step of it is replayed, its record verifies, and an old token works. The program is now version 0.2.0, and its wire version is 10.

Building every later release too would take many minutes. So `test_upgrade_from_later_releases.py` resumes small stored pools of 0.2.0 and 0.3.0 instead, with a branch, a pin and a revoked token. It replaces all servers at once, and not in turn.

**The cost.** The first `make test` builds a second program.
