# After an upgrade, servers went on giving `groups` with the errors of 0.6

**Found by.** An independent tester of upgrades (a model). No release has it.

**How it showed.** An upgraded server was asked for `groups` while others still ran 0.6. It gave a galaxy the mass 36 in place of 84, and still did so when all were upgraded.

**The cause.** It dealt out its errands to servers of 0.6, which fit and unbind in the old way, and it remembers a catalogue for an hour. It also took whole answers of any kind from them, if they had just been asked the same.

**The fix.** Errands go only to servers of the same release, and the key of a shared answer names the release.

**The test.** `tests/cluster/test_answers_during_an_upgrade.py`.

**The cost.** During an upgrade, fewer servers share the work on a catalogue. A server that still runs 0.6 gives that release's answers, and so do the rows of a series that it computes.
