# Every run of the full tests while the bugs of 951aeee were fixed

No commit was run again in the hope of a pass. The machine was crowded in all of these runs.

| Commit | Result | What was done |
|---|---|---|
| e7b64fe | Ended at 81% of the system tests, with four failures | Two situations of the simulator and one test of lost steps were [staged wrongly](changed-tests.md). The hostile seed 87 had found [a bug](bug-promise-at-the-ceiling.md) |
| 95d4adc | Cut short by a restart of the machine, with one failure | `trust-disks` was [refused too early](bug-trust-disks-refused-too-early.md) |
| 48cfc64 | Three failures | Seed 1289 and [a removal's inventories](bug-epochs-void-inventories.md) were bugs. One test had [an input that is now refused](changed-tests.md#leaving-the-grid-in-a-pool) |
| 5f39189 | Ended after the check of formatting failed | One line was formatted |
| b94678e | Passed | |
| dbb3e96 | Ended after the unit tests, of which five failed | Four seeds and the drill had found two bugs, which were fixed. One new unit test was wrong |

## The reviewers' scripts that no longer stage their case

- Two attacks are now refused at their first move: a commit far ahead, and a request to etcd without a voter's key.
- Three scripts empty or restart a majority, after which the pool now waits for `trust-disks`. [Copies that give that command](changed-tests.md) show no bug.
