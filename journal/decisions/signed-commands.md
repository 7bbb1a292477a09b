# The operator signs, and sends no secret

## The problem

An independent audit of the first release found three ways to take a pool.

- A lab started the stock server with `--url http://my-listener`. The next upload or branch sent the founder's token there,
  in plain text. That token never expired, and could not revoke itself.
- With one invitation and no server, two messages made a new operator's token and deleted the founder's. The leader obeyed
  any peer, and logged nothing.
- If the token file was lost, the pool's key could not make another.

## What an operator sends

| Option | Why not, or why |
|---|---|
| A short-lived token for each upload | It mends uploads only. Every other command would still hand a lasting secret to whichever seed answers. |
| Client certificates in TLS | They prove the sender to one server only, and the leader would have to take that server's word. Loopback has no TLS. |
| An operator's token that is also the seed of a signing key | It would keep one secret for each operator. But people put the token in `curl` and in Prometheus to read, and so would give the key away. |
| **Each request is signed** | Chosen. One mechanism covers commands, uploads and reading, and the leader can check the very same signature. |

The pool already had a key that every server trusts, so nothing new has to be handed out. Tokens now only read. The price is
that a second operator has two files, and that the operator's clock must be within five minutes of the servers'.

A time limit alone would let the server that received `pause` repeat it after `resume`. We considered a counter that each
command must match, but two operators, or one script with several threads, would keep overtaking each other. So each signature
has a random nonce, and the cluster configuration lists those of the last minutes. An honest server also repeats a command,
when the leader changes under it. The answer is therefore "unavailable" and not "refused", and the command line signs again.

## Tokens and revocations

Checking signatures on the configuration's notes would stop a hostile leader from forging a token. It would not stop it from
dropping a revocation, or from putting an old record back. So each server merges the records into a list of its own, in which
the highest serial number wins and nothing is deleted. The order in which records arrive does not matter, so the operator can
also give one to the servers directly, and a revocation needs no leader. The list lies with the server's keys, since its data may be
restored from an old backup.

Only the pool's key signs records. If a second operator could, revoking that operator would force a choice between keeping
tokens that a thief had issued with a false date, and undoing the revocations that the operator had made in good faith.

## What it costs

Nothing in a step. A server verifies one signature for each new record, and one for each of the operator's requests.
A token takes about 150 bytes of the cluster configuration in place of about 50, and a revoked one stays there.
