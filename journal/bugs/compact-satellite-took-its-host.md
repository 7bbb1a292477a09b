# In `groups`, a compact satellite at rest took its whole host

**Found by.** The author of [the fix for passers](bound-took-a-passers-centre.md) (a model), in that fix's trials.

**How it showed.** A satellite with the mass 0.3 and the scale 0.1 rests 2 or 4 from the centre of a host with the mass 1 and the scale 3. In 8 of 19 such scenes, `groups` listed one group, at the satellite's place.

**The cause.** The satellite's model has the deeper potential, so it was fitted first, and grew into the host. If the host got its model in the same round, each then left the particles to the other, and the host's dissolved.

**The fix.** A model does not grow in the round in which a heavier one that holds it is first fitted. And in the first round, a compact model away from such a host's middle waits for the host.

**The result.** One of the 19 is still one group. Its satellite [lies within the host's scale radius](../bug-wide-satellites-are-missed.md). Twenty new scenes with the distance 4 all had both counts within 2%.

**What failed.** With the first rule alone, one scene in 30 went wrong, since the satellite had taken a third of its host in its very first fit.

**The test.** `test_a_compact_satellite_at_rest_does_not_take_its_host` in `tests/cluster/test_lone_discs_and_passers.py`.

**The cost.** A round or two more of fits in such a step.
