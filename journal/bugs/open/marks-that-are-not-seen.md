# A snapshot in a server's folder has only the mark of its day, and `numpy.load` shows no mark

**Found by.** Independent readings of the code and the guides (models).

**How it shows.** After a revocation, a snapshot that is copied straight from a server's folder looks sound. One that was written during a doubt keeps its mark after a recheck. A download has the present mark.
A `.npy` has its mark as a comment in its first line, which `numpy.load` passes over. The answer's header has it too, and the command line warns.

**Why the snapshot stays.** No fix is possible. A copy that was taken before the revocation, or from a server that is switched off, is out of the pool's reach.
To rewrite the stored files would cover only the rest. It would also give up the rule that a snapshot never changes, on which receipts, repair and archives rest.

**Why the `.npy` stays.** Five other places for the mark were tried, with NumPy 1.24.2 and 2.5.4. None makes `numpy.load` warn, and each breaks plain programs whenever a revocation marks all steps.

| Place | Result |
|---|---|
| A further key in the header | `numpy.load` refuses the file |
| Metadata of the type | The same |
| A title for the first field | It shows in the type, but `numpy.concatenate` with a sound step's array fails |
| A further field of length 0 | The same |
| A named view of a plain array's type | It shows in the type, but saving and loading the array turns its numbers into records |

A `.npz` has the mark as an array, and the Python package asks only for those.

**The tests.** `tests/known_issues/test_marks_that_are_not_seen.py`.
