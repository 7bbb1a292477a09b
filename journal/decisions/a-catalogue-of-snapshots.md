# One catalogue of snapshots, and one rule for their fate

## The problem

Independent testers found a way to lose scheduled snapshots in every release. Each time, one more state of a run had slipped between two rules.
By 0.8, six pieces of code each decided by themselves whether a snapshot was lost: the leader's look, the census, the check before a deletion, the handover, the writers and the list for clients.
They shared seven notes in the cluster configuration. The census only counted the snapshots of deleted runs, so it could not say which one was missing, and it forgot a loss as soon as it had seen it.
The status knew nothing of any of this, and [called a repair finished](../bugs/closed/status-hid-files-with-one-copy.md) while 107 of 123 files had one copy.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Mend each rule for replaced runs | That is what every earlier fix did. It leaves the next state to be found by a tester |
| Record the holders of every file | Exact, but 600 servers with 1,000 snapshots have 1.2 million copies. The configuration is sent whole to every server, and may have 4 MB |
| Copy receipts like files, as a record of what was taken away | It mends only that one fault, and a receipt can be lost with a disk like any file |
| **Record each snapshot's fate, and list the folders for the rest** | Chosen. Evenly spaced steps with one fate share a line, so 100,000 snapshots of which every other has been taken away take under 100 bytes |

The first three were judged on paper, and not built.

## The choice

`judge_snapshots` takes a listing, the catalogue and a run in any state, and gives each snapshot one fate: whole, taken away, doubtful, away, to be written, lost or vanished.
It also says which files lack a copy, whether the snapshot can be written again, and whether a silent server may have one of its files. A run's state matters to it in one place only: whether the pool still writes that step's snapshot.

The leader commits the fates as one note. The status, the metrics, the alerts and `pending` are read from that note. Repair, the writers, `delete`, `--replace`, `remove` and `leave` call the function on a fresh listing.
The census, the notes of lost, mended, owed and taken snapshots, that of unsettled servers, and four rules of doubt in the handover are deleted.

- **A snapshot enters the catalogue before it is confirmed,** so no deletion can come between the two.
- **A guess is allowed only where it costs a replay.** For a snapshot that can be written again, the receipts and the heirs narrow down what a silent server may have. For any other, a silent server may have any file.
- **A loss stands until the snapshot is whole.** So a writer that dies with its new file does not turn a loss into an absence.
- **A count names the servers among which it was taken,** by a checksum of the members, their presence and the epochs that took them in. Each server compares that with its own view. So no server can show another's return beside an older count, however busy the leader is. Series are counted in the same way.

## What it costs

- A snapshot still takes two changes of the configuration. In a pool with snapshots or series, a server's coming or going now takes one more for each of the two, and a look at all folders.
- A deleted run's snapshots keep a line of about 40 bytes until they are taken away.
- Whoever removes a deleted run's folder with its receipts now gets an alert, since that looks like a loss. `pardon --all` ends it.
- Snapshots whose second copies are on an absent server count as short of copies, although the pool waits an hour before it copies them.
- From an upgrade until all members have answered once, the catalogue may lack snapshots of deleted runs. A removal goes by the old census for that long.

## Wrong guesses

- The first draft forgot a snapshot that was due to be written again when its run went, since only `delete --force` should bring that about. But a look can overtake a plain deletion, and that loss would have been silent. It is now reported in both cases.
- The first count of series took each keeper's list as it was. Those lists are up to 3 s old, so every new series would have counted as short for a moment, at two changes of the configuration each.
