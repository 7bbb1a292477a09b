# Trials

These entries record measurements and checks, with the figures of their day. [Performance](../../docs/concepts/performance.md) has the current figures.

## Measurements

- [An ordinary network](an-ordinary-network.md): the day with small packets and Reno, release 0.7's figures on it, and where a step's 3 s go.
- [Days on 80 machines against version 0.5.0](days-on-80-machines.md): two pairs of whole days, and what they showed that local days had not. In one, [a server ran out of memory](../bugs/closed/caches-exceed-a-small-machine.md).
- [Working days against version 0.5.0](days-against-0-5.md): short days on one machine, with the old and the new program in turn.
- [The working day on 600 machines](the-day-on-600-machines.md)
- [An hour on 80 machines](an-hour-on-80-machines.md): the long day, with a collision, full disks and a second run.
- [Why a long working day collapses](why-a-long-day-collapses.md): faults and researchers multiply, on 40 machines.
- [A thousand machines](a-thousand-machines.md): 4.4 billion particles through a failure, and how the step grows with the pool.
- [The working day on 80 machines](the-working-day-on-80-machines.md): the slowest server sets the pace, and served steps fill the disks.
- [The parts of the day](parts-of-the-day.md): where a day's time goes, and the noise of real machines on one machine.
- [Epochs without a fault](epochs-without-a-fault.md): what the long gaps of a real day were, and why slow servers were blamed for their links.
- [What faults cost on a real day](what-faults-cost.md): crashes were cheap, and single bad measurements were not.
- [Reaching full size](the-full-size-run.md): from 379 steps an hour on 600 machines to 3,216, and what each cause was.
- [The baseline](baseline.md): the commit that later work is timed against, and its figures.
- [What the fixes cost together](cost-of-the-fixes.md), and [every run of the full tests](runs-of-the-tests.md) on the way.
- [Repeating the unit tests that depend on timing](repeating-the-unit-tests.md), 200 times on crowded cores.
- [What the fixes to release 0.6 cost](cost-of-the-fixes-to-0-6.md): fewer steps on the working day, and slower wide queries.
- [What a day writes](bytes-written.md): logs, sorted steps and bases, and why 10 bytes are out of reach.
- [How much margin the forces have](margin-of-the-forces.md): a third of the limits in round systems, nearly all in faint streams, and three ways to measure the error in a run.
- [Longer time steps](longer-time-steps.md): twice the advised step keeps the profiles but not the energy, so the advice stays.
- [The packets of a step](packets-of-a-step.md): what they are for, and which could go.
- [Where the time goes on hundreds of machines](where-the-time-goes.md): each phase's long tail, and why the last servers are last.
- [Who is last in a calm step](who-is-last.md): what the logs of real machines show, and the little that a balancer or a hedge can do about it.
- [The cost of TLS and audits](cost-of-tls-and-audits.md): what encryption and recomputed samples take of a step.

## Independent checks

- [Tests that were changed](../changed-tests.md): each change that made a test accept more, and an independent review's verdict on it.
- [What the simulator faked](what-the-simulator-faked.md): files, retries, saved seeds and small caps, and the checks that are strict again.
- [The simulator's campaigns](simulator-campaigns.md): the commit and the seeds of each, and why seeds failed.
- [Repeating the audit](repeating-the-audit.md): an independent review tried every known loss of data and wrong number again, and each test against the old program.
- [Checking the promises again](checking-the-promises-again.md): every campaign of a second independent check, and what each one broke.
- [Checking departures and doubt](checking-departures-and-doubt.md): every run of an independent check of the pool without etcd, and the one mark that it found missing.
- [Checking answers from logs, and physics version 10](checking-logs-and-version-10.md): the same check on the final code, and where `bound` and the forces missed.
- [Checking hedges and runs side by side](checking-hedges-and-side-runs.md): the same check of hot slices, hedging, sorted steps, shares and copies of snapshots.
- [Checking guests, series and submitters](checking-guests-series-and-submitters.md): the same check of those, of cache files and of the holes' recoil.
- [Checking release 0.6](checking-release-0-6.md): every run of the last check, with the old cases, the planted bugs, the sanitizers and 72 servers.
- [Checking release 0.8](checking-release-0-8.md): every run of its last check, and the faults and the network that were added for it.
- [The first testers of release 0.9](first-testers-of-release-0-9.md): what held, and the leads.
- [Where the documents of release 0.6 disagreed](documents-that-disagreed.md): each contradiction and untrue statement, and whether it is settled.
- [A newcomer's trial of the manual](a-newcomers-trial.md): what stopped it, and what the design pages left out.
- [Trying the operator's guide](trying-the-operators-guide.md): an independent trial on six machines.
- [A check of copies failed, although no copy was missing](a-copy-that-was-not-missing.md): what the record proves, and what it cannot show.
- [Leads that the fixes after release 0.6 left](leads-after-release-0-6.md)
- [New seeds and the testers' scripts, after the fixes to release 0.6](new-seeds-for-release-0-7.md)
- [The test of forked workers failed once](forked-workers-failed-once.md)
- [Independent trials of inputs, satellites and time steps](trials-of-inputs-and-satellites.md), and how `bound` parts systems that pass each other.
- [Boxes beside PKDGRAV3, real generators' files, and a quicker step](boxes-beside-pkdgrav3.md)
- [The peers, timed anew](peers-timed-anew.md): a pool is 2.7 times as fast as PKDGRAV3, and why the first result was higher.
