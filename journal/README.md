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
- [Slots and leases in place of a forecast](slots-and-leases.md): fixed room for promises, and the measured rest for visitors.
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
- [Guards only where they are needed](guards-only-where-needed.md): why the step had slowed, what physics version 10 wins back, and three pair kernels that lost.
- [Shortcuts for large runs](shortcuts-for-large-runs.md): rough pair kernels and wider tolerances, and why octupoles and the gap rule lost.
- [Substeps for the near pull of black holes](hole-substeps.md): a step over three times as long at the same error, and why the holes recoil in every substep.
- [Pipelines and lean multipoles](pipelines.md): a tenth off the step at the same accuracy, nine things that lost, and the roofline that is left.
- [Longer time steps](longer-time-steps.md): twice the advised step keeps the profiles but not the energy, so the advice stays.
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
- [Coarse time steps](coarse-time-steps.md): a default step that is too coarse pauses the run, and any other is marked for good.
- [Galaxies in equilibrium](equilibrium-galaxies.md): distribution functions that every server can solve in 0.2 s.
- [Real systems](real-systems.md): virial masses, spin, anisotropy and galaxies from files, with the old models' bits unchanged.
- [The orbit of an encounter](orbits-of-encounters.md): solved in the real mass profiles, with friction, and old runs keep theirs.
- [External potentials](external-potentials.md): a second kick, which is recomputed and never stored.
- [Sorting the input of `evolve`](evolve.md): it pays only once the particles outgrow the caches.

## Balancing

- [The balancer in four stages](four-stage-balancer.md): which of the old passes mattered, and why slices are lent.
- [Noisy machines](balancing-noisy-machines.md): quick loans, which lost until backups kept their slices in memory.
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
- [Hot slices and warm epochs](hot-slices.md): backups keep their slices in memory, and an epoch keeps the forecast.
- [Building before the migrants](building-before-the-migrants.md): trees are built, and cells exchanged, while the slowest server is awaited.
- [The packets of a step](packets-of-a-step.md): what they are for, and which could go.
- [Hedged walks](hedged-walks.md): backups walk the slices of a late owner.
- [The busiest server's bytes](the-busiest-server.md): it owns the most particles, so a large pool has a ceiling on those.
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
- [Copies of kept steps](copies-of-kept-steps.md): repair that went two steps at a time lost half of them.
- [Reading and exporting](reading-and-exporting.md): input is read twice, and an export proves that it is unedited.
- [Branching a run](branching-a-run.md): the holders of a kept step store it again, and no particle moves.

## The protocol

- [One recovery path](commit-protocol.md): every failure is met by a roll call, and the plan is never stored.
- [Starting a large pool](starting-a-large-pool.md): few servers stand at once, and late answers make them patient.
- [The fault harness](fault-harness.md): real power cuts and partitions on one machine, judged from outside.
- [Deleting etcd](deleting-etcd.md): it decided nothing, and no existing engine fits.
- [Runs side by side](runs-side-by-side.md): replays and shared runs advance within the epoch, and nothing takes turns.
- [Researchers' own runs](submitters.md): keys, limits, fair shares and suites.
- [Thousands of runs](thousands-of-runs.md): appends carry only the blocks of runs that change.
- [Trying the operator's guide](trying-the-operators-guide.md): an independent trial on six machines.
- [Six layers in `src/cluster`](layers-of-the-cluster.md): the build enforces their order, and the leader only joins its parts.
- [Disposable etcd](disposable-etcd.md) (replaced): councils were thrown away, never repaired.
- [What broke beyond 256 machines](broken-links.md): broken links, detours, and servers with too many peers.
- [Rows and doors](routes.md): light traffic takes warm links, so peers are bounded and no step meets a stranger.
- [Recovering a large pool](recovering-a-large-pool.md): roll calls and hellos keep to links that are warm.
- [A lab that fades away](fading-labs.md): a cut that arrives machine by machine takes the whole lab out at once.
- [One network layer](one-network-layer.md): one overlay, failure detector, channel, RPC and tree for steps and queries.
- [One account of a server's memory](one-memory-account.md): caches yield to particles, and what nobody counts is measured.
- [What faults cost on a real day](what-faults-cost.md): crashes were cheap, and single bad measurements were not.
- [False alarms](false-alarms.md): why a slow server fell silent, and a simulator that shows where a large pool loses its time.
- [Who may work](who-may-work.md): servers and labs are judged by the delays that they cause, and return after a probation.
- [Explicit roles](explicit-roles.md): how `Member` was broken up, and what a server no longer takes on a peer's word.
- [Reaching full size](the-full-size-run.md): from 379 steps an hour on 600 machines to 3,216, and what each cause was.
- [Starting etcd](starting-etcd.md) (replaced): one voter's head start saved seconds.

## Queries and clients

- [Steps stored for reading](stored-for-reading.md): a sorted base in blocks replaces the store's own copy, and what that costs in disk.
- [Making a served step cheap](cheap-served-steps.md): the owner indexes it from memory, and the backup keeps its log.
- [Answering from the log](answering-from-the-log.md): a faster replay, particles that are followed through a checked log, and no waiting for late servers.
- [Visited steps](visited-steps.md): why a cache in memory must be able to spill, how much disk the working day's visitors need, and why the recent steps were not made longer.
- [The query engine](query-engine.md): on the event loop, with a register for `latest`, and holders that help each other.
- [Scheduling queries](scheduling-queries.md): idle time is free, admission happens once, and TCP's windows were stuck.
- [The priority of queries](priority-of-queries.md): niceness 15 gives much of what the idle class does, without starving them.
- [Giving way](giving-way.md): other work stops while the step computes, small queries hedge, and why help made things worse.
- [What researchers cost a server](what-researchers-cost.md): why steps were made readable again and again, cache files, and faster sorts and scans.
- The first release's queries: [what `latest` meant](what-latest-means.md), [finding and asking holders](finding-and-asking-holders.md)
  and [keeping them cheap](cheap-queries.md).
- [Cheap wide queries](cheap-wide-queries.md): one computation for the pool, a fixed sample against summaries, and counts in bit planes.
- [Queries for discs](queries-for-discs.md): frames, cuts, means and Fourier terms in the one reduction.
- [Energy and the sky](energy-and-the-sky.md): potentials from a refined census, which has the same bits on any split.
- [Bound mass and nuclei](bound-mass-and-nuclei.md): a second sample around the remnant, spheres that stand still, and units that agree with G.
- [Finding satellites](finding-satellites.md): a census of all particles, peaks judged by contrast, and a stated resolution.
- [The catalogue of groups](catalogue-of-groups.md): seeds in phase space, models that compete, and IDs from a reference step.
- [Series through time](series-through-time.md): orders without a leader, and one replay for many frames.
- [Independent trials of inputs, satellites and time steps](trials-of-inputs-and-satellites.md), and how `bound` parts systems that pass each other.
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
- [Labs that allow only outgoing connections](labs-behind-firewalls.md): a link that has never worked keeps a detour, and is no fault.
- [Running on older systems and other CPUs](running-on-older-systems.md): the packages bring their own glibc, and Arm gives the same bits.
- [Invitations](invitations.md): each is a lab's own certificate authority.
- [Founding a pool twice](founding-twice.md): asking the seeds first, and a number that keeps two foundings apart.
- [Rechecks](rechecks.md): how the pool settles the steps in doubt, and why two recomputations must agree.
- [The cost of TLS and audits](cost-of-tls-and-audits.md): what encryption and recomputed samples take of a step.
- [Memory and priorities](memory-and-priorities.md): a server keeps its memory, and computes at a low priority.
- [Local runs](local-runs.md): `run` founds and resumes its pool on the disks, before any server starts.
- [When a server may refuse for good](final-refusals.md): a read barrier before every 404 and 410, and the HTTP handlers in the simulator.
- [Deleting and replacing runs](deleting-and-replacing-runs.md): a branch keeps its past, a replacement waits for a computed step, and revocations outlast an upgrade.

## Testing

- [The baseline](baseline.md): the commit that later work is timed against, and its figures.
- [The working day's benchmark](working-day-benchmark.md): one plan from a seed, played on one machine or on many.
- [Epochs without a fault](epochs-without-a-fault.md): what the long gaps of a real day were, and why slow servers were blamed for their links.
- [The parts of the day](parts-of-the-day.md): where a day's time goes, and the noise of real machines on one machine.
- [The working day on 80 machines](the-working-day-on-80-machines.md): the slowest server sets the pace, and served steps fill the disks.
- [The simulator](simulator.md): the real protocol in virtual time from a seed, and the bugs that it found.
- [Modelling the consensus](modelling-the-consensus.md): why two planted bugs escaped, what Spin found, and how its searches were made to fit.
- [The simulator's campaigns](simulator-campaigns.md): the commit and the seeds of each, and why seeds failed.
- [Tests that were changed](changed-tests.md): each change that made a test accept more, and an independent review's verdict on it.
- [Repeating the audit](repeating-the-audit.md): an independent review tried every known loss of data and wrong number again, and each test against the old program.
- [Checking the promises again](checking-the-promises-again.md): every campaign of a second independent check, and what each one broke.
- [Checking departures and doubt](checking-departures-and-doubt.md): every run of an independent check of the pool without etcd, and the one mark that it found missing.
- [Checking answers from logs, and physics version 10](checking-logs-and-version-10.md): the same check on the final code, and where `bound` and the forces missed.
- [Checking hedges and runs side by side](checking-hedges-and-side-runs.md): the same check of hot slices, hedging, sorted steps, shares and copies of snapshots.
- [Checking guests, series and submitters](checking-guests-series-and-submitters.md): the same check of those, of cache files and of the holes' recoil.
- [A check of copies failed, although no copy was missing](a-copy-that-was-not-missing.md): what the record proves, and what it cannot show.

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The README's [known issues](../README.md#known-issues) lists those that are still open, in whole or in part.

- [What the fixes cost together](cost-of-the-fixes.md), and [every run of the full tests](runs-of-the-tests.md) on the way.
- [Two gates](two-gates.md): `make check` leaves out what is long, `make test` starts it first, and why the build is not faster.
- [Working days against version 0.5.0](days-against-0-5.md): short days on one machine, with the old and the new program in turn.
- [Days on 80 machines against version 0.5.0](days-on-80-machines.md): two pairs of whole days, and what they showed that local days had not. In one, [a server ran out of memory](bug-caches-exceed-a-small-machine.md).
- [The unfinished redesign](the-unfinished-redesign.md): what was taken from it, and what was left.

- [`--particles-per-file` replaced files that were not named](bug-split-output-replaced-other-files.md)
- [A 503 from a server that was out of touch named no run (fixed)](bug-stale-refusal-names-no-run.md)
- [A `trust-disks` that was signed with a fast clock outranked later ones](bug-trust-disks-from-the-future.md)
- [A barred server got work again when sound servers left](bug-barred-server-works-again.md)
- [A barred server that was removed came back unbarred](bug-removal-lifts-a-bar.md)
- [A branch did not notice that it had lost a snapshot](bug-branch-inherits-the-start-of-a-period.md)
- [A branch of a deleted branch at the same step was never restored](bug-branch-of-a-deleted-branch-stayed-lost.md)
- [No branch or replay began while the only server of the second machine was leaving](bug-branch-waits-for-a-leaving-server.md)
- [A branch that waited for its turn kept `revoke` from comparing histories](bug-revoke-and-a-waiting-branch.md)
- [A branch that waited for its turn refused steps that it shares with its parent](bug-waiting-branch-refuses-its-past.md)
- [A branch waited a minute for a restoration of twenty steps](bug-branch-waits-behind-other-restorations.md)
- [A branch with other units gave its parent's steps wrong physical values](bug-units-of-a-branchs-shared-steps.md)
- [A branch's list of snapshots did not wait for that of the parting step](bug-parting-snapshot-not-pending.md)
- [A built-in model ran in place of a file of the same name](bug-model-hid-a-file.md)
- [A galaxy that was said to be at rest drifted](bug-galaxies-drifted.md)
- [A changed schedule was applied to the past in three more places](bug-changed-schedules-and-the-past.md)
- [A clump far smaller than its softening missed the accuracy, with no warning](bug-clumps-on-the-position-grid.md)
- [A command for the copy of a run's folder reached the original](bug-command-for-a-copy.md)
- [A copy with an unreadable sector counted as sound](bug-unreadable-sector.md)
- [A damaged file of a snapshot was listed as whole, and served](bug-damaged-snapshot-served.md)
- [A deleted parent's snapshot of the parting step was not looked after](bug-parting-snapshot-was-forgotten.md)
- [A deleted run could lose kept steps that its branches share](bug-deleted-run-thinned.md)
- [A deposed leader could go on with a server on an old disk](bug-deposed-leader-with-a-newcomer.md)
- [A disk that had hung before was waited for eight times as long](bug-disk-hangs-again.md)
- [A disk whose reads hung stopped the pool without end](bug-hung-reads.md)
- [A download could mix files of two writings of one snapshot](bug-download-mixed-two-writings.md)
- [A drain and a removal together could lose old digests](bug-drain-took-the-digests.md)
- [A step in doubt was exported and served with no mark](bug-step-in-doubt-had-no-mark.md)
- [A failed audit could be forgotten](bug-dispute-is-dropped.md)
- [A faulty server's steps in a branch were not put in doubt](bug-branch-not-in-doubt.md)
- [A few tokens took a server far beyond its `--memory`](bug-tokens-exceed-memory.md)
- [A folder of another pool replaced a stopped run](bug-resume-takes-a-foreign-folder.md)
- [A folder outgrew `--disk 300MB`](bug-folder-outgrows-its-limit.md)
- [A folder with many kept steps took minutes to resume](bug-slow-resume.md)
- [A server of a small, fast run took seconds to restart](bug-slow-restart-of-a-small-run.md)
- [A group of particles that the header did not count was dropped](bug-uncounted-particles-dropped.md)
- [A hostile member could make every other server exit](bug-false-namesake.md)
- [A hung server and its restored copy could fork the pool](bug-restored-copy-forks-the-pool.md)
- [A hung thread or disk stopped the run for 7 s](bug-blocked-server-costs-seven-seconds.md)
- [A key that a revoked lab had vouched for kept the lead](bug-vouching-outlasts-a-revocation.md)
- [A lab that was slow to start was left out, and could not help to make a quorum](bug-lab-left-out-at-the-start.md)
- [A large heap of coincident point masses got a NaN force](bug-nan-force-in-a-heap.md)
- [Researchers' commands kept the run waiting for minutes](bug-commands-keep-the-run-waiting.md)
- [A late append ends its epoch if a poll has brought its configuration first](bug-append-overtaken-by-a-poll.md)
- [A late release ended a newer pin](bug-late-release-of-a-pin.md)
- [A leader whose etcd could not commit kept the lead](bug-leader-without-etcd.md)
- [A leader's fast clock made a newcomer exit for good](bug-fast-clock-turns-newcomers-away.md)
- [A light body round a heavy one was refused](bug-light-body-was-refused.md)
- [A link whose round trip grew stayed slow for minutes](bug-longer-round-trip-narrows-the-window.md)
- [A live run's folder was taken for a stopped one while its servers restarted](bug-live-folder-was-called-stopped.md)
- [A logarithmic axis over negative values overflowed a signed integer](bug-logarithm-of-a-negative-value.md)
- [A long history ended with a step that answered 410](bug-history-ended-with-a-missing-step.md)
- [A longer history could replace a step that had been shown](bug-longer-history-with-another-digest.md)
- [A loop of `with step.pin()` used up the token's pins](bug-pinned-blocks-use-up-the-pins.md)
- [A lost step comes back slowly if only one step fits into a turn](bug-one-step-a-turn.md)
- [A lost step that a client wanted was never recomputed](bug-lost-step-that-a-client-wants.md)
- [A lost step that a client was reading waited behind all other lost steps](bug-read-step-waits-behind-others.md)
- [A machine that woke from a suspend took its old view for a fresh one](bug-suspend-kept-an-old-view-fresh.md)
- [A majority on empty disks took the pool back in silence](bug-empty-majority-goes-back.md)
- [A member could delete a run with a replacement](bug-member-deletes-a-run.md)
- [A member could make a peer hold 2 GiB on each lane of each link](bug-unfinished-packets-take-memory.md)
- [A nearly full disk stopped checkpoints, and the history grew without bound](bug-no-checkpoints-on-full-disks.md)
- [A new leader gave slices to a server whose removal it was finishing](bug-new-leader-gives-slices-to-a-removed-server.md)
- [A new period of snapshots was applied to the past](bug-new-snapshot-period-rewrote-the-past.md)
- [A note from a second founding stopped the true pool](bug-note-of-another-founding.md)
- [A particle could count twice in `coarse_kicks`](bug-coarse-kicks-counted-twice.md)
- [A pause of three servers made a client's replay fail](bug-replay-failed-for-absent-servers.md)
- [A picture without `centre` used one frame for `cut` and another for `mean`](bug-two-frames-in-one-picture.md)
- [A pin could not be renewed while its step was being restored](bug-pin-ran-out-during-a-restoration.md)
- [A pin that is renewed after a branch has become the default run needs two releases (fixed)](bug-pin-renewed-through-a-branch.md)
- [A pinned replayed step had two copies in a run that asked for three](bug-replayed-step-has-two-copies.md)
- [A point mass set velocities or kicks to zero](bug-point-mass-froze-particles.md)
- [A power cut could lose digests](bug-digests-not-synced.md)
- [A prepare round waited for the very lab whose links had ended the epoch](bug-prepare-round-through-a-lossy-lab.md)
- [A query in Python ended its user's own long pin](bug-python-released-the-users-pin.md)
- [A release that a proxy held up could end a newer pin (fixed)](bug-release-held-up-by-the-network.md)
- [A recent step was gone after several removals](bug-recent-step-gone-after-removals.md)
- [A release through a branch ended the pin on its parent's step](bug-release-through-a-branch.md)
- [A removal began again when the leader was removed with it](bug-removals-begin-again.md)
- [A removal gave up second copies while only one machine was present](bug-removal-with-one-machine-present.md)
- [A removed server came back by itself](bug-removed-server-returns.md)
- [A replaced run that was brought back showed no doubt](bug-recovered-run-is-not-in-doubt.md)
- [A replacement that was refused for room deleted a recoverable run](bug-replacement-without-room-deletes-a-run.md)
- [A replacement with a bad input deleted a recoverable run](bug-refused-replacement-deletes-a-run.md)
- [A replacement with a mistake in its flags deleted a recoverable run](bug-mistaken-replacement-deletes-a-run.md)
- [A replay beside the run kept tight disks full](bug-replay-fills-tight-disks.md)
- [A replay failed at a spoiled step, though the step could be reached from the other side](bug-replay-past-a-spoiled-step.md)
- [A replayed step was gone the moment that it was released](bug-released-replay-is-gone-at-once.md)
- [A researcher's token could fill the log, and forge its lines](bug-token-writes-to-the-log.md)
- [A resume forgot a revocation that was in force](bug-resume-forgets-a-revocation.md)
- [A resume from the wrong folders dropped a run in silence](bug-resume-from-a-stale-minority.md)
- [A resume on fewer servers deleted folders that it could not read](bug-unread-surplus-folder-deleted.md)
- [A resume on fewer servers deleted the only copies of old digests](bug-digests-lost-with-surplus-folders.md)
- [A resumed `cp -al` copy overwrote the original's receipts of snapshots](bug-linked-copy-spoiled-receipts.md)
- [A returning server waited for commits that were not coming](bug-piece-awaited-in-vain.md)
- [A server with an old configuration kept the pool from electing a leader](bug-stale-relay-drops-answers.md)
- [A revocation does not undo all that a hostile leader has planted (open)](bug-revocation-leaves-work-to-do.md)
- [A revocation dropped kept steps of an earlier schedule](bug-revocation-drops-kept-steps.md)
- [A revocation ended confirmed pins in a pool that had very many](bug-too-many-pins.md)
- [A revocation held a step that had long been deleted](bug-revocation-held-a-deleted-step.md)
- [A revocation made a server with an old membership lead a pool of its own](bug-revocation-forks-the-pool.md)
- [A revoked lab's steps were not marked if another lab had since used its server's name](bug-former-lab-is-forgotten.md)
- [A revoked majority went on as a pool of its own](bug-revoked-majority-goes-on.md)
- [A revoked seed went on taking commands and tokens](bug-revoked-seed-swallows-commands.md)
- [A revoked server came back under a new name with its old references](bug-references-under-a-new-name.md)
- [A revoked server could enrol again under another name](bug-revoked-server-returns-by-its-invitation.md)
- [A revoked server got tokens again under a new name](bug-revoked-server-renames-itself.md)
- [A rightful member exited on the word of a server that was out of date](bug-outdated-refusal-ends-a-server.md)
- [A run kept at most 1,000 steps, whatever the disks held](bug-thousand-kept-steps.md)
- [A run stood still while other lost steps were restored before its own](bug-awaited-restoration-has-no-turn.md)
- [A run that `driftwell run` had resumed was deleted by its replacement](bug-resumed-run-was-replaced.md)
- [A run that `submit` accepted stood still for good](bug-accepted-run-never-ends.md)
- [A run that began under a wrong date could not be resumed](bug-run-begun-under-a-wrong-date.md)
- [A run that had just been paused or replaced could lose a kept step](bug-stopped-run-thinned.md)
- [A run that was brought back during an upload was deleted when the upload ended](bug-upload-deletes-a-run-that-is-back.md)
- [A run that was brought back got at most 1,000 kept steps, and no alert](bug-recovered-run-was-thinned.md)
- [A run that was brought back listed kept steps that could never be read](bug-kept-steps-without-commits.md)
- [A run that was brought back lost the kept steps of its earlier schedules](bug-recovered-run-loses-earlier-kept-steps.md)
- [A run that was brought back took the name of another](bug-recovered-run-took-a-name.md)
- [A run was accepted that took twice the owners' `--memory`](bug-run-exceeds-memory.md)
- [A run's folder did not resume after a revocation](bug-revoked-folder-never-resumes.md)
- [A second removal during the leader's handover stopped the run](bug-handover-stops-the-run.md)
- [A second server with the same name and address stayed if it joined quickly](bug-namesake-joined-before-its-check.md)
- [A server blamed its peers for the delays of its own limit on bandwidth](bug-own-limit-blamed-on-peers.md)
- [A server could not start on a full disk](bug-no-start-on-a-full-disk.md)
- [A server over its `--disk` could not vote after a long run](bug-lowered-disk-limit-stops-pool.md)
- [A server that had dropped its history lent its rank to a false one](bug-emptied-history-kept-its-rank.md)
- [A server that had missed some enrolments could not come back](bug-server-that-missed-enrolments.md)
- [A server that knew steps which `trust-disks` had given up was never taken back](bug-given-up-steps-keep-a-server-out.md)
- [A server that lacked many commits could stand for election for ever, and never fetch them](bug-candidate-never-fetches-its-commits.md)
- [A server that lacked many commits never caught up over a slow link](bug-many-commits-in-one-append.md)
- [A server that left beside a full disk set off a storm of epochs](bug-leave-beside-a-full-disk.md)
- [A server that refused the pool's configuration won an election](bug-promise-without-its-commits.md)
- [A server that started under a wrong date stayed out](bug-start-under-a-wrong-date.md)
- [A server that was absent at `trust-disks` undid what came after it](bug-trust-disks-undone.md)
- [A server that was cut off called a valid token wrong](bug-valid-token-called-wrong.md)
- [A server that was cut off went on serving a revoked token](bug-revoked-token-on-a-cut-off-server.md)
- [A server with a low `--bandwidth` was thrown out for good](bug-low-bandwidth-keeps-a-server-out.md)
- [A server with a wrong clock refuses a valid command that names its URL (fixed)](bug-command-to-a-wrong-clock.md)
- [A server without a link to the leader stayed out for good](bug-call-dials-a-dead-link.md)
- [A short turn of slow steps paused the run for too long](bug-short-turns-with-slow-steps.md)
- [A shown step that lies past a spoiled one can get a 410 within its 30 s (fixed)](bug-owed-step-past-a-spoiled-one.md)
- [A slow removal made the leader refuse all commands](bug-removals-crowd-out-commands.md)
- [A snapshot that lost all of its files was not written again](bug-snapshot-lost-whole.md)
- [A snapshot that needed a replay was skipped or held up for no good reason](bug-snapshot-replays-were-refused.md)
- [A snapshot was skipped, and a replay failed, while their only source was being restored](bug-snapshot-skipped-during-a-restoration.md)
- [A softening of over 2^64 grid steps was silently narrowed](bug-softening-wider-than-the-forces-hold.md)
- [A sound lab was left out for another lab's slow uplink](bug-sound-lab-is-blamed.md)
- [A split snapshot that mixed two runs was accepted](bug-split-snapshot-of-two-runs.md)
- [A step that a status showed could be gone within seconds](bug-shown-step-is-gone.md)
- [A step that an answer had just named could be refused with a 429](bug-named-step-is-refused.md)
- [A step was shown while its commit was on one machine only](bug-commit-on-one-machine.md)
- [A stranger's idle connections used up a server's open files](bug-strangers-use-up-files.md)
- [A stranger's unfinished TLS greetings took 465 MB](bug-greetings-take-memory.md)
- [A table that was half written in one block was read with zeros](bug-half-written-table.md)
- [A thread that hangs while the pool changes runs cost 7 s](bug-hang-at-a-change-of-run.md)
- [A token that read its replayed steps again kept all others from replaying](bug-reread-replays-keep-others-out.md)
- [A valid cutout got a final 413 while others were downloading](bug-busy-server-calls-a-cutout-too-large.md)
- [A write-protected snapshot could not be downloaded](bug-write-protected-snapshot.md)
- [After a revocation, a step that was thinned out is reported as lost (fixed)](bug-revocation-lists-a-thinned-step.md)
- [Three answers that were not true: a 429, a 413 and a silent pool](bug-three-untrue-answers.md)
- [After the forced revocation of a majority, the pool did not restart by itself](bug-revoked-seed-blocks-a-restart.md)
- [After the forced revocation of a majority, the pool did not restart by itself](bug-revoked-seeds-block-a-restart.md)
- [An expired invitation could still enrol a server](bug-expired-invitation-enrols.md)
- [An HDF5 input could read the operator's other files](bug-input-read-other-files.md)
- [An honest server stayed on probation after an attack](bug-probation-never-ends.md)
- [An old `remove` sent away a server that had joined again](bug-stale-removal.md)
- [An old snapshot file with a damaged header was served while other servers were down](bug-old-header-with-no-witness.md)
- [An order that was signed with a fast clock could not be undone](bug-order-from-the-future.md)
- [An outage of over an hour made every replay under way fail](bug-outage-fails-replays.md)
- [An upload was confirmed with two copies, and a branch on another grid could not be recomputed](bug-uploads-and-branches-on-another-grid.md)
- [Any lab could pose as any host](bug-lab-poses-as-any-host.md)
- [`centres` and `bound` missed a heavy body among light ones](bug-samples-miss-heavy-bodies.md)
- [`bound` lost a living satellite, and `centres` omitted galaxies](bug-satellites-were-missed.md)
- [Clients of HTTP/1.0 could not download](bug-no-download-with-http-1-0.md)
- [Damage to a snapshot of an older version went unnoticed](bug-old-snapshots-are-taken-on-trust.md)
- [Dead servers hid what the pool waited for](bug-dead-servers-hid-the-reason.md)
- [Dispersions were wrong for light or very cold particles](bug-dispersions-of-light-particles.md)
- [Dozens of lost steps take over two minutes to come back in a busy pool (open)](bug-many-lost-steps-come-back-slowly.md)
- [`driftwell query` waited an hour for a hung server](bug-query-waits-for-a-hung-server.md)
- [During a removal, new epochs voided all inventories](bug-epochs-void-inventories.md)
- [`export` called a replayed and pinned step "no longer kept"](bug-replayed-step-of-a-stopped-folder.md)
- [False steps, rewritten energies and ended pins outlasted a revocation](bug-false-steps-outlast-a-revocation.md)
- [Floods left the run under four fifths of its pace](bug-floods-slow-the-run.md)
- [Forces at the inner edge of a shell missed their accuracy](bug-forces-at-the-edge-of-a-hollow.md)
- [Forces that all but cancel missed their accuracy](bug-forces-that-all-but-vanish.md)
- [Forces that cancel below the rounding missed their accuracy (open for the strongest cancellation)](bug-forces-below-the-rounding.md)
- [Forces that cancel missed their accuracy](bug-forces-that-cancel.md)
- [Forked Python workers got each other's answers](bug-forked-workers-share-a-connection.md)
- [`frame` in Python could mix two steps](bug-frame-of-two-steps.md)
- [Frequent restarts kept old steps on the disks](bug-restarts-keep-recent-steps.md)
- [Full uplinks looked like silence (open in part)](bug-full-uplinks-look-like-silence.md)
- [Large messages were sent several times](bug-large-messages-sent-again.md): a check overtook them on another route.
- [Going on from a series of snapshots overwrote that series](bug-series-overwrote-snapshots.md)
- [Gravity was rounded away once a system spread out, and `--forces` hid it](bug-gravity-rounded-away.md)
- [Idle links were closed and dialled again at once](bug-idle-links-never-close.md)
- [Interrupted uploads took room for a day, and were not counted](bug-abandoned-uploads.md)
- [Invented bars on future servers outlasted a revocation](bug-invented-bars.md)
- [Invented pins lasted a day after a revocation, and a false report of skipped snapshots for good](bug-invented-pins-and-reports.md)
- [Invented slices made a step unreadable for good](bug-invented-slices-hide-a-step.md)
- [Kept steps fill small disks for good (open)](bug-small-disks-stay-full.md)
- [Kept steps were dropped even if that could not help](bug-kept-steps-dropped-in-vain.md)
- [`latest` lagged by 30 s after a replay's turn](bug-latest-lags-after-a-replay.md)
- [`latest` lagged by a minute on small disks](bug-latest-lags-on-small-disks.md)
- [`leave --dir` could signal an unrelated process](bug-leave-signals-a-stranger.md)
- [`leave` succeeded, but its server stayed](bug-leave-confirmed-but-the-server-stayed.md)
- [Lists of IDs timed out in a run that began from a sample](bug-ids-of-a-sample-crowded-the-table.md)
- [Mending a paused run dropped true steps whose commits had been thinned out](bug-mending-drops-thinned-true-steps.md)
- [Moving a pool to new servers lost old digests](bug-removal-took-the-digests.md)
- [`nearest` and long lists of IDs took servers beyond `--memory`](bug-wide-queries-exceed-memory.md)
- [`newest`, and so `export`, gave an old step](bug-newest-was-old.md)
- [No test upgraded a live pool across a change of the protocol](bug-no-test-of-an-upgrade.md)
- [Old disks in two labs took the pool back](bug-old-disks-in-two-labs.md)
- [On a disk with slow reads, old steps were never deleted](bug-scrub-starves-deletion.md)
- [On a full disk `record` destroyed the earlier record, and lost output gave status 0](bug-output-lost-on-a-full-disk.md)
- [On nearly full disks, a reader can make the run wait for room (open)](bug-readers-make-the-run-wait.md)
- [On small disks, a step that was just shown can answer 503 for longer than its 30 s (open)](bug-owed-steps-come-late.md)
- [One client's hang-up cut another's download](bug-shared-download-was-cut.md)
- [One command of a newer program left a pool dead after its upgrade](bug-new-order-to-an-old-pool.md)
- [One far commit made a run's kept steps unreadable](bug-far-commit-hides-kept-steps.md)
- [One force of zero made a server fetch the whole run](bug-zero-force-fetches-the-run.md)
- [One forged promise made the leaders depose themselves in turn](bug-promise-at-the-ceiling.md)
- [One full disk cost the whole pool its room for readers](bug-one-disk-ends-the-recent-steps.md)
- [One histogram took a server beyond its `--memory`, and more in a larger pool](bug-histogram-overflows-memory.md)
- [One HTTP request aborted any server](bug-one-request-aborts-a-server.md)
- [One hung thread froze the pool](bug-hung-thread.md)
- [One server's slow link set the pace of the pool](bug-slow-link-sets-the-pace.md)
- [One stranger shut everyone out of the live page](bug-stranger-locks-the-page.md)
- [One token or member could fill the servers' memory of pins](bug-pin-memory-fills-up.md)
- [One token's released replays kept all other tokens out](bug-released-replays-kept-others-out.md)
- [One wrong clock blocked the operator's commands](bug-wrong-clock-blocks-commands.md)
- [Particles on the edge of a bin went into the wrong one](bug-particles-on-the-edge-of-a-bin.md)
- [Pins on an idle pool stalled the next run](bug-pins-stall-the-next-run.md)
- [Planted answers outlasted a revocation](bug-answers-outlast-a-revocation.md)
- [Point masses on one point got a wrong potential](bug-potential-of-coincident-point-masses.md)
- [Point masses on one point got a wrong potential after a restart with a smaller softening](bug-kept-grid-hid-a-heap.md)
- [Potentials were 0 if one type had a tiny softening](bug-potentials-with-a-tiny-softening.md)
- [Pulls that cancelled inside the softening missed the accuracy, with no warning](bug-pulls-that-cancel-inside-the-softening.md)
- [Python chose its run from a stale status](bug-python-trusted-a-stale-status.md)
- [Python learnt the pool's servers only when it connected](bug-python-learnt-servers-once.md)
- [Python lost a pinned step during one long call](bug-python-pin-runs-out.md)
- [Python lost a pinned step while one lab hung](bug-pin-expired-while-a-lab-hung.md)
- [Python raised `StepGone` for a step that was being restored](bug-python-gave-up-on-a-restored-step.md)
- [Python took an answer that was cut within its header for a whole, empty one](bug-python-took-a-cut-header.md)
- [Python took bytes for a list of numbers](bug-python-bytes-as-numbers.md)
- [Python's `connect` learnt no servers from one that was cut off](bug-python-connects-to-a-cut-off-server.md)
- [Python's `save` replaced a link, and a picture was written in place](bug-python-replaced-a-link.md)
- [Python's download gave up when one server died](bug-python-download-needs-one-server.md)
- [Python's replays used up the token's pins](bug-python-replays-use-up-the-pins.md)
- [`record` wrote the record of a deleted run](bug-record-of-a-deleted-run.md)
- [`remove --force` was refused for lack of a majority while all servers were up](bug-forced-removal-behind-a-relief.md)
- [`remove` lost the checkpoints that a revocation holds](bug-removal-loses-trusted-checkpoints.md)
- [`remove` neither ended nor refused beside one full disk](bug-removal-beside-a-full-disk-never-ends.md)
- [`remove` succeeded although the server was still a member](bug-removal-confirmed-too-early.md)
- [`remove` was refused while room was lacking for a moment](bug-removal-refused-for-a-moment.md)
- [Removing all seeds at once cut the operator off](bug-all-seeds-removed-at-once.md)
- [Removing one server spoiled every scheduled snapshot](bug-snapshots-lost-with-a-server.md)
- [Repeating `run` after skipped snapshots gave status 0](bug-repeated-run-hid-skipped-snapshots.md)
- [Replays that nobody had asked for stopped the run for 15 s](bug-long-turns-of-restoring-replays.md)
- [Replays, restorations and pauses took turns so that a run stood still](bug-turns-starve-a-run.md)
- [Restored founders formed a second pool](bug-restored-founders-fork.md)
- [Restoring replays computed the same stretch several times](bug-overlapping-restorations.md)
- [`resume --steps` succeeded, and the run went beyond that step](bug-last-step-overshot.md)
- [Resuming a copy made of links changed the original](bug-linked-copy-changed-the-original.md)
- [Resuming a folder dropped the checkpoints that `revoke` held](bug-resume-drops-held-checkpoints.md)
- [Resuming a folder lifted every bar](bug-resume-lifts-a-bar.md)
- [Resuming an incomplete copy of a run's folder emptied the original](bug-copy-emptied-the-original.md)
- [`revoke token` did not wait for every server that could still serve the token](bug-revocation-did-not-wait.md)
- [`revoke token` said that a token did not exist, and left it in force](bug-revocation-refused-by-an-old-view.md)
- [`revoke` and `remove --force` waited for a recomputation](bug-forced-removal-waits.md)
- [`revoke` could not restore a pin on a step of a deleted parent](bug-inherited-pin-not-restored.md)
- [`revoke` gave a replaced run's pins to its replacement](bug-revoke-pins-a-replacement.md)
- [`run --dir --stay` refused to start a pool with two paused runs](bug-stay-with-two-paused-runs.md)
- [`run --dir` accepted a last step before the first step of a branch](bug-last-step-before-a-branch.md)
- [`run --dir` brought a run back, and ended before any of its steps was stored](bug-run-ends-before-its-steps-are-back.md)
- [`run --ic` erased a working pool when a server exited](bug-run-erases-a-working-pool.md)
- [`run --json` once fell silent while its pool went on (cause not proven)](bug-run-fell-silent-once.md)
- [`run` ended with status 0 and no word when its snapshots were skipped](bug-run-hid-skipped-snapshots.md)
- [`run`, `doctor` and `server` deleted the owner's files](bug-owners-files-deleted.md)
- [Samples were far too large in a run that began from a sample](bug-samples-of-a-sample.md)
- [Servers that were away for seconds cost kept steps](bug-absent-servers-cost-kept-steps.md)
- [Short replays held back a longer one for a minute](bug-longer-replay-starves.md)
- [Short restorations held back a long one](bug-long-restoration-starves.md)
- [Some faults stop the run for longer than the promised gap](bug-gaps-pass-their-bound.md)
- [Some requests never got an owed step](bug-owed-step-never-comes-back.md)
- [Spoiled commits could stay in a returning server's history](bug-long-tail-not-compared.md)
- [Starting a stopped pool to call off a replacement carried it out](bug-stay-set-off-a-replacement.md)
- [`Step.yt` failed on gas unless the masses were among its fields](bug-yt-needs-the-masses.md)
- [Strangers and revoked labs could reach etcd](bug-strangers-reach-etcd.md)
- [`submit` overstated the room for kept steps on unequal disks](bug-room-stated-for-unequal-disks.md)
- [`submit` replaced a run in the wrong pool](bug-settings-file-lost-to-environment.md)
- [The address of `run --listen` cut a slow query after 90 s](bug-proxy-cuts-slow-queries.md)
- [The clients changed some selections without a word](bug-clients-changed-a-selection.md)
- [The cluster configuration grew with each deleted run](bug-deletions-fill-the-configuration.md)
- [The end of a track went backward](bug-tracks-went-backward.md)
- [The end of one pinned block could cost another its replayed step](bug-inner-block-costs-a-replayed-pin.md)
- [The end of one pinned block could cost another its step](bug-inner-block-costs-the-pin.md)
- [The epochs stormed when all servers with room were leaving](bug-all-servers-with-room-leave.md)
- [The epochs stormed when the last other disk filled while the servers with room were leaving](bug-full-server-keeps-its-slices.md)
- [The fault harness passed campaigns in which servers crashed](bug-harness-missed-crashes.md)
- [The guide's formula for a step's time left out the substeps](bug-time-of-a-step-with-substeps.md)
- [The kept steps of an earlier schedule were thinned without an alert](bug-earlier-kept-steps-thinned-in-silence.md)
- [The other servers could exceed `--memory` while one was leaving, barred or too slow](bug-memory-while-a-server-leaves.md)
- [The page kept one run's charts under another run's name](bug-page-kept-another-runs-charts.md)
- [The page showed three things that were false](bug-page-showed-false-figures.md)
- [The example alerts fired for a healthy pool, and not for a dead one](bug-example-alerts-were-inverted.md)
- [Through a web proxy, Python checked the certificate against the proxy's host](bug-python-checked-the-proxy.md)
- [The pool recomputed from step 0, and `pause` could not free it](bug-recomputation-holds-the-pool.md)
- [The pool went on committing forces that it knew to be wrong](bug-known-wrong-forces-go-on.md)
- [The program's own advice for keeping a replaced run deleted it](bug-keeping-a-replaced-run-deleted-it.md)
- [The referee checked only the newest of the steps that were shown together](bug-adopted-steps-not-checked.md)
- [The removal of a leader begins again if its successor gives it a copy](bug-removed-leader-gets-a-copy.md)
- [The removal of the leader began again under its successor](bug-removal-of-the-leader-begins-again.md)
- [The restored server could exit in place of the old one that woke](bug-wrong-namesake-exits.md)
- [The run gets far less than a third of the pool while lost steps are restored](bug-run-crawls-during-a-restoration.md)
- [The units in SWIFT's and GIZMO's headers were ignored](bug-units-of-other-codes.md)
- [Units and masses were changed in silence](bug-units-changed-in-silence.md)
- [A cosmological snapshot was evolved as an isolated system](bug-cosmological-input.md)
- [Whole files of other codes were refused](bug-files-of-other-codes.md)
- [yt and GADGET-4 misread some of our files](bug-other-tools-misread-our-files.md)
- [The upgrade from version 0.1 dropped kept steps](bug-upgrade-drops-kept-steps.md)
- [The whole pool hung while it recomputed a lost newest step](bug-recomputation-hangs-on-tight-disks.md)
- [Three kinds of request were misread in silence](bug-requests-that-were-misread.md)
- [Tracks from a kept step got a 404](bug-tracks-denied-a-kept-step.md)
- [`trust-disks` was confirmed, and did nothing](bug-trust-disks-ignored.md)
- [`trust-disks` was refused just after the pool had asked for it](bug-trust-disks-refused-too-early.md)
- [Two containers counted as two machines](bug-containers-as-two-machines.md)
- [Two live servers with one name stopped the run](bug-two-servers-with-one-name.md)
- [Two removals at once left a pool on one machine](bug-two-removals-excuse-each-other.md)
- [Two slow readers shut everyone out of bulk work](bug-slow-readers-block-bulk-work.md)
- [Uploads went to a server that was being removed](bug-uploads-hold-up-a-removal.md)
- [Values that were missing from an HDF5 input were read as zeros](bug-missing-values-read-as-zeros.md)
- [`verify` confirmed a run from an input that it did not come from](bug-verify-accepted-another-input.md)
- [`verify` passed a record with a false digest](bug-verify-passed-over-a-digest.md)
- [`verify` refused the true input of a branch that changed the grid at step 0](bug-verify-refused-the-true-input.md)
- [`verify` refused the true input of a record that begins later](bug-verify-needed-the-first-digest.md)
- [Very far outliers got no kick](bug-far-outliers-get-no-kick.md)
- [Visitors could keep a pin out for minutes](bug-visitors-keep-pins-out.md)
- [Where all links were slow, the leader threw out sound servers in turn](bug-sound-servers-relieved-in-turn.md)
- [While any server was down, a lost file of a snapshot was not noticed](bug-silent-server-excused-a-lost-file.md)
- [With many kept steps, the inventory stalled repair and the status was false](bug-inventory-of-many-steps.md)
- [yt could not open a file with gas in other units than GADGET's](bug-yt-needs-a-density.md)
- [The working day on 600 machines](the-day-on-600-machines.md)
- [The test of forked workers failed once](forked-workers-failed-once.md)
