"""Labs form a pool with the commands of docs/operating/operating.md, and operate it while a run goes on."""

import contextlib
import json
import shutil
import signal

import pytest
from prometheus_client.parser import text_string_to_metric_families

from support.consortium import Consortium
from support.program import json_lines, wait_until

IC = "merger:n=4000,seed=8"


@pytest.fixture
def labs(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as consortium:
        consortium.start("a", consortium.invite("north"), "--found")
        consortium.start("b", consortium.invite("south"))
        consortium.start("c", consortium.invite("east"))
        consortium.wait_for_members("a", "b", "c")
        yield consortium


def wait_for_step(labs, step):
    return wait_until(lambda: (status := labs.status()).get("step") == step and status, f"step {step}")


def test_a_pool_takes_in_a_server_loses_one_and_restarts_each_in_turn(labs, driftwell, reference, tmp_path):
    (tmp_path / "run.toml").write_text(f'ic = "{IC}"\nname = "first"\nkeep_every = 1000\n')
    labs.operate("submit", tmp_path / "run.toml")
    labs.advance()
    assert labs.status()["run"]["name"] == "first"
    assert json.loads(driftwell("status", "--from", labs.pool, "--json").stdout)["n"] == 4000

    labs.start("d", tmp_path / "south.invitation", "--memory", "1GiB", "--disk", "1GB", "--bandwidth", "20MB")
    labs.start("e", tmp_path / "east.invitation")
    labs.wait_for_members(*"abcde")
    labs.advance()

    labs.servers.pop("b").kill()
    labs.advance()
    labs.operate("remove", "b")
    labs.wait_for_members(*"acde")

    for server in labs.servers.values():
        driftwell("leave", "--dir", server.dir)
        assert server.wait() == 0
        labs.advance()
        server.start()
        labs.wait_for_members(*"acde")
    labs.assert_digests(lambda steps: reference(IC, steps))


def test_the_environment_names_the_pool_only_where_no_flag_does(labs, driftwell, tmp_path):
    usual = {"DRIFTWELL_POOL": str(labs.pool)}
    assert "north" in driftwell("status", env=usual).stdout
    assert "founder" in driftwell("token", env=usual).stdout
    for command in (["stop"], ["token"], ["leave", "c"], ["remove", "c"], ["revoke", "server", "c"]):
        refused = driftwell(*command, "--pool", tmp_path / "another", env=usual, check=False)
        assert refused.returncode == 2 and "another" in refused.stderr
    labs.wait_for_members(*"abc")


def test_the_first_server_does_not_found_again_after_losing_its_data(labs, reference):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    first = labs.servers["a"]
    first.kill()
    shutil.rmtree(first.dir)
    first.start()
    wait_until(lambda: labs.states().get("a") == "working", "it to work again")
    labs.advance()
    assert labs.log("a").read_text().count("founded the pool") == 1
    labs.assert_digests(lambda steps: reference(IC, steps))


def lose_everything(server):
    server.kill()
    shutil.rmtree(server.dir)
    shutil.rmtree(f"{server.dir}.credentials")


def test_the_first_server_asks_the_seeds_after_losing_its_credentials_too(labs, reference):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    lose_everything(labs.servers["a"])
    labs.servers["a"].start()
    wait_until(lambda: "the pool exists already" in labs.log("a").read_text(), "it to find the pool")
    wait_until(lambda: labs.request_succeeds("a", "/v1/admin/config"), "it to be taken in")
    wait_until(lambda: labs.states().get("a") == "working", "it to work again")
    assert labs.log("a").read_text().count("founded the pool") == 1
    labs.assert_digests(lambda steps: reference(IC, steps))


def test_a_second_founding_while_the_seeds_are_down_leaves_the_run_unharmed(labs, reference):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    for server in labs.servers.values():
        server.kill()
    first = labs.servers["a"]
    lose_everything(first)
    first.start()
    wait_until(lambda: labs.request_succeeds("a", "/v1/admin/config"), "the second pool to have a leader")
    for name in "bc":
        labs.servers[name].start()
    wait_until(lambda: "founded twice" in labs.log("a").read_text(), "it to tell of the mistake")

    first.kill()
    shutil.rmtree(first.dir)
    first.start()
    labs.wait_for_members(*"abc")
    labs.advance()
    labs.assert_digests(lambda steps: reference(IC, steps))


def test_after_an_outage_a_bare_majority_goes_on_only_at_the_operators_word(labs, reference):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    assert "has a leader" in labs.operate("trust-disks", check=False).stderr
    for server in labs.servers.values():
        server.kill()

    def why_no_status():
        with contextlib.suppress(OSError):
            answer = labs.request("a", "/v1/status")
            assert answer.status == 503
            return answer.body.decode()
        return ""

    def start_and_await(name, words):
        labs.servers[name].start()
        wait_until(lambda: words in why_no_status(), f"the status to say '{words}'")

    start_and_await("a", "no majority")
    early = labs.operate("trust-disks", check=False)
    assert early.returncode == 2 and "no majority" in early.stderr

    start_and_await("b", "trust-disks")
    assert not labs.request_succeeds("a", "/v1/admin/config")
    labs.operate("trust-disks")
    labs.advance()
    labs.servers["c"].start()
    labs.wait_for_members(*"abc")
    labs.assert_digests(lambda steps: reference(IC, steps))


def test_pause_resume_and_stop(labs):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    labs.operate("pause")
    wait_until(lambda: labs.status()["run"]["state"] == "paused", "the pause")
    last = labs.status()["step"] + 20
    labs.operate("resume", "--steps", last)
    wait_for_step(labs, last)
    wait_until(lambda: "at its last step" in labs.operate("resume").stderr, "a warning that nothing is left")
    assert "in the past" in labs.operate("resume", "--steps", 1, check=False).stderr
    labs.operate("stop")
    assert labs.operate("submit", "--ic", IC, "--name", labs.status()["run"]["name"], check=False).returncode == 2


def test_a_file_is_uploaded_and_a_kept_step_is_branched_from(labs, driftwell, reference, tmp_path):
    digests = reference(IC, 12)
    driftwell("evolve", "--ic", IC, "--steps", 2, "--out", tmp_path / "two.hdf5")
    labs.operate("submit", "--ic", tmp_path / "two.hdf5", "--steps", 10, "--keep-every", 4, "--scratch", tmp_path)
    assert wait_for_step(labs, 10)["digest"] == digests[12]

    assert "through this machine" not in branch(labs, 4, "--steps", 7)
    assert wait_for_step(labs, 7)["digest"] == digests[9]


def branch(labs, step, *flags):
    return labs.operate("submit", "--branch", step, "--replace", "--scratch", labs.folder, *flags).stderr


@pytest.mark.parametrize("dt, moves", [(-0.002, False), (1e-6, True)])
def test_a_branch_with_other_physics_equals_a_run_from_the_export(labs, driftwell, tmp_path, dt, moves):
    labs.operate("submit", "--ic", IC, "--dt", 0.001, "--steps", 7, "--keep-every", 5)
    wait_for_step(labs, 7)
    driftwell("export", "--from", labs.pool, "--step", 5, "--out", tmp_path / "five.hdf5")
    flags = "--dt", dt, "--steps", 3
    alone = driftwell("evolve", "--ic", tmp_path / "five.hdf5", *flags, "--out", tmp_path / "end.hdf5", "--json")
    expected = json_lines(alone.stdout)[-1]

    assert ("needs another grid" in branch(labs, 5, "--dt", dt, "--steps", 8)) == moves
    status = wait_for_step(labs, 8)
    assert (status["digest"], status["time"]) == (expected["digest"], expected["time"])


def test_a_branch_that_cannot_be_made_leaves_the_run_alone(labs, reference):
    labs.operate("submit", "--ic", IC, "--steps", 6)
    wait_for_step(labs, 6)
    for flags in ["--branch", 7], ["--branch", 6, "--dt", 0]:
        assert labs.operate("submit", *flags, "--replace", "--scratch", labs.folder, check=False).returncode != 0
    assert labs.status()["digest"] == reference(IC, 6)[6]


def test_a_submission_that_another_has_overtaken_leaves_the_run_alone(labs, reference):
    def command(**kind):
        return labs.signed_request("a", "/v1/admin/commands", json.dumps(kind).encode())

    labs.operate("submit", "--ic", IC, "--steps", 2)
    wait_for_step(labs, 2)
    physics = json.loads(labs.request("a", "/v1/admin/config").body)["runs"][0]["physics"]
    assert [command(expect_run=run).status for run in (2, 3, 4, 5, 1)] == [200] * 4 + [409]  # Four at a time.
    answer = command(submit={"replace": True, "run": {"id": 1, "physics": physics, "initial": {"count": 4000}}})
    assert answer.status == 409 and b"no longer has" in answer.body
    assert labs.status()["digest"] == reference(IC, 2)[2]


def test_a_branch_is_made_just_after_a_holder_has_died(labs, reference):
    labs.operate("submit", "--ic", IC, "--steps", 6)
    wait_for_step(labs, 6)
    labs.servers.pop("c").kill()
    branch(labs, 6, "--steps", 9)
    assert wait_for_step(labs, 9)["digest"] == reference(IC, 9)[9]


def test_an_operator_can_send_a_server_away_and_sigint_ends_one_at_once(labs):
    labs.operate("submit", "--ic", IC)
    labs.advance()
    labs.operate("leave", "c")
    assert labs.servers["c"].wait() == 0
    labs.advance()
    labs.servers["b"].signal(signal.SIGINT)
    assert labs.servers["b"].wait() == 0


def test_metrics_doctor_and_the_modes_of_secrets(labs, driftwell, tmp_path):
    labs.operate("submit", "--ic", IC, "--steps", 2)
    wait_for_step(labs, 2)
    text = labs.request("a", "/metrics").body.decode()
    samples = {sample.name: sample.value for family in text_string_to_metric_families(text)
               for sample in family.samples}
    assert samples["driftwell_step"] == 2 and samples["driftwell_members"] == 3
    assert samples["driftwell_sent_bytes_total"] > 0

    flags = labs.flags("new", tmp_path / "south.invitation")
    assert "FAILED" not in driftwell("doctor", *flags).stdout
    clash = driftwell("doctor", *flags, "--listen", labs.servers["a"].url.removeprefix("http://"), check=False)
    assert clash.returncode == 1 and "cannot listen" in clash.stdout

    secrets = [*tmp_path.glob("*.invitation"), *tmp_path.glob("*.credentials/*"), *labs.pool.rglob("*")]
    assert {path.stat().st_mode & 0o777 for path in secrets if path.is_file()} == {0o600}
    key_line = json.loads((tmp_path / "north.invitation").read_text())["lab_key"].splitlines()[1]
    assert not any(secret in labs.log("a").read_text() for secret in (labs.token, key_line))
