# A snapshot that needed a replay was skipped or held up for no good reason

**Found by.** An independent tester of the storage, by reading the code.

**How it showed.** A snapshot was skipped for good if the holders of its replay's only source were away for a moment. It waited for as long as one token kept 32 replayed steps pinned.

**The cause.** Any refusal of the replay skips the snapshot, and steps of absent servers counted as lost. The pool began a replay of its own only while fewer than 32 existed in all.

**The fix.** The leader refuses only once every member has said that it lacks the sources. The pool always has 16 places for replays of its own.

**The tests.** `ASnapshotIsGivenUpOnlyWhenItsSourcesAreSurelyLost` and `ATokensReplaysDoNotKeepOutThoseForSnapshots`. Both fail without the fix.

**The cost.** A run's snapshots wait while the holders of such a source are absent. A pool can hold 80 replays in place of 64.
