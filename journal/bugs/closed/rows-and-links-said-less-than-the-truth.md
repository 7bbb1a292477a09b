# Series of pictures, links and the page's chart gave wrong figures

**Found by.** Independent testers of the fixes and of the page (models).

| How it showed | The cause | The fix |
|---|---|---|
| A series called a picture of 1 particle in 64 exact | Its row dropped the header | The row stores `sample`. A row of 0.6 gives NaN |
| The pictures of a branch mixed its units with its parent's | Python converted only other series | It converts these too |
| `query series` wrote JSON to a `.png` | Nothing compared the two | It is refused |
| In CGS units, a link lost its centre and width | The plus of `1e+22` was read as a space | It is read as a plus |
| The energy error of a short branch left out its first steps | `history?points=` thinned them away | It keeps the commits at each branching |
| On a phone, a galaxy lay under the buttons, and a menu was cut | The controls lay over the picture, and two charts shared a row | The picture lies between the controls, and each chart has a row |

**The tests.** `tests/python/test_rows_of_a_branch.py`, and the last two of `tests/page/test_only_what_is_true.py`.

**The cost.** On a phone the picture is less tall.
