# Cosmological files that do not say so are evolved as isolated (open)

**Found by.** An independent reading of the journal, and then a tester (both models), in 0b7dbf46.

**How it shows.** A Tipsy box in kiloparsecs, a halo whose header has no cosmology, and a halo of 100 particles with a whole header are accepted.

**The likely cause.** [The signs of a cosmology](bugs/cosmological-input.md) need Tipsy's usual units, a header, or about 1,000 particles.

**What is left to do.** No fix was tried. The test for the Hubble flow could be applied to any file whose time is 1, but an isolated system that is collapsing at about that rate would then be refused.

**The test.** `tests/known_issues/test_files_that_are_misjudged.py`.
