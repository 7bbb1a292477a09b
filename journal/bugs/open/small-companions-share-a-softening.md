# Several small companions share the least of their softenings (open)

**Found by.** The author of [galaxies among others](../../decisions/galaxies-among-others.md) (a model).

**How it shows.** An encounter has a host, a dwarf and a star cluster. Both companions get type 4, so the dwarf has the cluster's softening, which is far finer than it needs. The command says so. Its forces are right for that softening, but it relaxes sooner than it would alone.

**The cause.** Softenings go by GADGET's six types, and only type 4 is free.

**What was weighed.** A softening for each galaxy would need a further number for each particle in the store, on the wire and in the tree, and no GADGET snapshot could hold it, so an export would no longer go on with the same bits (P113). P385 fixes one length for each type.

**The test.** `tests/known_issues/test_inputs_with_two_meanings.py` has it beside the other limits of inputs.
