# A newcomer's trial of the manual

A model that had never seen the project used a build of release 0.6 with only the README and the manual.

## Following the guides

It gave the README's commands apart from `make` and the one for a file of one's own, both tutorials at their full size, and the operators' commands on five servers of one machine.
Those included a guest, a total outage, a removal, revocations and a recheck. It did not try the packages, an upgrade or HTTPS.

No result was wrong. The pool and `evolve` gave one digest, and the satellite ended 4.9 kpc from the point's orbit, where the tutorial says about 5. The messages after the outage said exactly what to do.

| What stopped or misled it | What changed |
|---|---|
| Debian 12 refuses `pip install ./python`. The other recipe never activated its environment, so the tutorial's script found no package | Both recipes activate one, and bring Matplotlib |
| A seed that was given as `a=HOST:PORT` named itself after its host. `doctor` passed it, and the logs said "cannot reach 127.0.0.1:27400: 127.0.0.1 answers there" | `doctor` and a first start refuse, and name the `--name` to add. Taking that name unasked would have renamed existing servers |
| `found` accepted two seeds on one host, which then had one name | It refuses them |
| With three servers listed, the run waited because "only one" machine was there | The guide says how to rehearse on one machine, and troubleshooting has that message |
| The guide promised HTTPS, but a loopback address serves HTTP | The guide says so |
| A restarted `run` had new ports, so a waiting script gave up | It takes its old ports if they are free. A copy of the folder does not, or the original's clients would read from it |
| "Commands use `DRIFTWELL_POOL`" was false for `query`, and `status --pool` was refused | Every command that reads takes both |
| The README said to kill a server, but not how to find one | It names `servers.json` |
| A run that went on from an export counted its steps from 0 | The guide says so |
| A lab could not remove its running server, and `watch-forces` checks nothing with one lab | The guides give both conditions |
| The control run's bar reached 0.14, where the tutorial gave 0.1 for fewer particles | The figure is now that of the tutorial's own run |

These remain: `pool.pem` is no secret, but only its owner can read it. `leave`, `remove`, `trust-disks` and `revoke token` print nothing when they succeed. A stopped `run` is resumed on the same URL, but that is only its first server's.

## Explaining the design

It wrote this account from the manual, and then read the code that the architecture page points to.

- **A step.** The leader sends a plan one step ahead. Workers drift, exchange migrants, build their trees, exchange summaries and cells, walk, kick and drift. Each sends its changes to its backups, and both report them stored.
  The leader checks the count and the identity sum, and the step is shown once a majority has its commit. Commits trail by at most four steps.
- **A recovery.** Any fault ends the epoch. A leader gets promises and inventories from a majority, picks the newest whole version, adopts finished steps, and has missing copies made. If a slice is missing, it waits up to 20 s and then recomputes.
- **A replay.** A side run goes forward or backward from the nearest stored step. Its digest is compared with the recorded one, and the step is pinned.

Nothing in the code contradicted that. These points confused it:

| Confusion | What changed |
|---|---|
| The architecture page listed a replicated log both as a folder's content and as a thing that the design does without | It says that the log has no particles |
| No page said that a replay is a hidden run with its own step numbers, or where its code is. So the account could not say how one survives a failure | [A section](../../docs/internals/storage.md#replays) does |
| In `RecoveryPoint` and `StepCoordinator`, "replay" means recomputing within a recovery | That section warns of it |
| The choice of the step to recover from was not on the trail for following a failure | `recovery_point.h` is |
| `quorum.h` says "witness" where the manual says "caught up" | The manual gives both |
