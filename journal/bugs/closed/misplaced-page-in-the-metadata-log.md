# A misplaced page in the metadata log passed as sound

**Found by.** An independent tester of damaged files (a model).

**How it showed.** One page of a log was overwritten with the page before it. After a restart that server answered 410 for a kept step.

**Cause.** A record's checksum said nothing of its place, and a history may have gaps.

**Fix.** Each record names its file and has the checksum of the record before it. A break counts as damage, so the server catches up from
the others.

**Test.** `test_a_misplaced_page_costs_no_commit` in `tests/cluster/test_damaged_metadata_log.py`, and `APageInAnothersPlaceIsDamage` in
`src/store/journal_test.cpp`. `ReadsTheBareRecordsOfEarlierReleases` covers the old format.

**Cost.** 20 bytes for each record. The log of an earlier release is read without this check once, and then rewritten.
