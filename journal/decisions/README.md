# Decisions

Every design decision, by subject. [The fifteen that shape today's code](../README.md) are a better place to begin.

## What stays on disk

- [One list of holds](holds.md): seven ways to keep a step became one, and a pool holds many runs.
- [Planning disk space](planning-disk-space.md) (its forecast is replaced by slots and leases): a reserve, a window that shrinks, and kept steps that thin out evenly.
- [Slots and leases in place of a forecast](slots-and-leases.md): fixed room for promises, and the measured rest for visitors.
- [Computing what is wanted](computing-what-is-wanted.md): a run's own holds follow from its settings.
- [Ranks on disk](ranks-on-disk.md) (partly replaced by slots and leases): readers get only the room that the run will not need, and a pin is confirmed by its copies.
- [Slow disks](slow-disks.md): each server measures its own, the plan gives it less, and commits do not wait for its sync.

## Gravity

- [The force method](force-method.md): a fast multipole method with 16 targets in the SIMD lanes.
- [When to accept a cell](force-accuracy.md): five changes that made the criterion hold for awkward input.
- [Physics versions](physics-versions.md): a margin of a tenth in a cold collapse at no cost, and old runs that keep their bits.
- [Guards only where they are needed](guards-only-where-needed.md): why the step had slowed, what physics version 10 wins back, and three pair kernels that lost.
- [Shortcuts for large runs](shortcuts-for-large-runs.md): rough pair kernels and wider tolerances, and why octupoles and the gap rule lost.
- [Trying the default step](trying-the-default-step.md): trial orbits in external potentials, and what an error of the energy is a share of.
- [Substeps for the near pull of black holes](hole-substeps.md): a step over three times as long at the same error, and why the holes recoil in every substep.
- [Pipelines and lean multipoles](pipelines.md): a tenth off the step at the same accuracy, nine things that lost, and the roofline that is left.
- [A leaner force pass](a-leaner-force-pass.md): pair kernels from dot products, tolerances by shape, the roofline, and why a run does not measure its own error.
- [Bounded force errors](bounded-force-errors.md): a bound replaces the fitted angles and weights, errors that many particles share get less room, and what that costs.
- [The CPU of a large pool](the-cpu-of-a-large-pool.md): why that gain did not show with 160 million particles, three faults of the tree's phase, and a looser walk that lost.
- [Stalls and turns](stalls-and-turns.md): where a small pool's step goes, a few per cent off the pass, and turns that end when mail comes.
- [Weak fields in large runs](weak-fields-in-large-runs.md): why one server took 2 s a step with 1.2 billion particles, and no longer needs to.
- [Faster with the same bits](faster-with-the-same-bits.md): 8% from branches, prefetches and loops, and why not more.
- [Cosmological boxes](cosmological-boxes.md): a far field that subtracts the background, a sample that checks every step, and steps that are planned and then recorded.
- [Fewer bytes in a step](fewer-bytes-in-a-step.md): where a pooled server's CPU and bytes go outside the walk, coarser kicks, a lossless code for cells, and what is left.
- [The top of the tree](top-of-the-tree.md): two relay rounds let cuts fall anywhere, and keep peers few.
- [Remote cells](remote-cells.md): pulls that describe their targets beat pushed supersets.

## Particles and steps

- [Choosing the grid](choosing-the-grid.md): the integer grids come from the input, and are no finer than is useful.
- [Galaxies among others](galaxies-among-others.md): equilibrium in external potentials, and a softening of its own for a small companion.
- [Coding the kicks](coding-the-kicks.md): each kick is stored as its difference from the last, in under three bytes.
- [A step without a root](a-step-without-a-root.md): one exchange between groups replaces three rounds through the leader.
- [Substeps](substeps.md): several leapfrog steps in one committed step, for fast servers with disks that wear.
- [Kicks and changes](kicks-and-changes.md): a follower repeats a step from six bytes a particle.
- [Finding strays](finding-strays.md): a small table finds the migrants, with no key for each particle.
- [Packing and loops](packing-and-loops.md): plain vectorised loops nearly halve the work around gravity.
- [Reproducible sums](reproducible-sums.md): energies have the same bits however the particles are split.
- [Built-in models](built-in-models.md): each server generates only the particles near its own slices.
- [Coarse time steps](coarse-time-steps.md): a default step that is too coarse pauses the run, and any other is marked for good.
- [Galaxies in equilibrium](equilibrium-galaxies.md): distribution functions that every server can solve in 0.2 s.
- [Real systems](real-systems.md): virial masses, spin, anisotropy and galaxies from files, with the old models' bits unchanged.
- [The orbit of an encounter](orbits-of-encounters.md): solved in the real mass profiles, with friction, and old runs keep theirs.
- [External potentials](external-potentials.md): a second kick, which is recomputed and never stored.
- [Sorting the input of `evolve`](evolve.md): it pays only once the particles outgrow the caches.

## Balancing

- [The balancer in four stages](four-stage-balancer.md): which of the old passes mattered, and why slices are lent.
- [Noisy machines](balancing-noisy-machines.md): quick loans, which lost until backups kept their slices in memory.
- [Seats, swaps and cuts](balancing.md) (replaced by the four stages): the cheapest move that will do, and none for noise.
- [Large pools](balancing-large-pools.md): seats move whole, so cuts creep, or leap and are followed in strides.
- [Hot spots](hot-spots.md): a dear, moving region is predicted, and dealt out in pieces.
- [Foresight](foresight.md): in a collapse each plan waits for a sample of the next keys, and a guard protects memory.
- [The loans of a guest that leaves](loans-of-guests.md): no place is kept for a server that will not return.
- [Stragglers](stragglers.md): a step that one server holds up is given up, and its followers compute it.
- [Followers and relays](followers-and-relays.md): each server's peers stay few as the pool grows.

## Storage and files

- [Open space in yt](open-space-in-yt.md): why no file can give yt its domain, and a reader that does.
- [Storing a step](storing-a-step.md): a base and a log of changes, against whole slices.
- [The log's layout](log-layout.md): one sync a step, and old steps go by deleting whole files.
- [The cost of a step](cost-of-a-step.md): where the CPU goes besides gravity, and why owners send new bases.
- [When to send records](when-to-send-records.md): a late server keeps them until it has to wait anyway.
- [Hot slices and warm epochs](hot-slices.md): backups keep their slices in memory, and an epoch keeps the forecast.
- [Building before the migrants](building-before-the-migrants.md): trees are built, and cells exchanged, while the slowest server is awaited.
- [Hedged walks](hedged-walks.md): backups walked the slices of a late owner, which gained nothing and was deleted.
- [The busiest server's bytes](the-busiest-server.md): it owns the most particles, so a large pool has a ceiling on those.
- [Downloads give way to a late step](downloads-and-late-steps.md)
- [Tokens that came back](tokens-that-came-back.md): why issuing many tokens stalled the leader of a large pool.
- [The last server](the-last-server.md): queries give way on a late server, replies of cells begin with an outline, and why a better balancer gains little.
- [Adopting finished steps](adopting-finished-steps.md): a new epoch commits what the last one had computed.
- [When a slow server gives up a step](reporting-a-straggler.md): it judges by its speed, and not by the length of the step.
- [What grew in a long run](what-grows.md): old steps go whoever leads, and slices that churn get more bases.
- [The receiver fetches its copies](fetching-copies.md): pushed copies collapsed on a slow link.
- [Checking a peer's slices](checking-copies.md): a member could replace stored steps, and a leader could add false slices to them.
- [When a server may be removed](removing-a-server.md): one rule in place of a remembered step number.
- [A departure is part of the member's entry](committed-departures.md): the order is committed, and each leader makes its own findings.
- [An absent server delays nothing](absent-servers.md): uploads avoid it, snapshots have a copy in another lab, and an export goes on elsewhere.
- [Guests](guests.md): lent servers have no vote, are never the only holders, and leave nothing behind.
- [A restart copies no old steps](restarts-copy-nothing.md): repair lets the first 20 s of a shortage pass.
- [A server hands its snapshots over before it goes](handing-snapshots-over.md): files are copied to an heir, and no step is computed again.
- [One catalogue of snapshots](a-catalogue-of-snapshots.md): one rule says what has become of each, for runs in any state, and the status counts them.
- [Copies of kept steps](copies-of-kept-steps.md): repair that went two steps at a time lost half of them.
- [Reading and exporting](reading-and-exporting.md): input is read twice, and an export proves that it is unedited.

## The protocol

- [One recovery path](commit-protocol.md): every failure is met by a roll call, and the plan is never stored.
- [Starting a large pool](starting-a-large-pool.md): few servers stand at once, and late answers make them patient.
- [Deleting etcd](deleting-etcd.md): it decided nothing, and no existing engine fits.
- [Six layers in `src/cluster`](layers-of-the-cluster.md): the build enforces their order, and the leader only joins its parts.
- [Disposable etcd](disposable-etcd.md) (replaced): councils were thrown away, never repaired.
- [One account of a server's memory](one-memory-account.md): caches yield to particles, and what nobody counts is measured.
- [Explicit roles](explicit-roles.md): how `Member` was broken up, and what a server no longer takes on a peer's word.
- [Starting etcd](starting-etcd.md) (replaced): one voter's head start saved seconds.
- [The unfinished redesign](the-unfinished-redesign.md): what was taken from it, and what was left.
- [Wire version 14](wire-version-14.md): why a pool stands still during its upgrade to 0.8, and which second paths went.
- [Takes and leases are built, and held back](takes-and-leases-held-back.md): where they are, which tests they pass, and why takes gain so little.

## Runs and replays

- [Runs side by side](runs-side-by-side.md): replays and shared runs advance within the epoch, and nothing takes turns.
- [Researchers' own runs](submitters.md): keys, limits, fair shares and suites.
- [Thousands of runs](thousands-of-runs.md): appends carry only the blocks of runs that change.
- [Choosing a run](choosing-a-run.md): names for people, IDs for programs, and what a command means without either.
- [Branching a run](branching-a-run.md): the holders of a kept step store it again, and no particle moves.
- [Features that were left out of release 0.9](features-left-out-of-0-9.md): the commit that takes out boxes and edited branches.
- [Edited branches](edited-branches.md): the holders add and remove particles, and the pool sees an upload. Why tracers still change the others' bits.
- [Replaying a step](replaying-a-step.md) (its turns are replaced by runs side by side): a hidden run that ends at the step's number, and takes turns with the others.
- [Restoring lost steps](restoring-lost-steps.md): the leader replays them unasked, many at a time, and stores them in their own run again.
- [Every step's digest](every-digest.md): 24 bytes a step on each server, beside a history that is thinned out.
- [Rechecks](rechecks.md): how the pool settles the steps in doubt, and why two recomputations must agree.
- [Deleting and replacing runs](deleting-and-replacing-runs.md): a branch keeps its past, a replacement waits for a computed step, and revocations outlast an upgrade.
- [Owed snapshots](owed-snapshots.md): one rule, and a new listing, before a run is deleted or replaced.
- [IDs that never recur](ids-that-never-recur.md): an ID follows from the pool's count of runs, and the last 256 are listed.
- [Local runs](local-runs.md): `run` founds and resumes its pool on the disks, before any server starts.

## The network and failure detection

- [One network layer](one-network-layer.md): one overlay, failure detector, channel, RPC and tree for steps and queries.
- [Rows and doors](routes.md): light traffic takes warm links, so peers are bounded and no step meets a stranger.
- [Links between servers](links-between-servers.md): one TLS connection for each pair, with our own lanes and beats.
- [What broke beyond 256 machines](broken-links.md): broken links, detours, and servers with too many peers.
- [Recovering a large pool](recovering-a-large-pool.md): roll calls and hellos keep to links that are warm.
- [Labs that allow only outgoing connections](labs-behind-firewalls.md): a link that has never worked keeps a detour, and is no fault.
- [A lab that fades away](fading-labs.md): a cut that arrives machine by machine takes the whole lab out at once.
- [Scaling to 2,000 servers](scaling-to-2000-servers.md): what would have broken with 4.4 billion particles, and how peers and bytes grow.
- [False alarms](false-alarms.md): why a slow server fell silent, and a simulator that shows where a large pool loses its time.
- [Who may work](who-may-work.md): servers and labs are judged by the delays that they cause, and return after a probation.
- [Stripes](stripes.md): further connections that carry a step's bursts over an ordinary network, and what they cost.

## Queries and clients

- [Steps stored for reading](stored-for-reading.md): a sorted base in blocks replaces the store's own copy, and what that costs in disk.
- [Making a served step cheap](cheap-served-steps.md): the owner indexes it from memory, and the backup keeps its log.
- [Answering from the log](answering-from-the-log.md): a faster replay, particles that are followed through a checked log, and no waiting for late servers.
- [Visited steps](visited-steps.md): why a cache in memory must be able to spill, how much disk the working day's visitors need, and why the recent steps were not made longer.
- [The query engine](query-engine.md): on the event loop, with a register for `latest`, and holders that help each other.
- [Scheduling queries](scheduling-queries.md): idle time is free, admission happens once, and TCP's windows were stuck.
- [The priority of queries](priority-of-queries.md): niceness 15 gives much of what the idle class does, without starving them.
- [Giving way](giving-way.md): other work stops while the step computes, small queries hedge, and why help made things worse.
- [Tables of IDs are made only where they can stay](tables-of-ids.md)
- [What researchers cost a server](what-researchers-cost.md): why steps were made readable again and again, cache files, and faster sorts and scans.
- [Queries that starved](queries-that-starved.md): why first tries failed, answering without a leader, and signs of life.
- [Why queries wait](why-queries-wait.md): the causes on 80 and 600 machines, slack and overdue work, when visited steps are repaired, and the log alone.
- The first release's queries: [what `latest` meant](what-latest-means.md), [finding and asking holders](finding-and-asking-holders.md)
  and [keeping them cheap](cheap-queries.md).
- [Cheap wide queries](cheap-wide-queries.md): one computation for the pool, a fixed sample against summaries, and counts in bit planes.
- [Fewer rounds for `centres`](fewer-rounds-for-centres.md): wider local samples, and what still makes queries slow.
- [Queries for discs](queries-for-discs.md): frames, cuts, means and Fourier terms in the one reduction.
- [Energy and the sky](energy-and-the-sky.md): potentials from a refined census, which has the same bits on any split.
- [Shapes, bars and orbits](shapes-bars-and-orbits.md): the iterated tensor and the pattern speed as plain reductions, and the evolving potential.
- [Bound mass and nuclei](bound-mass-and-nuclei.md): a second sample around the remnant, spheres that stand still, and units that agree with G.
- [Finding satellites](finding-satellites.md): a census of all particles, peaks judged by contrast, and a stated resolution.
- [The catalogue of groups](catalogue-of-groups.md): seeds in phase space, models that compete, and IDs from a reference step. It has been replaced.
- [Tracked systems](tracked-systems.md): fixed sources, cores that locate them, a control for clumps, and one velocity.
- [The frame of an unbinding](frame-of-an-unbinding.md): why a disc is unbound in the frame of its centre, and why the heaviest result is not the truest.
- [A series across releases](series-across-releases.md): old rows stay until the new release has their successors.
- [Series through time](series-through-time.md): orders without a leader, and one replay for many frames.
- [The live page](live-page.md): the pool sends grey pictures, and the browser smooths and colours them.
- [The Python package](python-package.md): a thin client, with its care spent on failures.

## Servers and security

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
- [Running on older systems and other CPUs](running-on-older-systems.md): the packages bring their own glibc, and Arm gives the same bits.
- [Invitations](invitations.md): each is a lab's own certificate authority.
- [Founding a pool twice](founding-twice.md): asking the seeds first, and a number that keeps two foundings apart.
- [Memory and priorities](memory-and-priorities.md): a server keeps its memory, and computes at a low priority.
- [When a server may refuse for good](final-refusals.md): a read barrier before every 404 and 410, and the HTTP handlers in the simulator.

## Testing

- [The simulator](simulator.md): the real protocol in virtual time from a seed, and the bugs that it found.
- [Modelling the consensus](modelling-the-consensus.md): why two planted bugs escaped, what Spin found, and how its searches were made to fit.
- [The fault harness](fault-harness.md): real power cuts and partitions on one machine, judged from outside.
- [Making the tests of real processes able to fail](tests-that-can-fail.md): restored checks, deadlines for 503s, pools under the sanitizers, and tests that failed now and then.
- [Two gates](two-gates.md): `make check` leaves out what is long, `make test` starts it first, and why the build is not faster.
- [Expected failures that always show](expected-failures-that-always-show.md): most open bugs are staged in virtual time, and a pass fails the test.
- [A quicker `make test`](a-gate-of-ten-minutes.md): caches across checkouts, stages side by side, and how the cores are shared.
- [The working day's benchmark](working-day-benchmark.md): one plan from a seed, played on one machine or on many.
- [Plain names](plain-names.md): the words of the first release, and those that replaced them.
