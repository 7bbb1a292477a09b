# An encounter moved a galaxy from a file out of its halo, and solved orbits without that halo

**Found by.** An independent tester (a model), in release 0.8. The orbits were a known limit.

**How it showed.** A disc was made in an external halo and saved. As the first galaxy of an encounter in that halo, it started 8.5 kpc from the centre, at 32 km/s. A satellite with a given `pericentre` got the speed for the disc's own mass alone, and plunged far deeper.

**The cause.** The rule that centres a first galaxy left out galaxies from files, since it asked for the keys of a built-in one. The solver of orbits knew only the galaxies.

**The fix** is version 6 of the model. A file has a halo if it has particles of type 1, and its scale is the radius that holds a quarter of its mass. The same rule then applies to it.
If the first galaxy is centred, the orbits are solved again, with the potentials as a rigid, round mass that has their mean pull in the orbit's plane and causes no friction. That mass ends at the apocentre, or where an unbound orbit starts, since a logarithmic potential has no speed of escape.
If the first galaxy is not centred, the command prints the keys that would centre it.

**What is left.** Galaxies that together orbit in a potential still get their mutual orbit without its tides, and the command says so. No pericentre is defined there: the pair may never meet.

**Its cost.** Each such orbit takes 16,000 evaluations of the potentials, or a few milliseconds. Older versions of the model keep their particles.

**The test.** `tests/cli/test_files_in_external_potentials.py` integrates the satellite's orbit itself.
