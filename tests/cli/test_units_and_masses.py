"""Units and masses are kept, converted or refused, and never changed in silence."""

import re
import struct

import h5py
import numpy as np
import pytest

from support.snapshots import write_gadget, write_hdf5
from support.workloads import blob

KPC, MSUN, KM = 3.085678e21, 1.989e33, 1e5
GADGET = {"UnitLength_in_cm": KPC, "UnitMass_in_g": 1e10 * MSUN, "UnitVelocity_in_cm_per_s": KM}
GIZMO = {"UnitLength_In_CGS": KPC / 0.7, "UnitMass_In_CGS": 1e10 * MSUN / 0.7, "UnitVelocity_In_CGS": KM}
SWIFT = {"Unit length in cgs (U_L)": KPC, "Unit mass in cgs (U_M)": MSUN, "Unit time in cgs (U_t)": KPC / KM}
STEP = "--softening", 0.5, "--dt", 1e-4
PHYSICS = *STEP, "--G", 43007.1


@pytest.fixture
def ic(rng, tmp_path):
    def write(**groups):
        with h5py.File(write_hdf5(tmp_path / "in.hdf5", blob(rng, 300)), "r+") as file:
            for name, attributes in groups.items():
                file.require_group(name).attrs.update(attributes)
        return tmp_path / "in.hdf5"

    return write


def units_of(result):
    with h5py.File(result.path) as file:
        assert file["Header"].attrs["HubbleParam"] == 1
        return [file["Header"].attrs[name] for name in GADGET]


def test_masses_that_contradict_the_mass_table(ic, evolve, refused):
    path = ic(Header={"MassTable": [0, 0.5, 0, 0, 0, 0]})
    assert "MassTable" in refused(path, *PHYSICS)
    assert set(evolve(path, 0, *PHYSICS, "--masses-from", "header").snapshot().mass) == {0.5}
    assert set(evolve(path, 0, *PHYSICS, "--masses-from", "particles").snapshot().mass) == {1 / 3}
    rounded = ic(Header={"MassTable": np.float32([0, 1 / 3, 0, 0, 0, 0])})
    assert set(evolve(rounded, 0, *PHYSICS).snapshot().mass) == {1 / 3}


@pytest.mark.parametrize("groups, G, units", [
    ({"Parameters": {**GADGET, "HubbleParam": 0.7}}, 43007.1, list(GIZMO.values())),
    ({"Header": {"HubbleParam": 0.7}}, 43007.1, list(GIZMO.values())),
    ({"Header": {"HubbleParam": 0.7}}, 43.0071, [1e3 * KPC / 0.7, 1e10 * MSUN / 0.7, KM]),
    ({"Header": {**GIZMO, "HubbleParam": 0.7}}, 43007.1, list(GIZMO.values())),
    ({"Header": {"HubbleParam": 0.7}, "Units": SWIFT}, 4.3e-6, [KPC, MSUN, KM]),
    *(({"Header": {"HubbleParam": junk}}, 43007.1, list(GADGET.values())) for junk in (0, 70, np.nan, "none")),
])
def test_the_hubble_parameter_is_applied_once(groups, G, units, ic, evolve):
    first = evolve(ic(**groups), 0, *STEP, "--G", G)
    assert units_of(first) == pytest.approx(units)
    assert units_of(evolve(first.path, 0)) == units_of(first)


def test_the_hubble_parameter_of_a_binary_file_and_how_to_drop_it(rng, evolve, tmp_path):
    path = write_gadget(tmp_path / "in", blob(rng, 300))
    with path.open("r+b") as file:
        file.seek(4 + 152)
        file.write(struct.pack("<d", 0.7))
    kept = evolve(path, 0, *PHYSICS)
    assert units_of(kept) == pytest.approx(list(GIZMO.values()))
    advice = re.search(r"--unit-length \S+ --unit-mass \S+", kept.stderr)[0].split()
    assert units_of(evolve(path, 0, *PHYSICS, *advice)) == pytest.approx(list(GADGET.values()))


@pytest.mark.parametrize("stated", [{}, GADGET])
@pytest.mark.parametrize("flags, units", [
    (["--G", 4.301e-6, "--unit-mass", MSUN], [KPC, MSUN, KM]),
    (["--G", 43.0071, "--unit-length", 1e3 * KPC], [1e3 * KPC, 1e10 * MSUN, KM]),
    (["--G", 43007.1, "--unit-length", KPC, "--unit-velocity", KM], list(GADGET.values())),
    (["--G", 43007.1, "--unit-length", KPC / 0.7], list(GIZMO.values())),
])
def test_one_unit_flag_never_moves_the_hubble_parameter_into_the_velocities(stated, flags, units, ic, evolve, refused):
    path = ic(Header={**stated, "HubbleParam": 0.7})
    assert units_of(evolve(path, 0, *STEP, *flags)) == pytest.approx(units)
    assert "both --unit-length and --unit-mass" in refused(path, *STEP, "--G", 1, *flags[2:4])


@pytest.mark.parametrize("groups, G, mass", [
    ({"Units": SWIFT}, 43007.1, MSUN), ({"Header": GADGET}, 43.0071, 1e10 * MSUN), ({"Header": GADGET}, 1, 1e10 * MSUN),
])
def test_stated_units_do_not_give_way_to_G_and_both_remedies_work(groups, G, mass, ic, evolve, refused):
    path = ic(**groups)
    message = refused(path, *STEP, "--G", G)
    implied, velocity = re.search(r"--G ([^,]+),.*--unit-velocity (\S+)", message).groups()
    assert units_of(evolve(path, 0, *STEP, "--G", implied)) == pytest.approx([KPC, mass, KM])
    relabelled = evolve(path, 0, *STEP, "--G", G, "--unit-velocity", velocity)
    assert units_of(relabelled) == pytest.approx([KPC, mass, float(velocity)])


@pytest.mark.parametrize("version", [[], ["--physics-version", 5]])
@pytest.mark.parametrize("flags", [["--G", 1], ["--unit-mass", MSUN]])
def test_the_units_of_an_export_are_stated_too(version, flags, evolve, refused):
    assert "units" in refused(evolve("plummer:n=10", 0, *version).path, *flags)


def test_an_early_export_whose_units_disagree_with_its_G_goes_on(evolve):
    first = evolve("plummer:n=10", 0, "--G", 1, "--physics-version", 5)
    with h5py.File(first.path, "r+") as file:
        file["Header"].attrs.update(GADGET)
    assert evolve(first.path, 0).digests == first.digests


@pytest.mark.parametrize("usual, model, flags", [
    ("galaxy:n=3000,halo_mass=200", "galaxy:n=3000,halo_mass=2e12,disc_mass=5.5e10", ["--unit-mass", MSUN]),
    ("galaxy:n=3000", "galaxy:n=3000", ["--G", 4.30071e-3]),
    ("galaxy:n=3000", "galaxy:n=3000,unit_mass=1.989e33", []),
    ("galaxy:n=3000", "galaxy:n=3000", ["--G", 6.672e-8]),
    ("encounter:n=3000", "encounter:n=3000", ["--unit-length", 1e3 * KPC]),
    ("encounter:n=3000", "encounter:n=3000", ["--unit-length", 1e-3 * KPC, "--unit-mass", MSUN]),
])
def test_a_model_is_the_same_galaxy_in_any_units(usual, model, flags, evolve):
    def physical(result):
        length, mass, velocity = np.divide(units_of(result), list(GADGET.values()))
        snapshot = result.snapshot()
        return (snapshot.mass * mass, snapshot.position * length, snapshot.velocity * velocity,
                result.lines[1]["time"] * length / velocity)

    for found, expected in zip(physical(evolve(model, 1, *flags)), physical(evolve(usual, 1))):
        assert np.mean(np.isclose(found, expected, rtol=1e-2, atol=0)) > 0.99


def test_a_models_own_unit_is_not_replaced(refused):
    assert "unit_mass" in refused("galaxy:n=100,unit_mass=1.989e33", "--unit-mass", 1.989e43)
