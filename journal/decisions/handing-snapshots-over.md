# A server hands its snapshots over before it goes

## The problem

Each worker has one file of each scheduled snapshot. The orderly removal of one of five servers left 0 of 13 snapshots whole. In a run whose steps had expired, the pool needed 131 s to write them again, and the run itself had taken 121 s.

The leader also rested twenty times as long as its last look for lost files had taken. A silent member made that 5 s for each run. So with four runs, nothing had happened 120 s after a removal.

## The decision

A file never changes, and its receipt has its checksum. So the leader has one server that stays, the *heir*, fetch the departing server's files byte for byte. It prefers an heir in another lab.
The departure ends only when a new listing shows a sound copy of each file on a server that stays. From the order on, the departing server is given no new file to write.

`leave` hands over too, since nobody knows when the server will be back. The copies stay when it returns, so its next `leave` copies only the newer files.

The leader looks for lost files as soon as a member has gone. It waits 1 s for a server to which it has no link, and rests for at most 60 s.

## Why the heirs are listed

A receipt names the writers of the next few files. A file counts as lost unless its writer is silent, so every short absence of an heir would have had all snapshots computed again.
Excusing a file whenever any server is silent would never mend one among 600 servers. So a note of the configuration lists the heirs, and a silent heir excuses the files of its givers.

## What was considered, and not built

- **Refusing the removal without `--force`.** That only warns of the cost.
- **Writing the snapshots again before the server goes.** It needs the same replays.
- **A few archive servers that write all snapshots.** All particles would cross the network to them, and they too must be able to leave.

## What is left

Every file now has [a second copy from the start](absent-servers.md), so a departure seldom has anything left to copy.

An heir checks the bytes against the giver's receipt, and does not open the file, since HDF5 is not safe on a stranger's bytes. So a false file with a matching receipt outlasts its writer's departure.

The simulator writes no snapshots. The test is `test_servers_hand_their_files_over_before_they_go`.
