"""A release that a proxy delivers long after its client gave up.

See journal/bugs/closed/release-held-up-by-the-network.md."""

import json

import pytest

import driftwell as package
from support.pool import ask
from support.program import driftwell, wait_until
from support.runs import Runs
from support.stored_steps import get_json, pool_of, status_of, wait_for_step


@pytest.mark.parametrize("route, step", [("pin", 2), ("replay", 2), ("replay", 3)])
def test_a_release_ends_the_pin_that_it_names_and_no_other(tmp_path, route, step):
    """Step 3 is stored only if the disks have room for the recent steps, and these disks are too small."""
    with pool_of(tmp_path, "abc", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 200, "--keep-every", 2)
        wait_for_step(labs, 200)
        wait_until(lambda: status_of(labs)["oldest"] > step, "the recent steps to go")
        url = f"{labs.servers['a'].url}/v1/steps/{step}"

        def insist(method, path):
            def final():
                answer = ask(f"{url}/{path}", labs.token, None, 30, method)
                return answer.status not in (429, 503) and answer

            answer = wait_until(final, f"{method} {path}", 30)
            return answer.status, json.loads(answer.body)

        def pin():
            number = insist("POST", route)[1]["pin"]
            assert insist("GET", "sums")[0] == 200
            return number

        def is_pinned():
            return any(entry["step"] == step and entry["pinned"] for entry in get_json(labs, "/v1/steps")["kept"])

        first = pin()
        assert insist("DELETE", f"pin?pin={first}")[0] == 200
        second, renewed = pin(), pin()
        for late in f"pin?pin={first}", f"pin?pin={second}":
            status, answer = insist("DELETE", late)
            assert (status, answer["pin"]) == (202, renewed) and is_pinned()
        driftwell("query", "unpin", "--step", step, "--from", labs.servers["a"].url,
                  env={"DRIFTWELL_TOKEN": labs.token})
        assert insist("DELETE", "pin?pin=0")[0] == 200


def test_a_release_without_a_number_ends_a_pin_that_was_renewed(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 4, "--keep-every", 2)
        wait_for_step(labs, 4)
        url = labs.servers["a"].url + "/v1/steps/2/pin"
        for method in "POST", "POST", "DELETE", "POST", "DELETE":
            assert wait_until(lambda: (now := ask(url, labs.token, None, 30, method).status) != 503 and now, method, 30) == 200
        wait_until(lambda: not any(entry["pinned"] for entry in get_json(labs, "/v1/steps")["kept"]), "the pin to end", 30)


@pytest.mark.parametrize("route", ["pin", "replay"])
def test_a_step_is_answered_for_its_pins_time_after_a_release_that_may_be_late(tmp_path, route):
    """A release that a proxy has held up reaches the server as the same bytes as a new one."""
    with pool_of(tmp_path, "abc", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 3 if route == "pin" else 200)
        wait_for_step(labs, 3 if route == "pin" else 200)

        def insist(method, path):
            url = f"{labs.servers['a'].url}/v1/steps/3/{path}"
            return wait_until(lambda: (now := ask(url, labs.token, None, 30, method)).status not in (429, 503) and now, url)

        for _ in range(2):
            assert insist("POST", f"{route}?seconds=3600").status in (200, 202)
            sums = insist("GET", "sums")
            assert sums.status == insist("DELETE", "pin").status == 200
        labs.operate("resume", "--steps", 400)
        wait_for_step(labs, 400)
        wait_until(lambda: insist("GET", "replay").status == 410, "the step to leave the disks", 150)
        again = insist("GET", "sums")
        assert (again.status, again.body) == (200, sums.body)


def test_a_pin_that_names_no_run_follows_the_default_run(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=50", "--name", "parent", "--steps", 10, "--keep-every", 2, "--stay"))
    runs.wait_for("parent")

    def pin(step, run=None):
        answer = runs.ask(run, f"steps/{step}/pin?seconds=3600", "POST")
        assert answer.status == 200
        return json.loads(answer.body)["pin"]

    for step in 2, 4, 6:
        pin(step)
    through_parent = pin(8, "parent")
    runs.operate("submit", "--branch", 10, "--name", "branch", "--steps", 11)
    runs.wait_for("branch")
    for step in 2, 8:
        pin(step)
    for release in "steps/2/pin", f"steps/4/pin?pin={pin(4)}", "steps/6/pin":
        assert runs.ask(None, release, "DELETE").status == 200
    partial = runs.ask(None, "steps/8/pin", "DELETE")
    assert (partial.status, json.loads(partial.body)["pin"]) == (202, through_parent)
    assert [kept["step"] for kept in runs.get(None, "steps")["kept"] if kept["pinned"]] == [8]


def test_python_leaves_the_users_own_pin_alone(tmp_path):
    with pool_of(tmp_path, "abc", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 200, "--keep-every", 2)
        wait_for_step(labs, 200)
        wait_until(lambda: status_of(labs)["oldest"] > 3, "the recent steps to go")
        run = package.connect(labs.servers["a"].url, labs.token, progress=False)
        for number in 2, 3:
            url = f"{labs.servers['a'].url}/v1/steps/{number}/replay?seconds=3600"
            wait_until(lambda: ask(url, labs.token, None, 30, "POST").status == 202, "the user's own request", 30)
            step = run.at(number)
            step._release(step._replay())  # As a query does that finds the replay under way.
            with step.pin() as pinned:
                pinned.sums()
        assert [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["pinned"]] == [2, 3]


def test_a_pinned_block_gives_its_place_back(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--steps", 4, "--keep-every", 2)
        wait_for_step(labs, 4)
        with package.connect(labs.servers["a"].url, labs.token, progress=False).at(2).pin() as step:
            step.sums()
        assert not any(entry["pinned"] for entry in get_json(labs, "/v1/steps")["kept"])


@pytest.mark.parametrize("route, step", [("pin", 2), ("replay", 3)])
def test_a_release_through_one_run_leaves_the_pin_through_another(tmp_path, route, step):
    with pool_of(tmp_path, "abc", "--disk", "40MB") as labs:
        labs.operate("submit", "--ic", "plummer:n=300,seed=1", "--name", "parent", "--steps", 200, "--keep-every", 2)
        wait_for_step(labs, 200)
        wait_until(lambda: status_of(labs)["oldest"] > step, "the recent steps to go")
        labs.operate("submit", "--branch", 200, "--name", "branch", "--steps", 201)
        wait_for_step(labs, 201)

        def insist(method, run, path):
            url = f"{labs.servers['a'].url}/v1/runs/{run}/steps/{step}/{path}"
            answer = wait_until(lambda: (now := ask(url, labs.token, None, 30, method)).status not in (429, 503) and now, url)
            return answer.status, json.loads(answer.body)

        def is_pinned():
            get_json(labs, "/v1/runs?current=1")
            return any(entry["step"] == step and entry["pinned"] for entry in get_json(labs, "/v1/steps")["kept"])

        for stays, goes in ("parent", "branch"), ("branch", "parent"):
            number = insist("POST", stays, f"{route}?seconds=3600")[1]["pin"]
            assert insist("DELETE", goes, f"pin?pin={insist('POST', goes, route)[1]['pin']}")[0] == 200
            assert insist("DELETE", goes, "pin")[0] == 200
            wait_until(is_pinned, "the other pin to hold the step", 60)
            assert insist("DELETE", goes, f"pin?pin={number}")[0] == 200  # A number finds its pin through any run.
            assert not is_pinned()

        insist("POST", "parent", route)
        wait_until(is_pinned, "the pin to hold the step")
        driftwell("query", "unpin", "--step", step, "--from", labs.servers["a"].url, env={"DRIFTWELL_TOKEN": labs.token})
        assert not is_pinned(), "the parent may have been the default run when the step was pinned"

        insist("POST", "parent", f"{route}?seconds=3600")
        labs.operate("delete", "parent")
        assert insist("DELETE", "branch", "pin")[0] == 200
        assert not is_pinned()
