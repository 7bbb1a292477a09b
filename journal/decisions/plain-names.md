# Plain names

## The problem

An independent review of the first release counted over a hundred private words where the field has its own, and several with two to four
meanings. The source never said "checkpoint" or "failure detector". A newcomer could not guess what a `Clerk` did, and a search for "census"
found three unrelated things.

## What we did

Commit 7aa262d renamed them in the code, the schemas, the flags, the logs and the guides, and changed nothing else. It came first, so that the
redesigns that followed could be read as changes of behaviour alone. A script did it, with a table for each folder, because some words meant different
things in different places. That left many comments correct but clumsy, and they were rewritten with the code around them.

Three kinds of name stayed: the files on a server's disk, so that an old folder can still be read; the fields of the public API, such as `followed`;
and the Python package's `patience_s`.

[The glossary](../../docs/reference/glossary.md) defines the words as they are now. The journal's older entries keep the old ones, which this table translates. Some
of the mechanisms that it names have since been replaced.

| Old | New | Old | New |
|---|---|---|---|
| Go | step plan | inheritance | parent state |
| agenda | work queue | kMost, kLeast | kMax, kMin |
| anchor | checkpoint | keeper | owner, or store worker |
| archivist | retention policy | knocking | pending joins |
| bequest | deferred list | letter | cell message |
| census | count round, or inventory | lone run | serial run |
| charter | cluster configuration | lookahead | prefetcher |
| cherished | retained | manifest | count of migrants |
| chores | background work | mate | group peer |
| clerk | log replicator | notice | datagram |
| complaint | failure report | obstacle | reason for waiting |
| condemn | mark corrupt | office | leader's epoch state |
| conductor | step coordinator | outline | quantized box |
| council | etcd cluster | outset | recovery point |
| courier | delta replicator | pacer | straggler detector |
| crew | worker set | parcel | key run, or pending message |
| custodian | certificate renewer | patience | suspicion timeout, or timeout |
| dark lab | lab that is left out | petitioner | leader client |
| dear | expensive | produce | step output |
| decree | append | recipe | delta chain |
| dismissal | decommission order | registrar | etcd committer |
| doom | fail at | rehearsal | simulated pass |
| door | gateway | roll call | prepare round |
| doubtful | suspected | roster | set of participants |
| edition | configuration version | row | group |
| enrolment | member entry | settled | committed |
| errand | sub-query, or copy order | sieve | coarse sorter |
| ferry | migrant sender | sighting | last seen |
| findings | partial result | sounding | pre-vote |
| fold | compaction | standing | node status |
| follower | backup | succession | leadership transfer |
| forecast | cell selection | sunset | retention window |
| foresight | sampled partition | surroundings | coarse essential tree |
| gate | peer authorizer | switchboard | connection pool |
| gatherer | scatter-gather | team | epoch context |
| gauge | CPU probe | terrain | cost profile |
| giver | drained owner | territory | decomposition |
| guest | ghost | testimony | metadata record |
| hail | keepalive | tidy | collect garbage |
| hasty | fast | tip | branch node |
| haul | result set | tournament | out-of-core pass |
| hello | join request | witness | metadata log |
| hollow | stub | workshop | local domain |
