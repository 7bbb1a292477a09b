"""`run --dir` ends if a run that it has brought back cannot be recomputed."""

from support.program import FAULTY_BINARY, driftwell, wait_until
from support.runs import Runs


def test_the_command_says_which_step_is_lost_and_ends(start_pool):
    """Faulty servers have computed the run, so no sound one gives its digests again."""
    flags = "--ic", "plummer:n=500", "--name", "old", "--steps", 20, "--keep-every", 10, "--audit-share", 0, "--stay"
    runs = Runs(start_pool(*flags, binary=FAULTY_BINARY, env={"DRIFTWELL_FLIP_FORCE_BITS": "1"}))
    old = runs.wait_for("old")["id"]
    runs.operate("submit", "--replace", "--name", "new", "--ic", "plummer:n=50", "--steps", 3, "--audit-share", 0)
    runs.wait_for("new")
    wait_until(lambda: list(runs.listed()) == ["new"], "the old run to go")
    runs.operate("delete", "new")
    runs.pool.stop()
    for file in runs.pool.dir.glob("servers/*/store/slices.*"):
        file.unlink()

    ended = driftwell("run", "--dir", runs.pool.dir, "--run", old, "--steps", 20, "--threads", 1, check=False,
                      timeout_s=60)
    assert ended.returncode == 1 and "is lost, and cannot be recomputed" in ended.stderr, ended.stderr
