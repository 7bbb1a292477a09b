"""A `leave` that succeeds should leave every promised copy behind, but with --dir it leaves only one."""

from support.known_issue import known_issue
from support.program import driftwell
from support.stored_steps import pool_of, survives_loss_of_any, wait_for_step


def test_kept_steps_have_two_copies_when_the_command_ends(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=8000", "--steps", 10, "--keep-every", 5, "--balance", "fixed")
        wait_for_step(labs, 10)
        driftwell("leave", "--dir", tmp_path / "d")
        others = [labs.servers[name] for name in "abc"]
        has_two_copies = survives_loss_of_any(1, others, [5])
        assert survives_loss_of_any(0, others, [5])
        with known_issue("local-leave-makes-one-copy"):
            assert has_two_copies
