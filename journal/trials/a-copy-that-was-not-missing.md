# A check of copies failed, although no copy was missing

`tests/faults/departures.py --seed 8218` [once could not export](checking-hedges-and-side-runs.md#the-failed-check) the pinned step 1517 from copies of six frozen folders, with one left out. Only the logs and the final folders were kept.

## Both copies were there

The step has 18 slices. The final folders show that each was on two of the six at the freeze, in one of two ways.

- A server has a base whose file was written 11 s before the freeze. That accounts for seven copies.
- A server has the slice's change in its log, and a base that it compacted after the freeze. That accounts for 29 copies. A fetched base carries the epoch in which it came (`copied_in`), and these carry none.
  So each was rebuilt from that server's own base and changes, which checks the digest. A change is stored only while its parent is, and nothing adds changes to an old step. So the whole chain was on the disk at the freeze.

One of the six, s5, was killed as the freeze ended. It rebuilt its four from a fresh index of its folder, as `export` would. The removal played no part, since none of these 36 copies was on the removed server.

## Why the export failed is not known

| Guess | Trial | Result |
|---|---|---|
| The journals at the freeze misled `export` | Five journals cut back to the freeze, and to 1, 2 and 4 records before it | All 24 exports passed |
| The sixth journal, that of s5, lacked the commit | Its next process's first record, which is what it read | It has every commit up to 1584 |
| `export` misreads logs that are being written | A new pool with scrambled plans, frozen 59 times, and a recent step exported without each folder | All 354 passed |
| `export` fails at random under load | 2,000 exports, eight at a time on four cores | All passed |
| The kernel killed it | The kernel's log | Nothing at that time |

The check itself could give this verdict without any fault of the pool. It passed over every error while it copied the folders, as on a full disk, and it took any status but 0 for a missing copy, even that of a signal.
Either would fit, and the record can show neither. Both are now errors of the check, and a failed check keeps the folders that it copied. The product was not changed, so there is no test that fails before a fix.
