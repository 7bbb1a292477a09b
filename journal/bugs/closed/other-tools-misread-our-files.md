# yt and GADGET-4 misread some of our files

**A neighbour's parts.** Asked for `disc.v2.0.hdf5`, yt 4.1.4 read `disc.0.hdf5`, because it cuts a name at its first dot and adds `.N.hdf5`.
The writer now refuses such a name for a split snapshot. Renaming the output would have surprised the script that asked for it.

**A galaxy in the middle of a box.** With a `BoxSize` of 0, yt's domain runs from 1.05 times the least coordinate to 1.05 times the greatest.
For a galaxy at 50,000 that holds nothing. Copying the input's box is not enough: a galaxy about the origin with a leftover box would lose 7/8 of its
particles, and yt wraps a particle beyond the box back into it. A box from the bounds alone fails as soon as one particle crosses a lower face.
So a run keeps the box in which its input lay, and each snapshot corrects it by its own bounds (`formats/box_size.cpp`).
No header can describe a galaxy that lies wholly at negative coordinates, so that still needs `bounding_box`.

**Totals beyond 2^32.** GADGET-4 reads `NumPart_Total` as 64 bits and has no high word. SWIFT reads 64 bits too, and adds the high word. So the whole total
with a high word of 0 suits both, and the whole total with the true high word would mislead SWIFT. A reader of 32 bits, such as GADGET-2, now gets a wrong
total beyond 2^32 particles of one type; no header suits all three. Smaller totals are written as before. This comes from reading those codes, which we did not run at that size.

**Tests.** `tests/cli/test_other_tools.py`, which fails with release 0.5.0, and `ATotalBeyond32BitsIsRightWithOrWithoutTheHighWord`.
