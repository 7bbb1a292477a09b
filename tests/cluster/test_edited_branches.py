"""`submit --branch --add --remove` gives a run of exactly the chosen particles, for which every promise holds."""

import json
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

import driftwell as client
from support.own_client import Submitter
from support.program import driftwell, evolve_digests, wait_until
from support.runs import Runs
from support.snapshots import Snapshot, read_hdf5, write_hdf5

IC = "encounter:n=3000,seed=4,2.mass_factor=0.5"
GALAXY = 2**40


def newcomers(count: int = 200, galaxy: int = 3, mass: float = 0.0, kind: int = 4) -> Any:
    """They are spread over both galaxies, and so over many slices."""
    rng = np.random.default_rng(galaxy)
    particles = Snapshot.of(rng.normal(0, 60, (count, 3)), mass=mass, type=kind)
    particles.velocity = rng.normal(0, 100, (count, 3))
    particles.id += np.uint64(galaxy * GALAXY)
    return particles


@pytest.fixture
def runs(start_pool: Any) -> Any:
    """A pool whose run `parent` has ended at step 12, and has kept every fourth."""
    runs = Runs(start_pool("--name", "parent", "--ic", IC, "--steps", 12, "--keep-every", 4, "--servers", 4, "--stay"))
    runs.wait_for("parent")
    return runs


def branch(runs: Any, name: str, step: int, *flags: Any, parent: str = "parent") -> Any:
    done = runs.operate("submit", "--run", parent, "--branch", step, "--name", name, *flags)
    assert "through this machine" not in done.stderr
    runs.wait_for(name)
    return done


def exported(runs: Any, name: str, step: int, folder: Path) -> Path:
    path = folder / f"{name}-{step}.hdf5"
    runs.read("export", "--run", name, "--step", step, "--out", path)
    return path


def sample_of(runs: Any, name: str, step: int) -> set[int]:
    return set(runs.get(name, f"steps/{step}/particles?format=json&fields=ids&galaxy=1&sample=0.1")["ids"])


def assert_same(found: Any, expected: Any, tolerance: float = 0) -> None:
    for column in "id", "type", "mass":
        assert np.array_equal(getattr(found, column), getattr(expected, column))
    for column in "position", "velocity":
        assert np.abs(getattr(found, column) - getattr(expected, column)).max() <= tolerance


def test_a_branch_has_the_chosen_particles_and_the_bits_of_one_process(runs: Any, tmp_path: Path) -> None:
    added = newcomers()
    done = branch(runs, "edited", 4, "--add", write_hdf5(tmp_path / "added.hdf5", added),
                  "--remove", "galaxy=2 types=1,3", "--snapshot-every", 4)
    assert "type 4 is new" in done.stderr and "step 4 of parent, edited" in runs.operate("runs").stdout
    assert {"added": 200, "removed": "galaxy=2 types=1,3"}.items() <= runs.listed()["edited"]["parent"].items()

    before, first = read_hdf5(exported(runs, "parent", 4, tmp_path)), exported(runs, "edited", 4, tmp_path)
    after = read_hdf5(first)
    assert_same(after[after.id < 3 * GALAXY], before[(before.id < 2 * GALAXY) | (before.type == 2)])
    assert_same(after[after.id > 3 * GALAXY], added, 1e-4)
    digests = runs.digests("edited")
    assert digests[:4] == runs.digests("parent")[:4] and digests[4:] == evolve_digests(first, 8)
    assert [commit["n"] for commit in runs.get("edited", "history")["commits"]] == [len(before)] * 4 + [len(after)] * 9

    run = client.connect(runs.pool.servers[0].url, runs.pool.token, run="edited", progress=False)
    files = wait_until(lambda: [file for file in run.snapshots() if "_000004." in file["name"]], "a snapshot")
    assert_same(read_hdf5(*run.download(files, tmp_path)), after)


def test_every_type_and_any_selection(runs: Any, tmp_path: Path) -> None:
    before = read_hdf5(exported(runs, "parent", 12, tmp_path))
    hole = write_hdf5(tmp_path / "hole.hdf5", newcomers(1, mass=0.1, kind=5))
    branch(runs, "hole", 12, "--steps", 14, "--add", hole, "--remove", "types=3", "--hole-substeps", 4)
    assert runs.digests("hole")[12:] == evolve_digests(exported(runs, "hole", 12, tmp_path), 2)

    selections = ["sample=0.3", "sphere=0,0,0,70", "cut=vz:0:,r::80 centre=5,0,0",
                  f"ids={before.id[7]},{before.id[-1]}", f"id_range={before.id[1]},{before.id[-1]}"]
    for number, selection in enumerate(selections):
        branch(runs, f"b{number}", 12, "--steps", 13, "--remove", selection)
        removed = runs.get("parent", f"steps/12/particles?format=json&fields=ids&{selection.replace(' ', '&')}")["ids"]
        assert removed and np.array_equal(read_hdf5(exported(runs, f"b{number}", 13, tmp_path)).id,
                                          np.setdiff1d(before.id, np.array(removed, np.uint64)))


def test_bad_edits_are_refused_and_leave_no_run(runs: Any, tmp_path: Path) -> None:
    def file(name: str, change: Any, **options: Any) -> Any:
        particles = newcomers(**options)
        change(particles)
        return write_hdf5(tmp_path / f"{name}.hdf5", particles)

    good = file("good", lambda _: None)
    in_parsecs = file("parsecs", lambda _: None)
    with h5py.File(in_parsecs, "r+") as opened:
        opened["Header"].attrs["UnitLength_in_cm"] = 3.085678e18
    with_h = file("h", lambda _: None)
    with h5py.File(with_h, "r+") as opened:
        opened["Header"].attrs["HubbleParam"] = 0.7
    clashing = file("clashing", lambda particles: particles.id.put(150, GALAXY + 17))
    refusals = [
        (["--add", clashing], f"the ID {GALAXY + 17} already"),
        (["--add", clashing, "--remove", "galaxy=1"], f"the ID {GALAXY + 17} already"),
        (["--add", file("twice", lambda particles: particles.id.put(0, particles.id[-1]))], "duplicate particle ID"),
        (["--add", in_parsecs], "but the run's are"),
        (["--add", with_h], "HubbleParam is only left over"),
        (["--add", file("far", lambda particles: particles.position.put(9, 1e20))], "too far or too fast"),
        (["--add", file("fast", lambda particles: particles.velocity.put(9, 1e20))], "too far or too fast"),
        (["--add", file("nan", lambda particles: particles.position.put(9, np.nan))], "finite"),
        (["--add", file("heavy", lambda _: None, mass=1e10)], "too large for the run's grid"),
        (["--add", file("gas", lambda _: None, kind=0)], "--gas-as-collisionless"),
        (["--add", file("holes", lambda _: None, kind=5, mass=1e-3), "--hole-substeps", 2], "at most 32 black holes"),
        (["--add", tmp_path / "missing.hdf5"], "missing.hdf5"),
        (["--add", good, "--softening", "0,1,1,1,0,0"], "the new type 4"),
        (["--add", good, "--new-grid"], "another grid"),
        (["--remove", "types=1,2,3"], "every particle"),
        (["--remove", "types=1,2,3", "--add", good], "every particle"),
        (["--remove", "id_range=1,2"], "no particle"),
        (["--remove", ""], "needs a selection"),
        (["--remove", "galaxy"], "NAME=VALUE"),
        (["--remove", "galaxi=2"], "no parameter 'galaxi'"),
        (["--remove", "group=2"], "cannot select by groups"),
        (["--remove", "cut=energy:0:"], "cannot select by groups")]
    for flags, words in refusals:
        done = runs.operate("submit", "--branch", 4, *flags, check=False)
        assert done.returncode == 2 and words in done.stderr, (flags, done.stderr)
    for flags, words in (["--ic", IC], "--branch"), (["--branch", 13], "not been committed"):
        done = runs.operate("submit", "--add", good, *flags, check=False)
        assert done.returncode == 2 and words in done.stderr, done.stderr
    assert list(runs.listed()) == ["parent"]
    branch(runs, "left-over", 4, "--add", with_h, "--unit-length", 3.085678e21, "--unit-mass", 1.989e43)


def test_its_record_is_verified_after_its_ancestors_have_gone(runs: Any, tmp_path: Path) -> None:
    tracers = write_hdf5(tmp_path / "tracers.hdf5", newcomers())
    heavy = write_hdf5(tmp_path / "heavy.hdf5", newcomers(3, galaxy=4, mass=0.5, kind=1))
    branch(runs, "child", 4, "--add", tracers, "--remove", "sample=0.2")
    branch(runs, "twin", 4, "--remove", "galaxy=2", parent="child")
    branch(runs, "last", 8, "--add", heavy, "--remove", "sample=0.1", parent="twin")
    for name in "parent", "child", "twin":
        runs.operate("delete", name)
    exports = {step: exported(runs, "last", step, tmp_path) for step in (0, 4, 8, 12)}
    record = tmp_path / "record.json"
    runs.read("record", "--run", "last", "--out", record)

    def verify(*flags: Any) -> Any:
        return driftwell("verify", record, "--threads", 2, *flags, check=False)

    assert "all 13 digests agree" in verify("--add", tracers, "--add", heavy).stdout
    assert "all 13 digests agree" in verify("--ic", exports[0], "--add", tracers, "--add", heavy).stdout
    assert "all 9 digests agree" in verify("--ic", exports[4], "--add", heavy).stdout
    assert "all 5 digests agree" in verify("--ic", exports[8]).stdout
    assert "all 5 digests agree" in verify("--ic", exports[12], "--to", 8).stdout
    assert "all 4 digests agree" in verify("--to", 3).stdout
    assert "cannot be undone" in verify("--ic", exports[12], "--to", 7).stderr
    assert "added at step 8: give their file" in verify("--add", tracers).stderr
    other = write_hdf5(tmp_path / "other.hdf5", newcomers(3, galaxy=4, mass=0.6, kind=1))
    assert "step 8 differs" in verify("--add", tracers, "--add", other).stderr


def test_a_submitter_edits_a_replayed_step_and_both_sides_are_replayed(
        runs: Any, start_pool: Any, tmp_path: Path) -> None:
    def without_recent_steps(old: Any, name: str) -> Any:
        old.operate("submit", "--ic", "plummer:n=100", "--name", name, "--steps", 1)
        old.wait_for(name)
        assert old.pool.stop() == 0
        return Runs(start_pool("--steps", 1, "--stay"))

    def replay(name: str, step: int) -> None:
        wait_until(lambda: runs.ask(name, f"steps/{step}").status == 410, f"step {step} to go")
        assert runs.ask(name, f"steps/{step}/replay", "POST").status == 202
        wait_until(lambda: runs.ask(name, f"steps/{step}").status == 200, f"step {step} to come back")

    runs = without_recent_steps(runs, "other")
    replay("parent", 7)
    Submitter(runs, "ada").run("submit", "--run", "parent", "--branch", 7, "--name", "edited", "--remove", "galaxy=2",
                               "--add", write_hdf5(tmp_path / "added.hdf5", newcomers()))
    runs.wait_for("edited")
    digests, sample = runs.digests("edited"), sample_of(runs, "edited", 12)
    runs = without_recent_steps(runs, "another")
    for step in 6, 9:
        replay("edited", step)
        assert runs.export(tmp_path / "out.hdf5", "--run", "edited", "--step", step) == digests[step]
        assert sample_of(runs, "edited", step) == sample


def test_queries_do_not_mix_the_particles_from_before_and_after(runs: Any, tmp_path: Path) -> None:
    branch(runs, "edited", 8, "--remove", "galaxy=2", "--add", write_hdf5(tmp_path / "added.hdf5", newcomers()))
    assert len(runs.get("edited", "steps/4/groups")["ids"]) == 2
    groups = runs.get("edited", "steps/12/groups")
    assert len(groups["ids"]) == 1 and groups == runs.get("edited", "steps/12/groups?since=8")
    assert runs.get("edited", f"tracks?ids={GALAXY + 1}")["steps"] == [0, 4, 8, 12]
    assert runs.get("edited", f"tracks?ids={3 * GALAXY + 1}&from=8")["steps"] == [8, 12]
    run = client.connect(runs.pool.servers[0].url, runs.pool.token, run="edited", progress=False)
    assert list(run.series("sums", galaxy=3).steps) == [8, 9, 10, 11, 12]
    assert list(run.series("sums", galaxy=2, last=7).steps) == list(range(8))
    with pytest.raises(client.BadRequest, match="added or removed at step 8"):
        run.series("tracks", first=7, ids=[GALAXY + 1, 3 * GALAXY + 1])
    removed = runs.get("parent", "steps/0/particles?format=json&fields=ids&galaxy=2")["ids"][0]
    assert runs.get("edited", f"tracks?ids={GALAXY + 1},{removed}&to=7")["ids"] == [GALAXY + 1, removed]
    for route in (f"tracks?ids={GALAXY + 1},{removed}", "steps/12/groups?since=4", "steps/7/force-check",
                  f"tracks?ids={3 * GALAXY + 1}", f"tracks?ids={GALAXY + 1},{3 * GALAXY + 1}"):
        answer = runs.ask("edited", route)
        assert answer.status == 400 and any(words in json.loads(answer.body)["error"]
                                            for words in ("added or removed", "other particles")), answer


def test_a_sample_stays_the_same_unless_one_is_removed(runs: Any, tmp_path: Path) -> None:
    branch(runs, "edited", 4, "--remove", "galaxy=2", "--add", write_hdf5(tmp_path / "added.hdf5", newcomers()))
    sample = sample_of(runs, "parent", 0)
    assert sample_of(runs, "edited", 0) == sample == sample_of(runs, "edited", 12)

    branch(runs, "thinned", 8, "--remove", "sample=0.1", parent="edited")
    other = sample_of(runs, "thinned", 12)
    assert not other & sample and len(other) > len(sample) / 2
    assert runs.get("thinned", f"steps/12/sums?ids={','.join(map(str, sample))}")["count"] == 0
