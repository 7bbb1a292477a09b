"""`driftwell watch-forces` names a lab that skews its forces, and never an honest one."""

import os
import re
import subprocess

import pytest

from support import program
from support.consortium import Consortium
from support.program import BINARY, FAULTY_BINARY, TIMEOUT_S, evolve_digests, json_lines, wait_until
from support.runs import Runs
from support.stored_steps import alerts_of_faults, get_json, status_of, wait_for_step
from support.upgrades import needs_old_releases, old_pool

IC = "merger:n=20000,seed=11"


@pytest.mark.parametrize("substeps", [1, 2])
def test_a_lab_that_skews_its_forces_by_a_percent_is_named_and_the_advice_restores_the_run(substeps, tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abcd":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcd")
        labs.operate("submit", "--ic", IC, "--name", "watched", "--keep-every", 20, "--audit-share", 0, "--substeps", substeps)
        wait_until(lambda: (status_of(labs)["step"] or 0) > 40, "some kept steps")

        lines = tmp_path / "checks.json"
        with open(lines, "w") as out:
            command = [BINARY, "watch-forces", "--pool", labs.pool, "--interval", "0.3", "--json"]
            watcher = subprocess.Popen(command, stdout=out)
        try:
            def checks():
                return json_lines(lines.read_text().rpartition("\n")[0])

            def accusations():
                return [alert for alert in status_of(labs)["alerts"] if "Revoke" in alert]

            wait_until(lambda: any(check["passed"] == 4 for check in checks()), "all four servers to pass")
            assert accusations() == []
            labs.servers["d"].kill()
            labs.servers["d"].start(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_SKEW_FORCES": "1.01"})
            [alert] = wait_until(accusations, "an alert")
            trusted = int(re.search(r"Revoke the lab d, and branch run watched from step (\d+)\.", alert)[1])
            wait_until(lambda: any(kept["pinned"] for kept in get_json(labs, "/v1/steps")["kept"]
                                   if kept["step"] == trusted), "the step to branch from to be pinned")
        finally:
            watcher.terminate()
            watcher.wait()
        assert alert.startswith("Server d of the lab d applied wrong forces") and "either lab" not in alert
        assert {name for check in checks() for name in check["failed"]} == {"d"}
        assert trusted >= 40

        labs.operate("revoke", "lab", "d")
        assert alert in status_of(labs)["alerts"]
        labs.operate("stop", "--run", "watched")
        labs.operate("submit", "--branch", trusted, "--run", "watched", "--name", "mended", "--steps", trusted + 5)
        status = wait_until(lambda: (status := status_of(labs))["run"]["name"] == "mended"
                            and status["step"] == trusted + 5 and status, "the branch")
        assert status["digest"] == evolve_digests(IC, substeps * (trusted + 5))[-1]
        labs.operate("watch-forces", "--clear")
        assert accusations() == []


@pytest.mark.parametrize("flags", [
    ("--ic", IC),
    ("--ic", "collapse:n=20000", "--accuracy", 1e-4),
    ("--ic", "plummer:n=20000,mass=1e-3", "--external", "nfw:mass=80,scale=16", "--dt", -1e-3),
    ("--ic", "plummer:n=3000", "--substeps", 20),
    ("--ic", "galaxy:n=5000,softening=0.1,black_hole_mass=0.5", "--hole-substeps", 6),
    ("--ic", "galaxy:n=3000,softening=0.1,black_hole_mass=0.5", "--hole-substeps", 6, "--substeps", 3),
], ids=["merger", "collapse", "external", "substeps", "holes", "both"])
def test_an_honest_pool_passes(flags, start_pool):
    runs = Runs(start_pool(*flags, "--servers", 4))
    runs.pool.wait_for_step(10)
    checks = json_lines(runs.operate("watch-forces", "--interval", 0.3, "--checks", 8, "--json").stdout)
    assert checks and all(check["failed"] == [] and check["passed"] > 0 for check in checks)
    assert alerts_of_faults(runs.get(None, "status")) == []


@needs_old_releases
def test_servers_of_release_0_6_pass_with_hole_substeps(tmp_path, monkeypatch):
    with old_pool("0.6", tmp_path, "abc", monkeypatch) as labs:
        labs.operate("submit", "--ic", "galaxy:n=5000,softening=0.1,black_hole_mass=0.5", "--hole-substeps", 6,
                     "--name", "holes", "--steps", 5, "--keep-every", 1)
        wait_for_step(labs, 5, "holes")
        monkeypatch.setattr(program, "BINARY", BINARY)
        (check,) = json_lines(labs.operate("watch-forces", "--checks", 1, "--json").stdout)
        assert check["failed"] == [] and check["passed"] > 0


def test_a_wrong_step_that_names_no_lab_gets_an_alert_until_a_check_succeeds(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abc":
            labs.start(name, labs.invite(name), *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")

        def restart_all(**how):
            for server in labs.servers.values():
                server.kill()
                server.start(**how)
            labs.wait_for_members(*"abc")

        def compute(name):
            labs.operate("submit", "--ic", "plummer:n=2000", "--substeps", 2, "--steps", 3, "--keep-every", 1, "--audit-share", 0,
                         "--name", name)
            wait_until(lambda: (status := status_of(labs))["run"] and status["run"]["name"] == name and status["step"] == 3, name)

        restart_all(executable=FAULTY_BINARY, env={**os.environ, "DRIFTWELL_SKEW_FORCES": "1.01"})
        compute("skewed")
        assert get_json(labs, "/v1/steps/2/force-check")["median_error"] == pytest.approx(0.01, rel=0.1)
        assert labs.operate("watch-forces", "--interval", 0.1, "--checks", 2, check=False).returncode == 1
        [alert] = status_of(labs)["alerts"]
        assert "cannot be checked" in alert and "other particles" in alert

        restart_all(executable=BINARY, env=os.environ)
        compute("sound")
        labs.operate("watch-forces", "--checks", 1)
        assert status_of(labs)["alerts"] == []


def test_a_run_with_substeps_that_is_too_large_for_the_operators_machine_gets_an_alert(start_pool):
    # In a namespace of its own, the command finds a control group with 1 MB.
    limit = ("mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory"
             " && echo 1000000 > memory.max && cp memory.max memory")
    on_a_small_machine = ["unshare", "--mount", "sh", "-c", f'({limit}) && exec "$@"', "-"]
    if subprocess.run([*on_a_small_machine, "true"], capture_output=True).returncode != 0:
        pytest.skip("this needs the right to make a mount namespace")
    runs = Runs(start_pool("--ic", "plummer:n=3000", "--substeps", 2, "--steps", 3, "--keep-every", 1, "--stay"))
    runs.pool.wait_for_step(3)
    command = [BINARY, "watch-forces", "--pool", runs.pool.dir, "--interval", "0.1", "--checks", "2"]
    assert subprocess.run([*on_a_small_machine, *command], timeout=TIMEOUT_S).returncode == 1
    [alert] = wait_until(lambda: [each for each in runs.get(None, "status")["alerts"] if "cannot be checked" in each], "the alert")
    assert "3000 particles do not fit" in alert


def test_the_step_before_a_branch_is_checked_with_its_parents_substeps(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=2000", "--name", "a", "--steps", 3, "--keep-every", 1, "--stay"))
    runs.pool.wait_for_step(3)
    runs.operate("submit", "--run", "a", "--branch", 3, "--substeps", 4, "--name", "b", "--steps", 5, "--keep-every", 1)
    runs.wait_for("b")
    for step in 2, 3:
        assert runs.get("b", f"steps/{step}/force-check")["median_error"] < 1e-3
