# The cluster configuration grows with each deleted run (open)

**Found by.** An independent tester of long use.

**How it shows.** Each `submit --replace` added about 1,300 bytes to the configuration for good. By reading, after some 4,000 of them the leader would have refused every new token, since the configuration was full.

**Cause.** The configuration keeps the signed order that deleted each run. For a replacement that was the whole submission.

**What is fixed.** Deletions no longer count towards that limit, which has no test. A replacement's entry gives way to a plain deletion, of a few hundred bytes, when the run [goes for good](bug-member-deletes-a-run.md).

**What is left.** Those bytes stay. A server that has been away needs the order to believe that a run is gone, and a server with an empty disk needs it to refuse the run's old submission. One signed list of the living
runs could stand for all earlier deletions. But the operator's machine would have that list from a server, and a hostile one could then have a run deleted by leaving it out. Any other summary has the same flaw. If it is shorter than the list of deleted IDs, it covers some runs that
the signer has not seen deleted, such as all that were submitted between two dates. Servers that know such a run to be alive cannot refuse the summary either, since that is also how it looks to a server that has been away. A lost run is worse than these bytes.

**Test.** `tests/known_issues/test_many_deleted_runs.py`.
