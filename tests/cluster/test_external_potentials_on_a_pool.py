"""A pool with external potentials computes what `evolve` does, and its exports, answers and branches include them."""

import numpy as np

from support import potentials
from support.consortium import Consortium
from support.program import json_lines, wait_until
from support.queries import arrays
from support.snapshots import read_hdf5

IC = "merger:n=3000,seed=5"
KINDS = ["nfw", "miyamoto-nagai"]
EXTERNAL = potentials.flags(KINDS)


def evolve(driftwell, out, ic, steps, *flags):
    return json_lines(driftwell("evolve", "--ic", ic, "--steps", steps, "--out", out, "--json", *flags).stdout)


def test_steps_exports_and_answers(start_pool, driftwell, tmp_path):
    expected = evolve(driftwell, tmp_path / "end.hdf5", IC, 20, *EXTERNAL)
    pool = start_pool("--ic", IC, *EXTERNAL, "--steps", 20, "--servers", 4, "--keep-every", 1, "--stay")
    pool.wait_for_step(20)
    assert [(line["digest"], line.get("energy")) for line in pool.lines] == \
        [(line["digest"], line.get("energy")) for line in expected]
    assert pool.status()["run"]["external"] == [potentials.POTENTIALS[kind] for kind in KINDS]
    assert arrays(pool, "force-check", 7, count=200)["median_error"] < 1e-3
    curve = arrays(pool, "rotation-curve", 7, rmax=1e5, count=1)
    pull = -potentials.acceleration(KINDS, np.array([[1e5, 0, 0]]))[0, 0] + potentials.G * arrays(pool, "sums")["mass"] / 1e10
    np.testing.assert_allclose(curve["inward_acceleration"], pull, rtol=1e-4)

    exported, alone = tmp_path / "exported.hdf5", tmp_path / "alone.hdf5"
    driftwell("export", "--from", pool.dir, "--step", 7, "--forces", "--out", exported)
    evolve(driftwell, alone, IC, 7, "--forces", *EXTERNAL)
    assert np.array_equal(read_hdf5(exported).acceleration, read_hdf5(alone).acceleration)
    np.testing.assert_allclose(arrays(pool, "particles", 7, fields="potential")["potential"],
                               read_hdf5(alone).potential, rtol=3e-3)
    assert evolve(driftwell, "/dev/null", exported, 13)[-1]["digest"] == expected[20]["digest"]


def test_a_settings_file_gives_them_and_a_branch_keeps_them(driftwell, tmp_path):
    expected = evolve(driftwell, "/dev/null", IC, 12, *EXTERNAL)
    values = [potentials.POTENTIALS[kind] for kind in KINDS]
    (tmp_path / "run.toml").write_text(f'ic = "{IC}"\nexternal = {values}\nsteps = 6\nkeep_every = 4\n')
    with Consortium(tmp_path, ["a", "b"]) as labs:
        labs.start("a", labs.invite("north"), "--found")
        labs.start("b", labs.invite("south"))
        labs.wait_for_members("a", "b")
        labs.operate("submit", tmp_path / "run.toml")
        wait_until(lambda: labs.status().get("step") == 6, "the parent's last step")
        assert labs.status()["digest"] == expected[6]["digest"]

        labs.operate("submit", "--branch", 4, "--replace", "--steps", 8, "--scratch", tmp_path)
        labs.seen.clear()
        status = wait_until(lambda: (status := labs.status()).get("step") == 8 and status, "the branch's last step")
        assert status["digest"] == expected[round(status["time"] / expected[1]["time"])]["digest"]
