# A guest that had gone held up every restart

**Found by.** Three independent testers (models): of elections, of the operator's tools, and of clients' records.

**How it showed.** All members were back after an outage, but the pool waited, since "the seed job is no member". That took only plain use.

**Cause.** Servers noted guests among their seeds. A guest goes without a removal, so it looked like a member that old disks had forgotten.

**Fix.** No guest is noted as a seed. A stored seed does not count if the server's own log lists it as a guest, and it is dropped once the
server has caught up, unless the given invitation names it. Forgetting all stored seeds would have removed a guard against forks. For what
remains, `trust-disks` ends the wait, and `remove NAME --force` strikes the name off for good.

**Test.** The first three tests in `tests/cluster/test_former_guests.py`.

**Cost.** A pool of 0.6 that has such a seed, and is upgraded during an outage, may need `trust-disks` once.
