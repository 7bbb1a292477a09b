"""A `leave --dir` that succeeds leaves every promised copy behind, unless the server is only restarting."""

from support.program import driftwell
from support.snapshot_copies import holders, write_snapshot
from support.stored_steps import pool_of, survives_loss_of_any, wait_for_step


def test_kept_steps_have_two_copies_when_the_command_ends(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        labs.operate("submit", "--ic", "plummer:n=8000", "--steps", 10, "--keep-every", 5, "--balance", "fixed")
        wait_for_step(labs, 10)
        driftwell("leave", "--dir", tmp_path / "d")
        others = [labs.servers[name] for name in "abc"]
        assert survives_loss_of_any(1, others, [5])


def test_snapshots_are_copied_too_but_not_for_a_restart(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        write_snapshot(labs, 6000)
        before = holders(labs)
        assert any("d" in copies for copies in before.values())
        driftwell("leave", "--dir", tmp_path / "d", "--restart")
        assert holders(labs) == before
        assert labs.servers["d"].wait() == 0
        labs.servers["d"].start()
        labs.wait_for_members(*"abcd")
        driftwell("leave", "--dir", tmp_path / "d")
        assert min(len(set(copies) - {"d"}) for copies in holders(labs).values()) >= 2
