# `bound` can give a diffuse host the centre of a compact passer (open)

**Found by.** An independent tester of the fixes (a model).

**How it shows.** A compact satellite passes through a diffuse host a little too fast to be bound. The host's mass is right, but its centre is near the satellite's, and its velocity is that of neither. That showed in seven of eight scenes, and release 0.6 errs too.

**The likely cause,** by reading. The passer's slowest particles are bound in the host's frame, and deepen the potential there, so `find_nucleus` chooses them.

**What was tried.** Nothing yet.

**The test.** `test_a_passer_does_not_move_its_hosts_centre` in `tests/known_issues/test_lone_discs_and_passers.py`.
