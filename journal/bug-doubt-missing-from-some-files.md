# Some saved files cannot show that their step is not sound (open)

**Found by.** An independent reading of the journal and the guides (a model), in 0b7dbf46.

**How it shows.** A PNG and a `.npy` are marked only by the answer's header. The lines of `steps.jsonl` that were written before a doubt arose have no mark.

**What is left to do.** A PNG could carry the mark as text. A `.npy` has no place for it, so it would have to be refused without a parameter.

**The test.** None yet.
