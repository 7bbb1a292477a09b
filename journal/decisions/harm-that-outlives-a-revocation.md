# Harm that outlives a revocation

## The problem

An independent review attacked a pool of five honest servers with one invitation. The operator's signatures held, but much of the
damage stayed after `driftwell revoke lab`:

- All five servers exited within 6 s, when they were kept leaderless and then refused. A year-old signed drain made a server exit.
- Three of the five were barred within 9 s, by disputes over samples that they had never sent.
- A write to etcd stopped the run until all servers were restarted. With forged commits in it, the run failed for good.
- One message made `latest` fail on every server. Drains in other servers' names, and prepare rounds just under the limit on
  epochs, left honest servers out with no alert.

The goal is modest. A hostile lab may stop the run until it is revoked, and after that the pool must be whole with no restart.
Byzantine consensus and signed origins on every packet were ruled out as too costly for that goal.

## The decisions

**Exits.** A server that has caught up exits on a refusal only if it holds the signed record of its own revocation, so `revoke` now
gives that record to the revoked servers too. An order to leave must have been signed after the process started. We allow nothing
for the error of clocks here. With the usual five minutes, a server that is drained and restarted for an upgrade could be stopped
again with the same order. The price is that a server stays up, and says so, if the operator's clock is behind or if the server
restarted while it was being removed.

**etcd.** Reading the register saved one step after some elections: in 1,869 seeds of an earlier campaign of the simulator. That step is now computed
again. A leader that etcd fences founds a new etcd cluster, where it used to resign. This is safe because a deposed leader cannot
have a majority store its appends. 2,000 seeds of storms passed with the change. It is a stopgap: if etcd is to be relied on, only
its present voters may reach it.

**Audits.** The review proposed that the subject signs its sample, and that an unsigned one counts against its sender. That alone would
have been a new attack, since a forwarder can send a dispute in an honest auditor's name. So disputes and verdicts are signed too,
and a verdict covers the subject's signature, so that it cannot be moved to another sample. Signing first took 612 µs for a sample of
1 kB, nearly all of it to read the key. With the key read once it takes 32 µs, and 750 µs for a sample of 1 MB. It runs on the background
queue, and signatures are checked only when the bits differ.

**Bars and alerts.** A hostile leader can write any bar and any alert. We considered lifting them all at every revocation, but that would
also put a faulty machine back to work without the operator's knowledge. So `pardon --all` does it, and prints what it withdraws.

**`latest`.** A server cannot just refuse steps that it has not shown, because an honest server may be a moment ahead of it. A margin
of a few steps would leave `latest` broken in a paused run. So a server accepts the steps in its own metadata log, which a
majority has before any server shows them.

**Epochs.** The leader spends half of its allowance of epochs when a member's promise is beyond it, and its ceiling then rises as fast as
the member's can. Jumping to the ceiling at every such request would let one false promise reopen the epoch for ever.

**Enrolment.** The overlay drops calls, channel frames and forwarded packets from servers that are not enrolled, but only while the receiver works in
an epoch. A server without a leader may have an old or empty list of members, and must listen to anyone.

## What the simulator's hostile member found

- `revoke` could be refused the removal of the revoked server. The leader still counted on that server, because the attacker had
  driven others out. With forged drains this happened in 10 of 33 seeds. `revoke` now tries again for 30 s.
- In 3 of 500 seeds the pool never elected a leader again. A candidate called the others to an epoch just beyond its own ceiling, and they
  kept deferring to it. Only followers raised their promise toward such an epoch, and now candidates do too.
- Forged appends left an epoch stuck, although every server still answered its pings. So a revocation now opens a new epoch. Our first
  version confirmed the revocation and reopened the epoch afterwards, and failed in 1 of 250 seeds: a forged configuration with
  a huge revision made the servers ignore the confirmed change. The revocation is now carried out only in the new epoch.
- A forced removal waited for lost steps to be recomputed, which never happens in a run that has been made to fail.
- A report of too little memory crashed a leader that had not planned a step yet, in 1 of 500 seeds.
- When a forged configuration had barred every server, the removal of the revoked one never ended, in 1 of 500 seeds. Bars on half of the
  pool or more are now ignored.
