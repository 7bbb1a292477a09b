"""A stopped run does not go on in room that other runs have been given."""

import itertools

from support.program import wait_until
from support.stored_steps import get_json, pool_of


def test_a_stopped_run_whose_room_is_taken_is_not_extended(tmp_path):
    numbers = itertools.count()

    def has_run(particles, steps):
        name = f"run-{next(numbers)}"
        if labs.operate("submit", "--ic", f"plummer:n={particles}", "--name", name, "--steps", steps,
                        "--accuracy", 1e-2, check=False).returncode != 0:
            return False
        return wait_until(lambda: labs.request_succeeds("a", f"/v1/runs/{name}/steps/1"), "its first step")

    with pool_of(tmp_path, "abc", "--disk", "200MB") as labs:
        assert has_run(450000, 500)
        labs.operate("stop", "--run", "run-0")
        for particles in 400000, 100000:
            while has_run(particles, 1):
                pass
        for steps in ["--steps", 1000], ["--steps", 300], []:
            resumed = labs.operate("resume", "--run", "run-0", *steps, check=False)
            assert resumed.returncode != 0 and "other runs have been given its room" in resumed.stderr
        run = get_json(labs, "/v1/runs/run-0/status")["run"]
        assert (run["state"], run["last_step"]) == ("stopped", 500)


def test_a_run_whose_room_nobody_has_asked_for_is_resumed_even_if_the_pool_has_shrunk(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "200MB") as labs:
        submit = ["submit", "--ic", "plummer:n=200000", "--accuracy", 1e-2, "--name", "large"]
        labs.operate(*submit)
        labs.operate("stop", "--run", "large")
        for name in "abc":
            labs.servers[name].kill()
            labs.start(name, labs.invite(name), "--disk", "60MB")
        labs.wait_for_members(*"abc")
        labs.operate("resume", "--run", "large")
