# One faulty server got sound ones barred

**Found by.** An independent tester of the core (a model).

**How it showed.** With one faulty server of six, a sound one was barred in 4 of 40 pools.

**Cause.** The auditor worked out the moments of opened cells from their contents, but its subject had used the moments that their owner sent. Only the centre and the radius of the two had been compared.

**Fix.** A server compares all moments when a cell's contents arrive. Cells that differ are listed at the end of its sample, with the moments that it used, so the sample passes. Its step is then given up, since some server has computed wrongly.

**Test.** `src/gravity/misfit_test.cpp`, in which one server publishes other masses than it serves. It uses a new method, so it was not run on 0.6. The tester's script convicted no sound server in 54 pools, which are too few to prove much.

**Cost.** One comparison for each fetched cell. A sample without such cells has the same bytes as before. An auditor of 0.6 does not read the list, so the bug lasts until the upgrade is complete.
