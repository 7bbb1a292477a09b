"""Nothing that a faulty server has computed passes for sound, and nothing that it says condemns a true run."""

import json
import os

import pytest

from support.program import FAULTY_BINARY, driftwell, evolve_digests, wait_until
from support.runs import Runs
from support.stored_steps import alerts_with, get_json, pool_of, wait_for_step
from support.wrong_rounding import ACTIVE_RUN, QUERIES, SIDE_RUNS, add_server_that_rounds_wrongly

IC = "plummer:n=20000"
DT = "--dt", 0.001


def file_of_particles(folder, ic=IC):
    driftwell("evolve", "--ic", ic, *DT, "--steps", 0, "--out", folder / "ic.hdf5")
    return folder / "ic.hdf5"


def add_server_that_flips_bits(labs, name):
    command = [FAULTY_BINARY, "server", *labs.flags(name, labs.invite(name))]
    labs.launch(name, command, env={**os.environ, "DRIFTWELL_FLIP_FORCE_BITS": "1"})
    labs.wait_for_members(*labs.servers)


def restart_with_flipped_bits(server, environment=os.environ):
    server.kill()
    server.start(executable=FAULTY_BINARY, env={**environment, "DRIFTWELL_FLIP_FORCE_BITS": "1"})


def wait_for_the_bar_of(labs, name):
    wait_until(lambda: "barred" in labs.states().values(), "a bar")
    wait_until(lambda: alerts_with(labs, f"{name} is put out of work"), "the verdict")
    assert [each for each, state in wait_until(labs.states, "a status").items() if state == "barred"] == [name]


def digests_once_finished(labs, run, steps):
    wait_until(lambda: get_json(labs, f"/v1/runs/{run}/status")["step"] == steps, f"{run} to end")
    return [commit["digest"] for commit in get_json(labs, f"/v1/runs/{run}/history")["commits"]]


def test_a_server_that_spoils_every_step_is_barred_and_the_run_goes_on(tmp_path):
    ic = file_of_particles(tmp_path)
    with pool_of(tmp_path, "abcdefg") as labs:
        add_server_that_rounds_wrongly(labs, "h", ACTIVE_RUN)
        labs.operate("submit", "--name", "main", "--ic", ic, "--steps", 3)
        wait_for_the_bar_of(labs, "h")
        wait_for_step(labs, 3)
        assert alerts_with(labs, "cannot be barred") == []


@pytest.mark.parametrize("threads, flags", [(ACTIVE_RUN, []), (SIDE_RUNS, ["--share", 1])])
def test_without_audits_an_error_that_repeats_fails_its_run_until_it_is_resumed(tmp_path, threads, flags):
    ic = file_of_particles(tmp_path, "plummer:n=60000")
    with pool_of(tmp_path, "abc") as labs:
        add_server_that_rounds_wrongly(labs, "d", threads)
        labs.operate("submit", "--ic", ic, "--steps", 100_000, "--audit-share", 0, "--balance", "fixed", *flags)
        failure = wait_until(lambda: get_json(labs, "/v1/status")["run"].get("failure"), "the run to fail")
        assert "10 tries have ended with the same error" in failure
        wait_until(lambda: get_json(labs, "/v1/status")["run"]["in_doubt"], "the steps to be in doubt", 60)
        labs.servers.pop("d").kill()
        labs.operate("resume")
        labs.advance()


def test_a_barred_server_computes_no_side_run(tmp_path):
    """It is partly chance which holder of a slice comes to own it."""
    ic = file_of_particles(tmp_path)
    with pool_of(tmp_path, "abcdefg") as labs:
        add_server_that_flips_bits(labs, "h")
        labs.operate("submit", "--name", "main", "--ic", ic, "--steps", 3, "--audit-share", 1, "--balance", "fixed")
        wait_for_the_bar_of(labs, "h")
        truth = evolve_digests(ic, 3)
        for number in range(12):
            labs.operate("submit", "--name", f"b{number}", "--run", "main", "--branch", 0, "--share", 1, "--steps", 3)
            assert digests_once_finished(labs, f"b{number}", 3) == truth


def test_a_models_step_0_is_in_doubt_and_a_recheck_finds_it_wrong(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        add_server_that_rounds_wrongly(labs, "d", ACTIVE_RUN)
        labs.operate("submit", "--name", "main", "--ic", IC, *DT, "--steps", 0, "--audit-share", 1)
        wait_for_step(labs, 0)
        restart_with_flipped_bits(labs.servers["d"])
        labs.operate("resume", "--steps", 100_000)
        wait_for_the_bar_of(labs, "d")
        step = get_json(labs, "/v1/steps/0")
        assert step["digest"] != evolve_digests(IC, 0, *DT)[0]
        assert step.get("standing") == "in_doubt"
        assert alerts_with(labs, "branch from it") == []

        verdict = labs.operate("recheck", check=False)
        assert verdict.returncode == 1 and "submit the run again" in verdict.stderr
        assert get_json(labs, "/v1/status?current=1")["run"]["wrong"]["first_step"] == 0


def test_no_answer_or_row_of_a_barred_server_is_served(tmp_path, start_pool):
    ic = file_of_particles(tmp_path)
    flags = "--name", "good", "--ic", ic, "--steps", 2, "--keep-every", 1
    routes = [f"steps/{step}/{query}" for step in range(3) for query in ("sums", "profile?centre=0,0,0&rmax=20")]
    twin = Runs(start_pool(*flags, "--stay"))
    twin.wait_for("good")
    truth = [twin.get("good", route) for route in routes]

    with pool_of(tmp_path, "abc") as labs:
        def answers():
            return [get_json(labs, f"/v1/runs/good/{route}") for route in routes]

        def rows():
            def whole():
                answer = labs.request("a", f"/v1/runs/good/series/{series}")
                return answer.status == 200 and json.loads(answer.body).get("rows")
            return wait_until(whole, "the series")

        environment = add_server_that_rounds_wrongly(labs, "d", QUERIES)
        labs.operate("submit", *flags, "--balance", "fixed")
        wait_for_step(labs, 2)
        order = "/v1/runs/good/series?query=sums&from=0&to=2&every=1"
        series = json.loads(labs.request("a", order, b"").body)["id"]
        spoiled_rows = rows()
        assert answers() != truth

        restart_with_flipped_bits(labs.servers["d"], environment)
        labs.operate("submit", "--name", "next", "--ic", IC, *DT, "--audit-share", 1)
        wait_for_the_bar_of(labs, "d")
        labs.operate("delete", "next")
        labs.operate("recheck", "--run", "good")
        assert answers() == truth
        for row, sums in zip(rows(), truth[::2], strict=True):
            assert {key: row[key] for key in sums if key in row}.items() <= sums.items()
        assert rows() != spoiled_rows
        refusal = labs.request("d", "/v1/runs/good/steps/2/sums")
        assert refusal.status == 503 and b"barred" in refusal.body


def test_a_recheck_of_a_wrong_branch_that_waits_for_its_turn_fails(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        add_server_that_flips_bits(labs, "d")
        labs.operate("submit", "--name", "main", "--ic", "plummer:n=4000", "--steps", 10, "--audit-share", 0)
        wait_for_step(labs, 10)
        labs.servers.pop("d").kill()
        labs.operate("revoke", "server", "d")
        labs.operate("submit", "--name", "other", "--ic", "plummer:n=2000")
        wait_until(lambda: get_json(labs, "/v1/runs/other/status")["step"], "the other run to advance")
        labs.operate("submit", "--name", "waiting", "--run", "main", "--branch", 10, "--steps", 15)

        verdict = labs.operate("recheck", "--run", "waiting", check=False)
        assert get_json(labs, "/v1/runs/waiting/status?current=1")["run"]["wrong"]
        assert verdict.returncode == 1 and "is wrong" in verdict.stderr


def test_a_server_that_repeats_its_mistake_cannot_condemn_a_true_run(tmp_path):
    """The run has no audits, and its fixed split gives the faulty server the same particles in every replay."""
    with pool_of(tmp_path, "ab") as labs:
        labs.start("x", labs.invite("x"), "--guest")
        labs.wait_for_members(*"abx")
        labs.operate("leave", "x")
        labs.servers.pop("x").wait()
        labs.operate("submit", "--ic", IC, *DT, "--steps", 3, "--audit-share", 0, "--balance", "fixed")
        wait_for_step(labs, 3)
        labs.operate("revoke", "lab", "x")
        labs.servers["a"].kill()
        labs.servers["a"].start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_SKEW_FORCES": "1.01"})
        labs.wait_for_members(*"ab")

        verdict = labs.operate("recheck", check=False)
        assert get_json(labs, "/v1/status?current=1")["run"]["wrong"] is None
        assert verdict.returncode == 0, verdict.stderr
