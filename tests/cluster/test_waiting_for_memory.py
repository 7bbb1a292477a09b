"""A run or a replay that waits for memory takes none, and stops no other."""

import signal

from support.program import wait_until
from support.stored_steps import alerts_with, get_json, pool_of

MEMORY = 64_000_000 + 260 * 5000 * 4 // 3  # For 5,000 particles, with what the process and its clients take.


def wait_for_last_step(labs, run, step):
    wait_until(lambda: labs.request_succeeds("a", f"/v1/runs/{run}/steps/{step}"), f"step {step} of {run}")


def test_a_side_run_advances_beside_a_run_that_cannot_fit(tmp_path):
    with pool_of(tmp_path, "abc", "--memory", MEMORY) as labs:
        labs.operate("submit", "--name", "large", "--ic", "plummer:n=30000")
        wait_until(lambda: "of memory" in (labs.status().get("waiting") or ""), "the large run to wait")
        labs.operate("submit", "--name", "side", "--ic", "plummer:n=500", "--share", 0.2, "--steps", 5)
        wait_for_last_step(labs, "side", 5)


def test_a_replay_that_cannot_fit_says_so_and_lets_others_pass(tmp_path):
    with pool_of(tmp_path, "abcd", "--memory", MEMORY) as labs:
        for name, particles in ("small", 500), ("large", 16500):
            labs.operate("submit", "--name", name, "--ic", f"plummer:n={particles}", "--steps", 6)
            wait_for_last_step(labs, name, 6)
        labs.servers["d"].signal(signal.SIGTERM)
        labs.servers["d"].wait()
        for name, step in ("large", 1), ("small", 3):
            path = f"/v1/runs/{name}/steps/{step}"
            wait_until(lambda: labs.request("a", f"{path}/replay").status == 410, "the step to be gone")
            assert labs.request("a", f"{path}/replay", b"").status == 202
        wait_until(lambda: get_json(labs, f"{path}/replay")["stage"] == "ready", "the small replay")
        wait_until(lambda: alerts_with(labs, "A replay of run large waits"), "the alert")
