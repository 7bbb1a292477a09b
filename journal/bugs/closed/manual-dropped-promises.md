# The shorter manual dropped promises

**Found by.** A reading of the shorter manual against the fixed list of release 0.8's promises.

**How it showed.** About a hundred promises were gone from the guides or had lost a clause, among them the rule that centres an encounter's first galaxy, and what `--stay`, `revoke --undo` and a release without a number do. One promise about samples had been narrowed for edited branches.

**The cause.** The manual was cut by a third without that list at hand.

**The fix.** The guides state them again, and the promise about samples has its words back. Some fine points are left to `--help`, the Python package's own help and `/v1/openapi.json`, and all of them are in `tests/promises.md` and `tests/further-promises.md`, whose rows have not changed. The product did not change, so there is no test.
