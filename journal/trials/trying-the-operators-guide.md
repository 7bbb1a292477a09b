# Trying the operator's guide

In an independent trial, a tester who had not read the code followed [the guide](../../docs/operating/operating.md) on six one-core virtual machines: an operator and
five unprivileged servers in three labs, four with the tarball and one with the Debian package. The pool formed on 7d9492d,
ran a merger of 4 million particles, took in two servers, lost its founder for good, and was upgraded in turn to a065fb1.
It also went through `doctor`, `/metrics`, a pause, `leave`, `remove`, a researcher's token, a wiped `--dir`, and the
revocation of a token and a server. Servers left in 2.8 to 5.4 s. All 864 digests, on each of the three servers that remained,
were those of `evolve`.

Those machines had no systemd, so the service was tried on an emulated Debian 12 machine, in a pool with two other servers.
It joined, worked and voted, came back after a package upgrade and after SIGKILL, and stayed down after `leave` and after
revocation. The 4,724 digests that the history kept of 5,240 steps were those of `evolve`.

The trial found two faults, since mended: `DRIFTWELL_POOL` overrode `--pool` in most commands, and a seed that was gone
delayed every command by 15 s. It did not try firewalls, address translation, the owner's limits, another disk under the
service, a run from a file, or an upgrade between protocols.
