# `remove --force` with a mistyped name succeeded in silence

**Found by.** An independent tester of the operator's commands (a model).

**How it showed.** The command printed nothing and ended with 0, so the operator could believe that a server had been removed.

**The cause.** A forced removal takes any name, so that the operator can strike off a seed that is no member.

**The fix.** The command says that no member has the name, and that none was removed. It still ends with 0. It cannot refuse, since a seed may be known only to the server that was given it with `--seed`.

**The test.** `test_a_forced_removal_says_when_it_has_removed_no_member` in tests/cluster/test_former_guests.py.
