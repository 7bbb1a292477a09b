# In `groups`, a compact satellite at rest took its whole host

**Found by.** The author of [the fix for passers](bound-took-a-passers-centre.md) (a model), in that fix's trials.

**How it showed.** A satellite with the mass 0.3 and the scale 0.1 rests 2 or 4 from the centre of a host with the mass 1 and the scale 3. In 8 of 19 such scenes, `groups` listed one group, at the satellite's place.

**The cause.** The satellite's model has the deeper potential, so it was fitted first, and grew into the host. If the host got its model in the same round, each then left the particles to the other, and the host's dissolved.

**The fix.** A model does not grow in the round in which a heavier one that holds it is first fitted. And in the first round, a compact model away from such a host's middle waits for the host, if it has spread into it.

**The result.** With the fix's first version, one of the 19 was still one group. Its satellite [lies within the host's scale radius](groups-merged-a-cored-host.md). Twenty new scenes with the distance 4 all had both counts within 2%.

**What failed.** With the first rule alone, one scene in 30 went wrong, since the satellite had taken a third of its host in its very first fit.

That first version made every compact satellite wait. An independent tester (a model) then found a host lost in 6 of 10 scenes that had been right, where a satellite with the mass 0.15 and the scale 0.1 circles at 2.5.
Logs of the fits showed that the host's model, with no rival there, slid onto the waiting satellite. Now a satellite waits only if its half-mass radius has passed a tenth of its host's.
Of 16 such scenes, 10 were wrong before, and none is now. Of 40 with a satellite at rest, one was wrong, and none is now. Half of each set played no part in choosing the rule.
Never waiting spoiled one of 20 scenes at rest. Undoing the host's second fit mended only one of seven, since it mostly slides in its first.

**The tests.** `test_a_compact_satellite_at_rest_does_not_take_its_host` and `test_a_host_does_not_slide_onto_its_compact_satellite` in `tests/cluster/test_lone_discs_and_passers.py`.

**The cost.** A round or two more of fits in such a step.
