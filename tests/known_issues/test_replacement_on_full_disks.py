"""P88: `--replace` deletes nothing until the new run has committed a step beyond its first."""

from support.known_issue import known_issue
from support.program import driftwell, wait_until
from support.stored_steps import get_json, pool_of


def test_a_run_that_needs_an_older_ones_room_deletes_nothing_before_its_step(tmp_path):
    file = tmp_path / "ic.hdf5"
    driftwell("evolve", "--ic", "plummer:n=60000", "--steps", 0, "--out", file)
    with pool_of(tmp_path, "abc", "--disk", "20MB") as labs:
        def replace(name, *flags, check=True):
            labs.operate("submit", "--ic", file, "--name", name, "--replace", "--steps", 2, "--accuracy", 0.01,
                         "--scratch", tmp_path, *flags, check=check)

        for name in "first", "second":
            replace(name)
            wait_until(lambda: [(run["name"], run["step"]) for run in get_json(labs, "/v1/runs")["runs"]]
                       == [(name, 2)], "the replacement")
        # The third run fails at its first step.
        replace("third", "--external", "plummer:mass=1e12,scale=1e-3", "--dt", 1e6, check=False)
        recoverable = get_json(labs, "/v1/runs?current=1").get("recoverable", [])
        with known_issue("replacement-on-full-disks-deletes-early"):
            assert [run["name"] for run in recoverable] == ["first"]
