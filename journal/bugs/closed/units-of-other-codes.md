# The units in SWIFT's and GIZMO's headers were ignored

**Found by.** An independent review of 951aeee.

**How it showed.** An input in megaparsecs came out labelled as kiloparsecs, with no message.

**Cause.** The reader knew only GADGET's names for the units, and took them only if all three were there.

**Fix.** Each unit is looked up under the names of all three codes. SWIFT's unit of time gives the unit of velocity.

**Test.** `test_the_units_of_other_codes_are_kept` in `tests/cli/test_inputs_as_they_are.py`.

**Cost.** None.
