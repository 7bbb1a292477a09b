# False snapshots and false histories

An independent review attacked a pool of five honest servers, revoked the hostile lab, and found two kinds of harm that stayed, both with no alert.

## Snapshots with no particles

For ten seconds a member ordered each snapshot that was due to be written with no slices. The files had 6.8 kB, where true ones had 31 kB or more.
They counted as finished, were listed, and were never written again.

| Option | Why not, or why |
|---|---|
| Take the task only from the leader | Any member can become the leader. |
| Refuse tasks that are plainly false | Done, but not enough. A leader can give each writer a sound task of a different division, or skip some writers. |
| Put the file's own digest in its HDF5 header | It would be atomic. But every listing would open every file, under HDF5's one lock for the process. |
| **A receipt beside each file, and a sum at each listing** | Chosen. It depends only on what honest writers wrote, whoever asked them to. |
| Write a finished snapshot again if it does not add up | A writer cannot tell by itself that the other files are bad, so a hostile leader could use this to replace true snapshots. |
| The leader looks for missing snapshots all the time | Users move finished snapshots away, and an honest pool would then have an alert for good. |

The task now carries the slices of all files, so each writer can check the whole division, and its checksum tells which files belong together.
That also mends a fault of honest pools: an interrupted snapshot could leave files of another division, and the listing mixed them with the new ones.
The leader checks the sum before it goes on, and `revoke` raises the alert for snapshots that a hostile leader declared finished.

## A false history on an empty disk

A server with an empty disk takes its history from the first leader that reaches it. A hostile one gave it false digests of old steps. It kept them after the
revocation, showed them in `/v1/history`, and answered 503 for a kept step.

| Option | Why not, or why |
|---|---|
| The server asks other labs, and replaces its history if they contradict it | This is the better cure, and is not built. It needs a way to replace commits below the floor's checkpoint, which is what the floor forbids. Answers between servers are merged by forwarders and are not signed, so one hostile member could pose as a majority and make honest servers forget a true history. It needs signed answers first. |
| A running hash of the history in each server's status | Servers thin their commits at different moments, so the hash would have to be part of each commit, which changes the stored format. |
| **`revoke` compares the histories, and names the server and the cure** | Chosen. The operator's machine asks each server directly, and only reads, so a mistake cannot harm a true history. |

`revoke` has since learned to [apply the cure itself](../bugs/open/false-steps-outlast-a-revocation.md).

Our first draft counted a missing commit as a vote like any other. Servers that had thinned a commit out could then have outvoted one that still had it, so now only
a commit can win. Neither change was timed. [The manual](../../docs/operating/attacks.md#what-revoke-checks-afterwards) lists the limits.
