# An absent server delays nothing

Among 600 servers one is always away. A trial as a lab's administrator found four places that assumed otherwise.

## Uploads

`submit` of a file waited 60 s for each dark server in turn. Three took it from 3.5 s to 184 s, and with 16 it failed after 25 minutes.

It now takes the leader's word for who is down, and probes the others together for 2 s, since a firewall may hide a working server from the operator. Neither verdict excludes a server. It only goes to the end of the queue, so a slow probe cannot make an upload fail.
Sixteen slices are under way at once, but one for each server, which holds a slice in memory several times over. A pool of three machines still takes no file while one is away, since a file is promised three copies.

A dark seed also cost every command 2 s, or 15 s if its kernel still took connections. The first request of a command now goes to the next seed too after 0.3 s, and the first answer counts.
A separate probe would have cost every command a handshake. Remembering the last good seed would have made reading commands write to the pool's folder.

With nine servers on four cores and a million particles, `submit` took 1.16, 1.19 and 1.26 s. With one of three labs frozen, the first seed among it, it took 1.33, 1.22 and 1.46 s. That was an unoptimised build on loopback, so it does not show what the parallel sending gains on a long link.

## Snapshots

Each file had one copy until its server [left in an orderly way](handing-snapshots-over.md), so one crash hid every snapshot. Now each writer has an heir in another lab at all times.
The leader has all files of a snapshot copied at once, before it counts as finished. Its regular look for lost files also replaces missing copies, and gives older snapshots theirs.

- A silent server's copies are replaced only after an hour, so a restart copies no snapshot.
- A silent heir excuses the missing files of its givers. That rule was transitive. With an heir for everyone, one silent server would have excused a whole ring, so it now passes only through heirs that are no longer members.
- The copies take from the same quarter of `--disk`, so a pool has room for half as many snapshots. Writing a snapshot again on demand would need no room, but would replay every step that is not kept.

`/v1/snapshots` waited 5 s for a dark server. It now asks the working servers first, and the others only if a snapshot is lacking. In the trial above it took 10 to 12 ms with the lab frozen.

## Exports

An export through a URL failed with its server, and one through the pool's folder began again. A byte offset cannot resume it, since the order of the pieces depends on which holder answers first.
So the server now sends whole slices in sections of about 500,000 particles, each followed by a bookmark, which is a hash of the version and of the slices so far. The client writes a section only once its bookmark has come, and gives the last one to the next server.
If the step has been sliced anew meanwhile, the bookmark is refused and the export begins again. The commit's digest still checks the whole.

The tests are in `tests/cluster/test_absent_servers.py`.
