# A late release that named no pin took a newer pin's step off the disks

**Found by.** An independent review of the promises (a model).

**How it shows.** A proxy holds a `DELETE …/pin` without `?pin=NUMBER`, and delivers it after its client has pinned the step again. The new pin ends. The step stays
owed for that pin's time, so a query waits for a replay and gets no 410.

**Why it stays.** The late request has the same bytes as a new one, which must end the pin. [An earlier attempt](release-held-up-by-the-network.md) failed on that.
The command line and the Python package always name the pin.

No fix is possible within the promises. P331 has a release without a number end the pin, so a server can neither refuse nor ignore one, and HTTP gives a request no date of sending.

**How it was closed.** Such a release still ends the pin, as P331 demands. But with [claims and leases](../claims-and-leases.md), its lease now lasts for the rest of the pin's time, and keeps the step on disk until the room is needed. So in a pool with room, the pin's owner can still read the step at once. Its copies are no longer repaired, and on disks that fill it is evicted and restored on demand. `tests/cluster/test_late_releases.py` checks both.
