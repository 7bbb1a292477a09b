# Units and masses were changed in silence

Five faults had one cause: nothing told a value that someone had stated from a default. Now a stated value is kept or converted, or the input is refused.

| How it showed | What happens now | What we decided against |
|---|---|---|
| A SWIFT file in solar masses, run with G = 43007.1, had gravity 1e10 times too strong. | Only a unit that nobody stated gives way to G. Exports and branches state all three. | Replacing the user's G, which is the same fault the other way round. |
| h was replaced by 1, so masses fell by 32%. | The units of length and mass are divided by h, which leaves G and every bit alone. | Writing h out again: yt ignores it when `OmegaLambda` is 0, and every answer and record would need it too. |
| `Masses` of zeros overrode `MassTable`. | The file is refused unless `--masses-from` chooses. | Following GADGET, which would give an old input other bits in silence. |
| With `--unit-mass` in solar masses, `galaxy` had a bulge of 0.9 solar masses. | The model's text gains `unit_length` and `unit_mass`, which convert its defaults and limits. A stored text lacks them, and keeps its particles. | Refusing unless every mass and length is given. Also converting `merger` and the spheres, which stand for no real object. |
| Python's `submit` dropped the units of arrays, and made a run 1e10 times too heavy. | It converts them, and states all three units. | Converting by the libraries' exact constants: unyt's Sun is 0.03% lighter than GADGET's, so a round trip would change the masses. |

Dividing every file's units by h would have been wrong. GIZMO's own units in CGS are already divided by it, and SWIFT's are free of it.

`verify` refuses none of these inputs, since the digests say whether it has the true one. So older records still verify.

**Tests.** `tests/cli/test_units_and_masses.py` and `tests/python/test_inputs_on_a_pool.py`. They fail with release 0.5.0.
