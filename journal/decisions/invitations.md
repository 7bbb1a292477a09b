# An invitation is a lab's own certificate authority

Servers sign their own certificates, and the replicated membership decides who is welcome.

## The problem

Hundreds of servers must join at once with one file for each lab. Invitations must expire while members stay,
certificates must renew themselves, no lab may pass as another, and a revocation must reach open connections.

## Options

Weighed on paper.

| Option | Against |
|---|---|
| A secret in the invitation, traded with the leader for a certificate | Any server can lead, so every lab would hold the pool's key. It also needs a port that answers callers who have no certificate. |
| The same, with an issuing service run by the operator | One more thing that must be up, or certificates lapse in the middle of a run of weeks |
| A certificate for each server, made by the operator | Not one command, and no renewal |
| A lab authority that expires with the invitation | Its servers' certificates would expire with it |
| **A lasting lab authority that carries a deadline for enrolment** | A stolen server holds its lab's key |

We took the last. The pool's key stays with the operator, offline. TLS proves the lab, and the charter does the rest: it
binds each name to a lab and a key, and after the deadline only those keys are welcome. So the deadline, and not the
certificate's 30 days, is what limits the use of a stolen lab key. [security.md](../../docs/concepts/security.md) lists what is left.

200 servers of ten labs that started at once, on a shared 32-core AMD EPYC virtual machine, were all enrolled after 3.1 s.

## Details that took a second thought

- **An old charter must not lock its holder out.** A server that was away may know none of today's members, whose
  invitations have all expired. So the deadline is enforced only while a server has a leader.
- **etcd cannot ask the charter.** It does read a revocation list at each handshake, and compares serial numbers along the
  whole chain. We derive serial numbers from names, so that every server can write that list from the charter alone.
- **Founding is explicit.** If the first seed founded a pool whenever its disk was empty, losing that disk would start a
  second pool. `--found` leaves a mark beside the server's key, and does nothing the next time.
