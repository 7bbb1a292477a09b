# A logarithmic axis over negative values overflowed a signed integer

**Found by.** An independent review of 951aeee.

**How it showed.** The sanitizer stopped a server in `portable::log`. Release builds threw the result away, and answered rightly.

**The cause.** The vectorised loop took the logarithm of every value before it asked whether the value was in range.

**The fix.** A value outside the range is replaced by the range's low end first.

**The test.** `ALogarithmicAxisLeavesNegativeValuesOut` in `src/query/holder/scan_test.cpp`. Without the fix it fails only under the sanitizer.

**The cost.** None.
