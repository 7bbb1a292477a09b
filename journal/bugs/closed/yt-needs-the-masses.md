# `Step.yt` failed on gas unless the masses were among its fields

**Found by.** An independent tester of the clients.

**How it showed.** `yt(fields=["coordinates"])` raised a `KeyError` for `Masses`, in a run with type 0 and other units than GADGET's.

**The cause.** yt reads the masses and [the density](yt-needs-a-density.md) of such gas when it opens the file, and the density is written only beside the masses.

**The fix.** `Step.yt` always asks for the masses.

**The test.** `test_gas_in_other_units_opens_in_yt_with_any_fields`. It fails with release 0.3.0.

**The cost.** Up to 16 more bytes a particle.
