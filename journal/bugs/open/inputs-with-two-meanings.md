# Some faulty inputs equal valid ones, and are accepted (open)

**Found by.** Independent testers (models), in releases 0.6 and 0.7.

| The faulty input | What it is taken for | The valid input with the same bytes |
|---|---|---|
| A cosmological cutout that was centred and has lost its header | An isolated system, which lacks the Hubble flow | Two galaxies that approach at 21 km/s |
| A half-written file that was closed cleanly | A whole file | Massless tracers round one body, or a component at rest |
| A list of IDs with the title `0`, as pandas writes an unnamed column | A list with the ID 0 too | A list that begins with the ID 0 |
| A table of IDs with one row and several columns | A list of all its numbers | IDs on one line |
| An ID that was once a `float32`, written out in full | Another ID | That other ID |

**What was tried.** Every sign that can tell two such inputs apart is used: see [cosmological files](../closed/cosmological-files-without-a-header.md), [half-written tables](../closed/half-written-table.md) and [lists](../closed/columns-of-a-list-were-mixed.md).

**Why no fix is possible.** A reader sees only the bytes. Refusing the faulty input refuses the valid one too, and P89, P378, P379 and N73 promise to accept those. `tests/cli/test_files_with_two_meanings.py` writes both files of a pair, and checks that no byte differs.

**The tests.** `tests/known_issues/test_inputs_with_two_meanings.py`.
