# A satellite's group took a patch of a disc that a rigid halo holds

**Found by.** An independent tester of the fix for resting discs (a model). Release 0.8 was right in both scenes.

**How it showed.** A satellite 100 kpc from a light disc was 16 to 29% too heavy. A dwarf 10 kpc above one was no group at all.

**The cause.** Such a disc binds almost nothing, so it counted as the lighter system, and all of it was offered to the satellite as debris. In the satellite's frame a patch of it stayed bound. Where that outweighed the dwarf, the whole result was dropped as a patch.

**The fix.** A source that never held most of its mass offers nothing to a smaller source to which it is not bound.

**The cost.** None in time.

**The test.** `test_a_satellite_takes_no_patch_of_a_disc_that_a_rigid_halo_holds`.

**What is left.** [A heavy satellite, and `bound`, can still take such a patch](../open/satellite-takes-a-patch.md).
