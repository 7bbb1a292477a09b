# The referee checked only the newest of the steps that were shown together

**Found by.** An independent review of 951aeee.

**How it showed.** By reading: a new epoch shows its adopted steps all at once, and only the last of them was checked for two copies. No bug of the product hid behind this.

**The cause.** The referee looked at the disks once for each append, for its newest step.

**The fix.** When an epoch first shows several steps, the referee rebuilds each of them from the disks.

**The test.** The planted bug `adopted-on-one-copy`.

**The cost.** None for the product.
