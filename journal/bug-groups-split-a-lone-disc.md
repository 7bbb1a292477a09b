# `groups` can split a lone disc of few particles (open)

**Found by.** An independent tester of the fixes (a model).

**How it shows.** A rotating Kuzmin disc of 4,000 particles, with no halo, is wholly bound. In 8 of 25 such discs `groups` gave two halves, or left 20 to 30% in no group. Two discs of 20,000 were right, and release 0.6 is worse.

**The likely cause,** by reading. An off-centre model of half the disc is not taken for a patch, since that needs a heavier rival, and nothing regrows a model in the step `since`.

**What was tried.** Nothing yet.

**The test.** `test_a_lone_disc_is_one_group` in `tests/known_issues/test_lone_discs_and_passers.py`.
