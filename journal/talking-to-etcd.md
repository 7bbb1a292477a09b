# Talking to etcd

etcd has only Unix sockets, and its server carries its connections. Its disk and memory stay bounded, and it can start on a full disk.

All figures are from `bench/etcd_bench.cpp`, with Debian's etcd 3.4.23 and TLS. All members shared four cores of a busy
32-core AMD EPYC virtual machine. `bench/records/etcd.txt` has most of the output. [Starting etcd](starting-etcd.md) has the times
of founding and joining.

## Who may reach a member

Once etcd decides who leads and what each change is, whoever can write to it controls the pool. etcd's peer port
accepted any certificate of the pool, and an independent review wrote to it with only an invitation.

The options were weighed on paper, and only the last was built.

| Option | Against |
|---|---|
| etcd's `--peer-cert-allowed-cn` | It takes one name, which is fixed at the start. Any lab can put any name in a certificate |
| A certificate authority for each generation | Keys must be made and handed out, and a removed voter keeps its own |
| The server accepts TLS and passes the bytes on, and etcd dials by itself | etcd also takes messages from connections that it has dialled. A new member still waits for each silent one |
| Carry Raft's messages in the overlay's packets | We would have to speak etcd's internal HTTP, and its heartbeats would wait for the event loop |
| **A tunnel in both directions** | One more thread, and one more hop at each end |

A member's peer URL is `unix://ADDRESS`, where the address is its server's. etcd takes that for a socket in its working
folder, so the server makes one such socket for each server that it admits. etcd needs no certificate, revocation list or
name server any more, and the code that wrote a revocation list for it is deleted.

The caller names the generation in its first bytes. Without that, a late invitation could lead a server into a later
cluster at the same addresses, since a joining etcd adopts whatever cluster answers.

The hop costs little. With a round trip of 20 ms, a swap took 26 ms on etcd's leader and 51 ms on a follower, measured in
steps of 5 ms. An earlier trial without TLS or tunnels took 24 and 48 ms.

## Disk and memory

Three voters took swaps of 2 kB, with one of 8 MB now and then. The table has the largest value on any voter.

| Load | Swaps | Folder | Resident memory | Outcome |
|---|---|---|---|---|
| 10 a second, 8 MB each minute | 15,000 | 223 MB | 324 MB, level after 5,000 swaps | 12 calls failed |
| 2,000 a second, 8 MB every 10,000th | 2,000,000 | 481 MB in the first 600,000, and 490 MB in all | 346 MB, and 352 MB in all | 46 calls failed |
| 10 a second, 8 MB each second | 887 or a few more | 599 MB | 960 MB | etcd reached its memory limit after 90 s and died |
| 8 MB five times a second, up to 16 at once | 41 | 967 MB | 1,180 MB | Writes stopped, probably at the database's quota |

Two million swaps are 2.3 days at ten a second, so weeks were not run. The fast run has the larger folder because etcd
deletes old log files only every 30 s. The calls failed in bursts, while tests or builds ran on the same cores and all members
shared one busy disk. We did not find out which of the two held them up.

**etcd keeps its last 5,000 writes in memory, and version 3.4 has no flag for that.** So memory follows the bytes written in
that span. The process is given a limit of 1 GiB of heap. At that limit it dies, and the pool replaces it or starts a new
generation, as after any other death. The leader must keep ordinary entries small.

## A full disk

Every change of the pool needs etcd, even deleting a run. `--disk` was never in the way: etcd writes its files itself,
and the store's share shrinks by as much. But etcd sets 128 MB aside when it starts, and dies if the file system lacks that.

| Option | Against |
|---|---|
| A spare file of 200 MB on every server | Only five are voters. A program that takes all free space wins the race for it |
| Always keep etcd's folder in memory | 130 MB or more of every voter's memory, and a container's `/dev/shm` has only 64 MB by default |
| **Use `/dev/shm` if the disk has less than 200 MB free** | A server that is killed leaves the folder there, until any server of that user starts |

A member whose disk fills under it still dies. In a trial that took less than a second, because its database had to grow. Its
successor starts in memory. A system test fills all three disks of a pool, kills every etcd, and deletes a run.

## The stand-in

The simulator's etcd is a map and a list of members for each generation, with no Raft. `tests/contract` runs the same tests on
it and on real etcd. They check results and not times. The stand-in does not model the limits on disk and memory.
