# The journal

One entry for each design decision: the problem, the options with their figures, the choice, and the wrong guesses. An
entry's figures are those of its day. [The documents](../docs/architecture.md) describe the system as it is now, and
[performance.md](../docs/performance.md) has its current figures.

Some entries cite *the design study* or *the prototype*. These are measurements and a throwaway program that were made
before this code was written, and are not in the repository.

Entries from the first release use some words that have since changed. [Plain names](plain-names.md) has the table.

## What stays on disk

- [One list of holds](holds.md): seven ways to keep a step became one, and a pool holds many runs.
- [Planning disk space](planning-disk-space.md): a reserve, a window that shrinks, and kept steps that thin out evenly.
- [Ranks on disk](ranks-on-disk.md): readers get only the room that the run will not need, and a pin is confirmed by its copies.
- [Slow disks](slow-disks.md): each server measures its own, the plan gives it less, and commits do not wait for its sync.
- [Choosing a run](choosing-a-run.md): names for people, IDs for programs, and what a command means without either.
- [Every step's digest](every-digest.md): 24 bytes a step on each server, beside a history that is thinned out.
- [Replaying a step](replaying-a-step.md): a hidden run that ends at the step's number, and takes turns with the others.
- [Restoring lost steps](restoring-lost-steps.md): the leader replays them unasked, many at a time, and stores them in their own run again.

## Gravity

- [The force method](force-method.md): a fast multipole method with 16 targets in the SIMD lanes.
- [When to accept a cell](force-accuracy.md): five changes that made the criterion hold for awkward input.
- [Physics versions](physics-versions.md): a margin of a tenth in a cold collapse at no cost, and old runs that keep their bits.
- [Faster with the same bits](faster-with-the-same-bits.md): 8% from branches, prefetches and loops, and why not more.
- [The top of the tree](top-of-the-tree.md): two relay rounds let cuts fall anywhere, and keep peers few.
- [Remote cells](remote-cells.md): pulls that describe their targets beat pushed supersets.

## Particles and steps

- [Choosing the grid](choosing-the-grid.md): the integer grids come from the input, and are no finer than is useful.
- [Coding the kicks](coding-the-kicks.md): each kick is stored as its difference from the last, in under three bytes.
- [A step without a root](a-step-without-a-root.md): one exchange between groups replaces three rounds through the leader.
- [Substeps](substeps.md): several leapfrog steps in one committed step, for fast servers with disks that wear.
- [Kicks and changes](kicks-and-changes.md): a follower repeats a step from six bytes a particle.
- [Finding strays](finding-strays.md): a small table finds the migrants, with no key for each particle.
- [Packing and loops](packing-and-loops.md): plain vectorised loops nearly halve the work around gravity.
- [Reproducible sums](reproducible-sums.md): energies have the same bits however the particles are split.
- [Built-in models](built-in-models.md): each server generates only the particles near its own slices.
- [Galaxies in equilibrium](equilibrium-galaxies.md): distribution functions that every server can solve in 0.2 s.
- [The orbit of an encounter](orbits-of-encounters.md): solved in the real mass profiles, with friction, and old runs keep theirs.
- [External potentials](external-potentials.md): a second kick, which is recomputed and never stored.
- [Sorting the input of `evolve`](evolve.md): it pays only once the particles outgrow the caches.

## Balancing

- [The balancer in four stages](four-stage-balancer.md): which of the old passes mattered, and why slices are lent.
- [Seats, swaps and cuts](balancing.md): the cheapest move that will do, and none for noise.
- [Large pools](balancing-large-pools.md): seats move whole, so cuts creep, or leap and are followed in strides.
- [Hot spots](hot-spots.md): a dear, moving region is predicted, and dealt out in pieces.
- [Foresight](foresight.md): in a collapse each plan waits for a sample of the next keys, and a guard protects memory.
- [Stragglers](stragglers.md): a step that one server holds up is given up, and its followers compute it.
- [Followers and relays](followers-and-relays.md): each server's peers stay few as the pool grows.

## Storage and files

- [Storing a step](storing-a-step.md): a base and a log of changes, against whole slices.
- [The log's layout](log-layout.md): one sync a step, and old steps go by deleting whole files.
- [The cost of a step](cost-of-a-step.md): where the CPU goes besides gravity, and why owners send new bases.
- [When to send records](when-to-send-records.md): a late server keeps them until it has to wait anyway.
- [Adopting finished steps](adopting-finished-steps.md): a new epoch commits what the last one had computed.
- [When a slow server gives up a step](reporting-a-straggler.md): it judges by its speed, and not by the length of the step.
- [What grew in a long run](what-grows.md): old steps go whoever leads, and slices that churn get more bases.
- [The receiver fetches its copies](fetching-copies.md): pushed copies collapsed on a slow link.
- [Checking a peer's slices](checking-copies.md): a member could replace stored steps, and a leader could add false slices to them.
- [When a server may be removed](removing-a-server.md): one rule in place of a remembered step number.
- [Copies of kept steps](copies-of-kept-steps.md): repair that went two steps at a time lost half of them.
- [Reading and exporting](reading-and-exporting.md): input is read twice, and an export proves that it is unedited.
- [Branching a run](branching-a-run.md): the holders of a kept step store it again, and no particle moves.

## The protocol

- [One recovery path](commit-protocol.md): every failure is met by a roll call, and the plan is never stored.
- [Starting a large pool](starting-a-large-pool.md): few servers stand at once, and late answers make them patient.
- [The fault harness](fault-harness.md): real power cuts and partitions on one machine, judged from outside.
- [Disposable etcd](disposable-etcd.md): councils are thrown away, never repaired.
- [What broke beyond 256 machines](broken-links.md): broken links, detours, and servers with too many peers.
- [Rows and doors](routes.md): light traffic takes warm links, so peers are bounded and no step meets a stranger.
- [Recovering a large pool](recovering-a-large-pool.md): roll calls and hellos keep to links that are warm.
- [A lab that fades away](fading-labs.md): a cut that arrives machine by machine takes the whole lab out at once.
- [One network layer](one-network-layer.md): one overlay, failure detector, channel, RPC and tree for steps and queries.
- [False alarms](false-alarms.md): why a slow server fell silent, and a simulator that shows where a large pool loses its time.
- [Who may work](who-may-work.md): servers and labs are judged by the delays that they cause, and return after a probation.
- [Explicit roles](explicit-roles.md): how `Member` was broken up, and what a server no longer takes on a peer's word.
- [Reaching full size](the-full-size-run.md): from 379 steps an hour on 600 machines to 3,216, and what each cause was.
- [Starting etcd](starting-etcd.md): one voter's head start saves seconds.

## Queries and clients

- [Steps stored for reading](stored-for-reading.md): a sorted base in blocks replaces the store's own copy, and what that costs in disk.
- [Making a served step cheap](cheap-served-steps.md): the owner indexes it from memory, the backup keeps its log, and `latest` has its room reserved.
- [The query engine](query-engine.md): on the event loop, with a register for `latest`, and holders that help each other.
- [Scheduling queries](scheduling-queries.md): idle time is free, admission happens once, and TCP's windows were stuck.
- [The priority of queries](priority-of-queries.md): niceness 15 gives much of what the idle class does, without starving them.
- The first release's queries: [what `latest` meant](what-latest-means.md), [finding and asking holders](finding-and-asking-holders.md)
  and [keeping them cheap](cheap-queries.md).
- [Cheap wide queries](cheap-wide-queries.md): one computation for the pool, a fixed sample against summaries, and counts in bit planes.
- [Queries for discs](queries-for-discs.md): frames, cuts, means and Fourier terms in the one reduction.
- [Bound mass and nuclei](bound-mass-and-nuclei.md): a second sample around the remnant, spheres that stand still, and units that agree with G.
- [The live page](live-page.md): the pool sends grey pictures, and the browser smooths and colours them.
- [The Python package](python-package.md): a thin client, with its care spent on failures.

## Servers and security

- [Links between servers](links-between-servers.md): one TLS connection for each pair, with our own lanes and beats.
- [An asynchronous HTTP server](http-server.md): one thread for all connections, and limits for each token.
- [Metering every request](metering-requests.md): one token could nearly stop the run, and now waits for its share on every route. It also has the cost of all the security changes.
- [Building beside SciPy](building-beside-scipy.md): either Boost will do, and the installer never removes a package.
- [The operator signs](signed-commands.md): every request, token and revocation, so that no secret reaches a server.
- [Checking the configuration](checking-the-configuration.md): every server holds the leader to the operator's signatures, in one pure function, and a revocation rebuilds the rest.
- [The store's floor](the-floor.md): what a server keeps whatever the leader says, and how a revocation makes it readable again.
- [Watching the forces](watching-the-forces.md): the operator checks stored kicks, and takes nothing on the word of one lab.
- [Harm that outlives a revocation](harm-that-outlives-a-revocation.md): forced exits, false bars, writes to etcd and forged origins, and what a simulated attacker found.
- [False snapshots and false histories](false-snapshots-and-histories.md): receipts that must add up to the commit, and why `revoke` names a misled server instead of healing it.
- [A third attack](a-third-attack.md): forged holds, maps and commits that outlived a revocation, and what random forgeries found.
- [Everything counts against `--disk`](everything-counts-against-disk.md): snapshots, etcd and large answers too.
- [Invitations](invitations.md): each is a lab's own certificate authority.
- [Founding a pool twice](founding-twice.md): asking the seeds first, and a number that keeps two foundings apart.
- [The cost of TLS and audits](cost-of-tls-and-audits.md): what encryption and recomputed samples take of a step.
- [Memory and priorities](memory-and-priorities.md): a server keeps its memory, and computes at a low priority.
- [Local runs](local-runs.md): `run` founds and resumes its pool on the disks, before any server starts.
- [When a server may refuse for good](final-refusals.md): a read barrier before every 404 and 410, and the HTTP handlers in the simulator.
- [Deleting and replacing runs](deleting-and-replacing-runs.md): a branch keeps its past, a replacement waits for a computed step, and revocations outlast an upgrade.

## Testing

- [The baseline](baseline.md): the commit that later work is timed against, and its figures.
- [The working day's benchmark](working-day-benchmark.md): one plan from a seed, played on one machine or on many.
- [The working day on 80 machines](the-working-day-on-80-machines.md): the slowest server sets the pace, and served steps fill the disks.
- [The simulator](simulator.md): the real protocol in virtual time from a seed, and the bugs that it found.
- [The simulator's campaigns](simulator-campaigns.md): the commit and the seeds of each, and why seeds failed.
- [Tests that were changed](changed-tests.md): each change that made a test accept more, and an independent review's verdict on it.
- [Repeating the audit](repeating-the-audit.md): an independent review tried every known loss of data and wrong number again, and each test against the old program.
- [Checking the promises again](checking-the-promises-again.md): every campaign of a second independent check, and what each one broke.
