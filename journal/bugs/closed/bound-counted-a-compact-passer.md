# `bound` counted a compact passer as part of its host

**Found by.** An independent tester of the fixes (a model).

**How it showed.** A satellite with the mass 0.3 and the scale 0.1 passes through a Plummer sphere with the mass 1 and the scale 3. At up to 1.65 times the escape speed, `bound` gave both as one system, at the satellite's centre, against P287. Once the host also lost 38% of its particles.

**The cause.** The passer's own gravity keeps its particles bound in the common frame, so a direct unbinding keeps them too. The test of whole clumps takes the host for a point, which is far too deep within it.

**The fix.** About each nucleus of the result, `bound` looks for a sphere whose contents escape from the rest. It unbinds the two parts by themselves. If their orbit has positive energy in the true potential, the heavier one is the answer (`find_passing_pair`).

**The result.** We tried 216 scenes, with three masses, three scales, four distances and six speeds, and developed the fix on them. From 1.3 times the escape speed on, no host now keeps over 15 of a passer's particles. At 0.8 times, nothing changed.
At 1.1 times, 6 of 36 are still one system. Those speeds are for ideal spheres, and we did not compute the six pairs' true energies. In 128 steps of six mergers, no mass changed.

**The test.** `test_a_compact_satellite_is_part_of_its_host_only_below_the_escape_speed`.

**The cost.** A search for peaks in each query, and four more unbindings for each such sphere. At most four passers are taken out.
