"""A stopped run resumes and exports from its folder, with any number of servers and with any one of them lost."""

import shutil

import h5py
import numpy as np
import pytest

from faults.disks import Disk
from support.cloud import PHYSICS, cloud
from support.program import json_lines
from support.runs import Runs
from support.snapshots import write_hdf5

MERGER = "merger:n=3000,seed=43"


def contents(path):
    """Every dataset of a snapshot, in the order of the IDs."""
    with h5py.File(path) as file:
        groups = {name: group for name, group in file.items() if name.startswith("PartType")}
        return {(name, field): data[...][np.argsort(group["ParticleIDs"][...])].tobytes()
                for name, group in groups.items() for field, data in group.items()}


def digest_of(driftwell, snapshot):
    done = driftwell("evolve", "--ic", snapshot, "--steps", 0, "--out", snapshot.with_suffix(".again.hdf5"), "--json")
    return json_lines(done.stdout)[0]["digest"]


def damage(folder):
    """Flips a bit in each payload's block, and leaves most descriptions alone."""
    for path in (folder / "store").glob("slices.*"):
        data = bytearray(path.read_bytes())
        data[4000::4096] = bytes(byte ^ 1 for byte in data[4000::4096])
        path.write_bytes(data)


def test_resumes_with_other_servers_after_everything_is_killed(start_pool, reference):
    runs = [start_pool("--ic", MERGER, "--servers", 5)]
    for servers in (2, 7, 3):
        runs[-1].wait_for_step(0)
        runs[-1].wait_for_step(runs[-1].lines[0]["step"] + 12)
        runs[-1].kill()
        runs.append(start_pool("--servers", servers))
        runs[-1].wait_for_step(0)
        assert runs[-1].lines[0]["step"] >= runs[-2].step
        assert len(list((runs[-1].dir / "servers").iterdir())) == servers
    runs[-1].wait_for_step(runs[-1].step + 12)
    assert runs[-1].stop() == 0

    expected = reference(MERGER, runs[-1].step)
    for run in runs:
        assert run.digests == expected[run.lines[0]["step"]:run.step + 1]
    assert [line["digest"] for line in json_lines((runs[0].dir / "steps.jsonl").read_text())] == expected


def test_the_energy_drift_counts_from_the_start_of_the_run(driftwell, tmp_path):
    def step_lines(done):
        return [line for line in done.stderr.splitlines() if line.startswith("step ")]

    unbroken = driftwell("evolve", "--ic", MERGER, "--steps", 8, "--out", "/dev/null")
    driftwell("run", "--dir", tmp_path / "run", "--ic", MERGER, "--steps", 4, "--servers", 2)
    resumed = driftwell("run", "--dir", tmp_path / "run", "--steps", 8)
    assert step_lines(resumed) == step_lines(unbroken)[4:]


@pytest.mark.parametrize("fault", ["missing", "old", "damaged"])
def test_one_bad_folder_costs_nothing(start_pool, driftwell, reference, tmp_path, fault):
    write_hdf5(tmp_path / "ic.hdf5", cloud(2000, seed=3))
    expected = reference(tmp_path / "ic.hdf5", 30, *PHYSICS)
    first = start_pool("--ic", tmp_path / "ic.hdf5", *PHYSICS, "--steps", 5, "--servers", 4)
    assert first.wait() == 0
    victim = first.servers[0].dir
    shutil.copytree(victim, tmp_path / "old")
    assert start_pool("--steps", 15).wait() == 0
    if fault == "damaged":
        damage(victim)
    else:
        shutil.rmtree(victim)
    if fault == "old":
        shutil.copytree(tmp_path / "old", victim)

    driftwell("export", "--from", first.dir, "--out", tmp_path / "15.hdf5")
    assert digest_of(driftwell, tmp_path / "15.hdf5") == expected[15]
    last = start_pool("--steps", 30, "--servers", 2)
    assert last.wait() == 0
    assert last.digests == expected[15:]


def test_says_what_is_lost_and_never_goes_back(start_pool, driftwell, tmp_path):
    write_hdf5(tmp_path / "ic.hdf5", cloud(2000, seed=4))
    pool = start_pool("--ic", tmp_path / "ic.hdf5", *PHYSICS, "--steps", 3, "--servers", 4)
    assert pool.wait() == 0
    shutil.copytree(pool.dir / "servers", tmp_path / "old")
    assert start_pool("--steps", 8).wait() == 0
    commands = [("export", "--from", pool.dir, "--out", tmp_path / "lost.hdf5"),
                ("run", "--dir", pool.dir, "--steps", 9)]

    # Step 0 has a copy in each of the three labs. The survivor must not have all of it, or the run could be recomputed.
    survivor = min(pool.servers, key=lambda server: sum(name.step == 0 for name in Disk(server.dir).bases))
    for server in set(pool.servers) - {survivor}:
        for path in (server.dir / "store").glob("slices.*"):
            path.unlink()
    for command in commands:
        done = driftwell(*command, check=False)
        assert done.returncode == 1 and "of the 2000 particles of step 8" in done.stderr

    shutil.rmtree(pool.dir / "servers")
    shutil.copytree(tmp_path / "old", pool.dir / "servers")
    for command in commands:
        done = driftwell(*command, check=False)
        assert done.returncode == 1 and "step 8 was committed" in done.stderr
    assert not list(tmp_path.glob("lost*"))


def test_an_export_is_what_evolve_writes_and_continues_with_the_same_bits(start_pool, driftwell, reference, tmp_path):
    driftwell("evolve", "--ic", MERGER, "--steps", 10, "--forces", "--out", tmp_path / "evolved.hdf5")
    pool = start_pool("--ic", MERGER, "--steps", 12, "--stay")
    pool.wait_for_step(12)
    out = tmp_path / "exported.hdf5"

    def check_export(source, *flags):
        driftwell("export", "--from", source, "--step", 10, "--forces", "--out", out, *flags,
                  env={"DRIFTWELL_TOKEN": pool.token})
        assert contents(out) == contents(tmp_path / "evolved.hdf5")

    check_export(pool.servers[1].url)
    check_export(pool.dir)
    for refused in [("run", "--dir", pool.dir), ("export", "--from", pool.dir, "--step", 13, "--out", out)]:
        assert driftwell(*refused, check=False).returncode == 2
    assert pool.stop() == 0
    check_export(pool.dir, "--force-batch", 700)
    for refused in [("--ic", MERGER), ("--steps", 11), ("--dt", 1), ("--copies", 4)]:
        assert driftwell("run", "--dir", pool.dir, *refused, check=False).returncode == 2

    restarted = start_pool("--ic", out, "--steps", 10, "--servers", 4, name="restarted")
    assert restarted.wait() == 0
    assert restarted.digests == reference(MERGER, 20)[10:]


def test_a_pin_outlasts_a_resume_with_fewer_servers(start_pool, reference, tmp_path):
    runs = Runs(start_pool("--ic", MERGER, "--name", "run", "--steps", 12, "--servers", 5, "--stay"))
    runs.wait_for("run")
    assert runs.ask("run", "steps/7/pin?seconds=3600", "POST").status == 200
    assert runs.pool.stop() == 0

    resumed = start_pool("--steps", 14, "--servers", 2, "--stay")
    resumed.wait_for_step(14)
    runs = Runs(resumed)
    assert [kept["step"] for kept in runs.get("run", "steps")["kept"] if kept["pinned"]] == [7]
    assert runs.export(tmp_path / "pinned.hdf5", "--step", 7) == reference(MERGER, 7)[7]


def test_a_resumed_run_keeps_its_urls(start_pool, driftwell):
    first = start_pool("--ic", MERGER, "--servers", 2, "--steps", 1, "--stay")
    urls = [server.url for server in first.servers]
    assert first.stop() == 0
    again = start_pool("--stay")
    assert [server.url for server in again.servers] == urls
    assert json_lines(driftwell("status", "--pool", again.dir, "--json").stdout)[0]["n"] == 3000
    assert json_lines(driftwell("query", "sums", env={"DRIFTWELL_POOL": str(again.dir)}).stdout)[0]["count"] == 3000


def test_until_ends_a_new_or_a_resumed_run_at_that_time(driftwell, tmp_path):
    def run(*flags):
        return driftwell("run", "--dir", tmp_path / "run", "--json", *flags, check=False)

    for flags, last in (("--ic", MERGER, "--dt", 1e-4, "--until", 2.5e-4), 3), (("--until", 6e-4), 6):
        done = run(*flags)
        assert done.returncode == 0 and json_lines(done.stdout)[-1]["step"] == last, done.stderr
    for flags, words in (("--until", 1e-4), "is in the past"), (("--until", -1), "never reached"), (
            ("--until", 1, "--steps", 9), "excludes"):
        done = run(*flags)
        assert done.returncode == 2 and words in done.stderr
