# Open bugs

The [known issues](../../../README.md#known-issues) say what each means for a user. When one is fixed, move its entry to `../closed/`, and list it in [the index of closed bugs](../README.md).

- [Researchers among many kept steps slow a large run severalfold](many-kept-steps-slow-the-run.md)
- [A run on full disks can wait for room for ever (open in part)](run-can-wait-for-room-for-ever.md)
- [With thousands of kept steps, a departure waits for the whole inventory (open)](departures-wait-for-the-inventory.md)
- [Three promises have exceptions that they do not state (open)](three-promises-have-exceptions.md)
- [Some faulty inputs equal valid ones, and are accepted (open)](inputs-with-two-meanings.md)
- [Several small companions share the least of their softenings (open)](small-companions-share-a-softening.md)
- [A satellite can heat itself with too long a step, and no figure shows it (open)](satellite-heats-itself-unseen.md)
- [A flipped bit in a force is committed (open)](flipped-force-is-committed.md)
- [On full disks, `--replace` deletes an older replaced run before the new one has a step (open)](replacement-on-full-disks-deletes-early.md)
- [A small disk that is full already is not emptied (open)](full-small-disk-is-not-emptied.md)
- [A deleted run's snapshot cannot be written again (open)](deleted-runs-snapshot-is-not-written-again.md)
- [A heavy satellite can take a patch of a disc in a rigid halo (open)](satellite-takes-a-patch.md)
- [The status calls a repair finished while new disks lack the old digests (open)](status-omits-missing-digests.md)
- [Readers on old steps fill the fast servers' disks, which then rest (open)](readers-fill-the-fast-disks.md)
- [The digest is not cryptographic (open)](digest-is-not-cryptographic.md)
- [False steps, rewritten energies and ended pins outlasted a revocation](false-steps-outlast-a-revocation.md)
- [One far commit made a run's kept steps unreadable](far-commit-hides-kept-steps.md)
- [Floods left the run under four fifths of its pace](floods-slow-the-run.md)
- [The forces of a large run with substeps cannot be checked](forces-unchecked-with-substeps.md)
- [Full uplinks looked like silence (open in part)](full-uplinks-look-like-silence.md)
- [Some faults stop the run for longer than the promised gap](gaps-pass-their-bound.md)
- [A plain invitation of release 0.6 or older stays valid for almost any host](old-invitations-pose-as-hosts.md)
- [A signed read, upload or `trust-disks` counts once on each server](signature-counts-on-each-server.md)
- [Without the package's reader, yt takes a snapshot for a periodic box](plain-yt-wraps-round.md)
- [A snapshot in a server's folder has only the mark of its day, and `numpy.load` shows no mark](marks-that-are-not-seen.md)
- [A server whose clock has not counted a pause answers from an old view](pause-that-a-clock-hides.md)
- [Rows that release 0.6 wrote can be swapped unnoticed](rows-of-0-6-name-no-series.md)
- [Series with long lists of IDs are refused within a token's limits](series-with-long-lists.md)
- [A snapshot that is copied straight from a server's folder has the mark of its day (open)](copied-file-keeps-its-mark.md)
- [Two virtual machines on one host count as two, and a checkpoint can lack its third copy (open)](machines-that-share-a-host.md)
- [A late release that names no pin ends a newer one](late-release-without-a-number.md)
- [Dozens of lost steps take over two minutes to come back in a busy pool (open)](many-lost-steps-come-back-slowly.md)
- [A member can speak as any other member (open)](member-speaks-as-another.md)
- [More harm outlasts a revocation (open)](more-harm-outlasts-a-revocation.md)
- [A pool of three machines takes no file while one is down](no-file-with-a-server-down.md)
- [Some requests never got an owed step](owed-step-never-comes-back.md)
- [On small disks, a step that was just shown can answer 503 for longer than its 30 s (open)](owed-steps-come-late.md)
- [One token or member could fill the servers' memory of pins](pin-memory-fills-up.md)
- [On nearly full disks, a reader can make the run wait for room (open)](readers-make-the-run-wait.md)
- [A replay stops the live run if both do not fit in memory (open)](replay-stops-a-large-run.md)
- [A revocation does not undo all that a hostile leader has planted (open)](revocation-leaves-work-to-do.md)
- [A revoked seed went on taking commands and tokens](revoked-seed-swallows-commands.md)
- [`run --json` once fell silent while its pool went on (cause not proven)](run-fell-silent-once.md)
- [A disk that needs over twenty minutes to read its files is checked less often than promised (open)](scrub-is-late-on-slow-disks.md)
- [A server can still run out of memory (open)](server-can-run-out-of-memory.md)
- [Smaller holes in trust (open)](smaller-holes-in-trust.md)
- [A run kept at most 1,000 steps, whatever the disks held](thousand-kept-steps.md)
- [A submitter's small runs take up to 3.7 times its `--cores`](small-runs-pass-their-cores.md)
- [The first `submit` can replace a server's certificate, so that an open page finds no server](first-submit-changes-the-certificate.md)
- [`submit` refuses runs that release 0.5 computed on the same disks](submit-refuses-runs-that-fitted.md)
- [Thousands of waiting runs overload the leader (open)](thousands-of-runs-overload-the-leader.md)
- [A server has too many peers when hundreds enrol under a small run (open)](too-many-peers-in-a-mass-enrolment.md)
- [A stretched lattice of tiny clumps misses the median of `--accuracy` (open)](stretched-lattice-misses-the-median.md)
- [A group that has merged or dissolved can come back (open)](groups-come-back.md)
- [A satellite without a label is missed unless it is a peak of density (open)](satellites-without-a-peak.md)
- [Systems that overlap and have no labels are divided roughly (open)](overlapping-systems-without-labels.md)
- [A barely bound system has no exact mass (open)](remnants-have-no-exact-mass.md)
- [The angle of a followed bar jitters (open)](followed-bars-jitter.md)
- [A resting barred galaxy gets the velocity of its sloshing nucleus (open)](sloshing-nucleus-gives-the-velocity.md)
