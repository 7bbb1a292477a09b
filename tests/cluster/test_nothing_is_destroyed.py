"""No command destroys what it did not make, or what it was not told to replace."""

import fcntl
import os
import resource
import shutil
import signal
import subprocess

import pytest

from support.consortium import Consortium
from support.pool import Pool
from support.program import driftwell, evolve_digests, wait_until
from support.runs import Runs

IC = "plummer:n=200"


def plant(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text("the owner's")
    return [folder / name for name in names]


def are_intact(paths):
    return all(path.is_file() and path.read_text() == "the owner's" for path in paths)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def run(folder, *flags, check=True):
    return driftwell("run", "--dir", folder, "--threads", 1, *flags, check=check)


@pytest.fixture
def stopped(tmp_path):
    run(tmp_path / "original", "--ic", IC, "--steps", 30, "--keep-every", 10)
    return tmp_path / "original"


@pytest.mark.parametrize("split", [[], ["--particles-per-file", 150]])
def test_going_on_from_a_series_leaves_it_alone(split, tmp_path):
    series = "--steps", 4, "--snapshot-every", 2, *split, "--out"
    driftwell("evolve", "--ic", IC, *series, tmp_path / "sphere.hdf5")
    before, last = contents(tmp_path), min(tmp_path.glob("sphere_000004*"))
    done = driftwell("evolve", "--ic", last, *series, tmp_path / "sphere.hdf5", check=False)
    assert done.returncode == 2 and "would replace" in done.stderr and contents(tmp_path) == before
    driftwell("evolve", "--ic", last, *series, tmp_path / "sphere_b.hdf5")


def test_a_settings_file_wins_over_the_environment_and_loses_to_flags(start_pool, tmp_path):
    real, trial = (start_pool("--ic", IC, "--name", name, "--steps", 0, "--stay", name=name) for name in ("real", "trial"))
    real.wait_for_step(0), trial.wait_for_step(0)
    settings = tmp_path / "try.toml"
    settings.write_text(f'pool = "{trial.dir}"\nreplace = true\nname = "new"\nic = "{IC}"\nsteps = 2\nbackward = true\n')
    driftwell("submit", settings, "--forward", env={"DRIFTWELL_POOL": str(real.dir)})
    assert list(Runs(real).listed()) == ["real"]
    assert Runs(trial).wait_for("new")["digest"] == evolve_digests(IC, 2)[-1]

    driftwell("submit", "--ic", IC, "--steps", 0, "--name", "usual", env={"DRIFTWELL_POOL": str(real.dir)})
    Runs(real).wait_for("usual")
    settings.write_text(settings.read_text() + "forward = true\n")
    assert "contradicts" in driftwell("submit", settings, check=False).stderr


@pytest.mark.parametrize("names", [["founding/notes", "snapshots/a.hdf5", "logs/job", "keys/id_rsa"], ["founding/notes"],
                                   ["founding"], ["founding/unfinished-driftwell-run", "snapshots/a.hdf5"]])
def test_a_new_run_deletes_no_folder_for_its_name_alone(names, tmp_path):
    planted = plant(tmp_path, *names)
    done = run(tmp_path, "--ic", IC, "--steps", 1, check=False)
    assert done.returncode == 2 and "in the way" in done.stderr
    assert are_intact(path for path in planted if path.name != "unfinished-driftwell-run")


def test_an_unfinished_founding_is_cleared_away(tmp_path):
    plant(tmp_path, "founding/unfinished-driftwell-run", "keys/pool.key", "servers/server-1/store/half")
    run(tmp_path, "--ic", IC, "--steps", 1)


def test_a_server_and_its_doctor_leave_the_owners_files(tmp_path):
    with Consortium(tmp_path, ["a"]) as labs:
        planted = plant(tmp_path / "a", "etcd/member/snap/db", "digests/thesis.sha256", "doctor/notes",
                        "scratch/my-answer-to-the-referee")
        stale = plant(tmp_path / "a", "etcd/00000000000000ab/db", "digests/run-00000000000000ab",
                      "scratch/answer-00000000000000ab", "scratch/.answer-00000000000000ab.7-1.partial")
        invitation = labs.invite("north")
        driftwell("doctor", *labs.flags("a", invitation), check=False)
        for name in "a/pid", "a.credentials/server.pem":
            in_the_way = plant(tmp_path, name)
            done = driftwell("server", *labs.flags("a", invitation), "--found", check=False, timeout_s=60)
            assert done.returncode == 2 and are_intact(in_the_way)
            in_the_way[0].unlink()
        labs.start("a", invitation, "--found")
        wait_until(lambda: not any(path.exists() for path in stale), "the server to clear away its own old files")
    assert are_intact(planted)


def test_resuming_with_fewer_servers_removes_only_their_own_files(stopped):
    planted = plant(stopped / "servers", "server-3/notes", "backup/store/notes")
    run(stopped, "--servers", 2, "--steps", 31)
    assert are_intact(planted) and not (stopped / "servers/server-3/store").exists()


@pytest.mark.parametrize("part", ["store", "digests"])
def test_resuming_with_fewer_servers_leaves_a_folder_that_it_cannot_read(part, stopped):
    """A folder in the place of a file gives an error when it is read. Permissions would not bind root."""
    surplus = stopped / "servers/server-3"
    (surplus / part).mkdir(exist_ok=True)
    unreadable = surplus / "digests/run-00000000000000ab"
    if part == "store":
        unreadable = min(surplus.glob("store/witness.*"))
        unreadable.unlink()
    unreadable.mkdir()
    assert "server-3 is not removed" in run(stopped, "--servers", 2, "--steps", 31).stderr
    assert unreadable.exists() and (surplus / "store").exists()
    unreadable.rmdir()
    run(stopped, "--servers", 2, "--steps", 32)
    assert not surplus.exists()


@pytest.mark.parametrize("waits_as", ["finished", "queued"])
def test_starting_a_stopped_pool_to_call_off_a_replacement_deletes_nothing(waits_as, tmp_path):
    """The queued replacement waits for a run that never ends."""
    with Pool(tmp_path / "run", "--ic", IC, "--name", "old", "--steps", 4, "--stay") as pool:
        runs = Runs(pool)
        runs.wait_for("old")
        if waits_as == "queued":
            runs.operate("submit", "--ic", IC, "--name", "endless")
        runs.operate("submit", "--ic", IC, "--name", "new", "--run", "old", "--replace", "--steps", 5 * (waits_as == "queued"))
        if waits_as == "finished":
            runs.wait_for("new")
        pool.stop()
    if waits_as == "finished":
        assert "would delete run old" in driftwell("run", "--dir", pool.dir, check=False, timeout_s=30).stderr
    with Pool(pool.dir, "--stay") as pool:
        runs = Runs(pool)
        if waits_as == "queued":
            runs.operate("stop", "--run", "endless")
        runs.operate("submit", "--ic", IC, "--name", "later", "--steps", 2)
        runs.wait_for("later")
        runs.operate("delete", "new")
        assert runs.get("old", "steps/4")["step"] == 4


def test_leave_signals_no_process_that_a_stale_pid_file_names(tmp_path):
    """The folder is locked, as by a server that has not written its pid file yet, or by one in another container."""
    stranger = subprocess.Popen(["sleep", "100"])
    lock = os.open(tmp_path, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (tmp_path / "pid").write_text(f"{stranger.pid}\n")
        done = driftwell("leave", "--dir", tmp_path, check=False, timeout_s=30)
        assert done.returncode == 1 and "nothing was signalled" in done.stderr and stranger.poll() is None
    finally:
        os.close(lock)
        stranger.kill()
        stranger.wait()


@pytest.mark.parametrize("linked", [False, True])
def test_an_incomplete_copy_never_changes_the_original(linked, stopped, tmp_path):
    shutil.copytree(stopped, tmp_path / "copy", ignore=lambda where, _: ["servers"] if where == str(stopped) else [])
    if linked:
        (tmp_path / "copy/servers").symlink_to(stopped / "servers")
    before = contents(stopped)
    assert run(tmp_path / "copy", "--steps", 31, check=False).returncode != 0
    assert contents(stopped) == before


@pytest.mark.parametrize("links", ["--link", "--symbolic-link"])
def test_a_copy_made_of_links_never_changes_the_original(links, stopped, tmp_path):
    subprocess.run(["cp", "--archive", links, stopped, tmp_path / "copy"], check=True)
    before = contents(stopped)
    run(tmp_path / "copy", "--steps", 40)
    assert contents(stopped) == before
    assert len((tmp_path / "copy/steps.jsonl").read_text().splitlines()) == 41
    run(stopped, "--steps", 31)


def little_room():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))


def test_an_output_that_is_lost_is_a_failure_and_destroys_nothing(stopped, binary, tmp_path):
    earlier = plant(tmp_path / "out", "record.json")
    done = subprocess.run([binary, "record", "--from", stopped, "--out", earlier[0]], preexec_fn=little_room,
                          capture_output=True)
    assert done.returncode == 1 and are_intact(earlier) and list((tmp_path / "out").iterdir()) == earlier
    with open("/dev/full", "w") as full:
        for command in ["record", "--from", stopped], ["evolve", "--ic", IC, "--steps", "3", "--json", "--out", "/dev/null"]:
            assert subprocess.run([binary, *command], stdout=full).returncode == 1


def test_a_query_writes_to_no_name_but_its_own(start_pool, tmp_path):
    pool = start_pool("--ic", IC, "--steps", 0, "--stay")
    pool.wait_for_step(0)
    planted = plant(tmp_path, "sums.json.partial")
    driftwell("query", "--from", pool.dir, "sums", "--out", tmp_path / "sums.json")
    assert are_intact(planted)


def test_a_server_that_gives_up_does_not_erase_a_pool_whose_first_run_never_began(start_pool):
    pool = start_pool("--ic", "plummer:n=2e6", "--name", "typo", "--steps", 0, "--stay", "--servers", 4)
    wait_until((pool.dir / "servers.json").exists, "the servers")
    driftwell("delete", "--pool", pool.dir, "typo")  # While its model is being made.
    driftwell("submit", "--pool", pool.dir, "--ic", IC, "--name", "real", "--steps", 5)
    wait_until(lambda: "finished" in driftwell("runs", "--pool", pool.dir).stdout, "the second run")
    driftwell("revoke", "--pool", pool.dir, "server", "server-4")
    wait_until(lambda: pool.process.poll() is not None or "its log is" in pool.log.read_text(), "the server to exit")
    assert pool.process.poll() is None and (pool.dir / "servers").exists(), pool.log.read_text()
