# A galaxy that cannot bind itself was placed by its compact satellite

**Found by.** An independent tester of [the fix for stripped galaxies](stripped-galaxy-was-misplaced.md) (a model). That fix caused it, and no release has it.

**How it showed.** A file held a galaxy that only an external halo could bind, and a small, dense satellite. The satellite got the orbit.

**The cause.** All unbound mass was taken for debris.

**The fix.** The mass that the clump does not hold is now judged by itself. It may be a host if it is the greater part, has the clump off its centre, and is *settled*: its third quarter lies evenly about that centre.

- A host that supplies over a twentieth of the gravity that holds it gets the orbit, and a line says so. A satellite that heavy would sink before its debris could mix.
- A lighter one cannot be told from mixed debris. Unless the sphere that shrinks from all particles ends in the clump too, the file is refused until `nucleus=host` or `nucleus=clump` says which is meant.
- A settled system is not placed by a deepest well that binds nothing.

**The tests.** `test_a_host_that_needs_an_external_halo_is_not_placed_by_its_satellite` and the two after it, in `tests/cli/test_galaxies_from_files.py`.

**The cost.** One more shrinking sphere for each file, and a key. The mixed debris of a very heavy satellite in a fixed potential passes for a host, as in release 0.6, and needs `nucleus=clump`.

**What failed.** We hoped that the shape alone would decide. We evolved a dwarf on four orbits for 5 Gyr. On three its debris stayed lopsided, with a dipole of 0.18 or more. On a nearly radial one the dipole fell to 0.04, as in a true galaxy.
At first a rotating host still took its satellite's momentum, which was within the noise allowed for rotation. A host's velocity is now measured without the clump.
