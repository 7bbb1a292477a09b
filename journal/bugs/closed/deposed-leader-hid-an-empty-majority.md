# A deposed leader could hide that a majority had lost its disks

**Found by.** [The model of the consensus](../../decisions/modelling-the-consensus.md). It was never seen on real processes.

**How it showed.** Two of three servers confirmed an append and lost their disks. The third, which still believed that it led, filled one of
their logs. The pool then went back without asking for `trust-disks`.

**Cause.** A disk stopped counting as empty with its first append, even one that was never confirmed.

**Fix.** It counts as empty or damaged until its server has seen an append committed. The rule went into the model first.

**Test.** The search `empty_majority_and_a_deposed_leader` is exhaustive with the rule, and Spin finds the fault in
`refilled_before_the_commit` without it. `ThatWasEmptyCountsAsEmptyUntilItHasSeenACommit` in `src/cluster/consensus/metadata_log_test.cpp`
tests the code.

**Cost.** An outage just after a majority has been refilled may need `trust-disks` once more.
