"""A sphere that shrinks by a large factor in each step swamps no server, and a run that cannot fit says so."""

import json

import pytest

from support.consortium import Consortium
from support.program import FAULTY_BINARY, wait_until

COUNT = 200_000
IC = "collapse:n=2e5,seed=3"
NAMES = "abcdef"
FREE_FALL = 0.0479
ROOM = 70_000  # Particles for which each server of the consortium has memory, at 260 bytes each.
MEMORY = 64_000_000 + 260 * ROOM * 4 // 3  # With what the process takes, and the quarter that is left to clients.


@pytest.fixture
def labs(tmp_path):
    with Consortium(tmp_path, NAMES[:3]) as consortium:
        for name in NAMES:
            founds = ["--found"] if name == NAMES[0] else []
            consortium.start(name, consortium.invite(f"lab-{name}"), "--memory", MEMORY, *founds)
        consortium.wait_for_members(*NAMES)
        yield consortium


def test_no_server_is_swamped_even_if_nothing_warns_of_it(labs, reference):
    """With a fixed split the leader asks for no preview until a step has had to be given up."""
    steps, flags = 16, ("--dt", FREE_FALL / 12)
    labs.operate("submit", "--ic", IC, "--steps", steps, "--balance", "fixed", *flags)
    wait_until(lambda: labs.status().get("step") == steps, "the last step")
    commits = json.loads(labs.request("a", "/v1/history").body)["commits"]
    assert max(commit["costs"]["most_particles"] for commit in commits[1:]) <= ROOM
    assert any("more than it has memory for" in labs.log(name).read_text() for name in NAMES)
    labs.assert_digests(lambda last: reference(IC, last, *flags))


def test_a_run_that_cannot_fit_waits_and_says_why(labs):
    labs.operate("submit", "--ic", "collapse:n=1e7")
    wait_until(lambda: "need at least 2480 MiB of memory" in json.dumps(labs.status()), "the reason")


def test_a_run_that_would_take_half_as_much_again_as_the_servers_allow_waits(labs):
    labs.operate("submit", "--ic", f"plummer:n={len(NAMES) * ROOM * 3 // 2}", "--steps", 1)
    wait_until(lambda: "of memory" in json.dumps(status := labs.status()) or status.get("step") == 1, "a verdict")
    assert "of memory" in labs.status()["waiting"]


def test_a_local_run_that_cannot_fit_in_this_machine_is_refused(driftwell, tmp_path):
    done = driftwell("run", "--dir", tmp_path / "run", "--ic", "plummer:n=4e9", check=False)
    assert done.returncode == 2 and "MiB of memory" in done.stderr


@pytest.mark.parametrize("speeds", [pytest.param({}, marks=pytest.mark.roomy, id="measured"),
                                    pytest.param({"binary": FAULTY_BINARY, "env": {"DRIFTWELL_FIXED_SPEEDS": "1"}},
                                                 id="fixed")])
def test_shares_stay_bounded_through_the_densest_moment(speeds, start_pool, reference):
    steps, flags = 30, ("--dt", FREE_FALL / 24)
    pool = start_pool("--ic", IC, "--servers", 8, "--steps", steps, *flags, **speeds)
    assert pool.wait() == 0
    assert pool.digests == reference(IC, steps, *flags)
    # Shares follow the servers' speeds, and some are twice as fast as others.
    assert max(line["costs"]["most_particles"] for line in pool.lines[1:]) < COUNT / 2
