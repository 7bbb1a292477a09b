# `bound` gave a diffuse host the centre of a compact passer

**Found by.** An independent tester of the fixes (a model). Release 0.6 errs too.

**How it showed.** A compact satellite passes through a diffuse host a little too fast to be bound. The host's mass was right, but its centre was near the satellite's, and its velocity was that of neither.

**The cause.** About a twentieth of the passer's particles are, for a moment, slow in the host's frame. They are bound by their energy, and so close together that they were the host's deepest.

**The fix.** `bound` already looked for a passer near the centre. Now the two get models, as in a catalogue, and the centre and velocity come from the members at which the host's is denser (`dynamics/groups/passers.h`).
In ten such scenes the centre was up to 2.0 off along the line to the passer, and is now at most 0.14 off, for a host with the scale 3.

The mass and the members still go by energy alone, as the manual says. If most of the satellite is bound, it is the system's deepest nucleus, as before.

**The test.** `test_a_passer_does_not_move_its_hosts_centre` in `tests/cluster/test_lone_discs_and_passers.py`.

**The cost.** Two more unbindings, if a passer near the centre may hold any member.
