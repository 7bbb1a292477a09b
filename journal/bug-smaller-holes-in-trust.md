# Smaller holes in trust (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A server with an empty disk or a slow clock [must believe a member about an expired invitation](bugs/expired-invitation-enrols.md). A `trust-disks` that no present server knows [is ranked only by its date](bugs/trust-disks-from-the-future.md). The pool's key cannot be replaced if it leaks.

**What is left to do.** No fix was tried.

**The test.** None yet.
