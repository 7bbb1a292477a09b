# Four ordinary inputs and outputs were refused or at risk

**Found by.** Independent testers (models), in release 0.7.

| How it showed | The fix | The test, in `tests/cli` |
|---|---|---|
| SWIFT's initial conditions were refused for lacking `NumPart_ThisFile`, which its manual calls unnecessary. | A single file's totals stand in. | `test_other_tools.py` |
| A galaxy's file whose types each count from 1 was refused in an encounter, before the promised renumbering. | It is renumbered as it is read. That must come first, because samples are drawn by a hash of the IDs. | `test_galaxies_among_others.py` |
| The error for an unknown key of a model listed only the keys that had been read, and so left out `m200` and `x`. | A model also names the keys that depend on others. | `test_galaxies_among_others.py` |
| A first split export named part 0 before the other parts' names were synced. And an export failed where a folder's `fsync` gives `EINVAL`. | The folder is synced in between, and that error is passed over for folders, as the store does. | `test_replacing_split_snapshots.py` |
