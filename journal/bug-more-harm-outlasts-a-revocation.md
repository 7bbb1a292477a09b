# More harm outlasts a revocation (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A hostile leader can set the pool's clock just short of overflow, so that pins and uploads fail. A false snapshot with a matching receipt [is copied](handing-snapshots-over.md), and outlasts its writer. [Invented slices](checking-copies.md) take room. If over half of the disks were emptied during the attack, `revoke` takes the false side.

**What is left to do.** No fix was tried. Followers could bound the clock's advance by their own elapsed time. The rest needs signed quorums.

**The test.** None yet.
