"""The particles of an encounter depend on its units, and `verify` finds those that the run had."""

import h5py
import pytest

ASTROPY = "--unit-length", 3.0856775814913673e21, "--unit-mass", 1.988409870698051e33


@pytest.mark.parametrize("flags", [ASTROPY, (*ASTROPY, "--physics-version", 10), ("--unit-velocity", 2e5)])
def test_verify_accepts_the_input_of_a_run_in_other_units(flags, driftwell, tmp_path):
    driftwell("evolve", "--ic", "plummer:n=500,mass=1,radius=2", "--steps", 0, "--out", tmp_path / "dwarf.hdf5")
    with h5py.File(tmp_path / "dwarf.hdf5", "r+") as file:
        file["Header"].attrs["HubbleParam"] = 0.7
    pair = tmp_path / "pair.toml"
    pair.write_text("n = 1000\n[[galaxy]]\n[[galaxy]]\nfile = 'dwarf.hdf5'\n")
    driftwell("run", "--ic", pair, "--softening", 0.1, "--dt", 1e-4, *flags, "--steps", 3, "--dir", tmp_path / "pool",
              "--threads", 1)
    record = tmp_path / "record.json"
    record.write_text(driftwell("record", "--from", tmp_path / "pool", "--every", 1).stdout)
    assert driftwell("verify", record, "--ic", pair, check=False).returncode == 0
