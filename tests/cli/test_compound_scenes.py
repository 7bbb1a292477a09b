"""The forces meet `--accuracy` where particles of very different masses and sizes mix. bench/scene_survey.py tries
hundreds of such scenes."""

import numpy as np
import pytest

from support import direct, scene_errors, scenes
from support.snapshots import Snapshot
from support.workloads import Workload, blob, on_spheres


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return scene_errors.compile_sums(tmp_path_factory.mktemp("sums"))


@pytest.fixture
def assert_accurate(library, tmp_path):
    def check(workload, accuracy=1e-3):
        shares = scene_errors.shares_of_limits(library, workload, accuracy, tmp_path)
        assert max(shares.values()) <= 1, shares

    return check


def host(rng, count, inner_share=0.95):
    root = np.sqrt(inner_share * rng.random(count))
    return Snapshot.of(on_spheres(rng, 30 * root / (1 - root)), 0, 100 / count)


@pytest.mark.parametrize("kernel", ["spline", "plummer"])
def test_the_compiled_sums_agree_with_numpy(kernel, library, rng):
    workload = Workload(host(rng, 5000) + blob(rng, 4000, 1, 0.3, type=2), [0, 0.5, 0.05, 0, 0, 0], kernel=kernel)
    targets = np.arange(0, 9000, 64)
    acceleration, potential = scene_errors.direct_fields(library, workload, targets)
    expected = direct.field(workload.snapshot, workload, targets)
    assert acceleration == pytest.approx(expected[0], rel=1e-8) and potential == pytest.approx(expected[1], rel=1e-10)


@pytest.mark.parametrize("seed", range(6))
def test_a_drawn_scene(seed, assert_accurate):
    scene = scenes.scene(seed, most=250_000)
    assert_accurate(scene.workload, scene.accuracy)


def test_light_satellites_that_share_cells_with_heavy_particles(assert_accurate, rng):
    satellites = blob(rng, 150_000, 1.5, 0.6, type=4)
    satellites.position += np.repeat(host(rng, 100, 0.5).position, 1500, axis=0)
    assert_accurate(Workload(host(rng, 100_000) + satellites, 0.03, 1e-5))


@pytest.mark.parametrize("seed, in_host, size, accuracy", [(9, 11_000, 1.5, 1e-3), (10, 11_000, 1.5, 1e-3),
                                                           (5, 1000, 0.3, 1e-3), (7, 11_000, 0.3, 3e-4)])
def test_a_dwarf_whose_particles_all_share_the_hosts_error(seed, in_host, size, accuracy, assert_accurate):
    rng = np.random.default_rng(seed)
    dwarf = blob(rng, 200_000, 1e-3 * size**2, size, on_spheres(rng, np.array([60.0])), type=4)
    assert_accurate(Workload(host(rng, in_host) + dwarf, 0.05, 1e-5), accuracy)
