"""A release that a proxy delivers long after its client gave up. See journal/bug-release-held-up-by-the-network.md."""

import json

import pytest

import driftwell as package
from support.pool import ask
from support.program import driftwell, wait_until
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
