#!/usr/bin/env python3
"""Draws the cosmic web of a box's snapshot beside its power spectrum, and prints that spectrum.

    cosmic_web.py SNAPSHOT.hdf5 PICTURE.png
"""

import argparse
import itertools
from pathlib import Path

import h5py
import matplotlib.pyplot as plt
import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
MEGAPARSEC_CM = 3.085678e24


def read(path: Path) -> tuple[Array, Array, float, float]:
    """The positions as shares of the box's side, the masses, that side in Mpc/h, and the redshift."""
    with h5py.File(path) as file:
        header = file["Header"].attrs
        if header["NumFilesPerSnapshot"] != 1:
            raise SystemExit(f"{path} is one of several files, and this script reads whole snapshots only")
        groups = [file[name] for name in file if name.startswith("PartType")]
        places = np.concatenate([group["Coordinates"][:] for group in groups]) / header["BoxSize"]
        masses = np.concatenate([group["Masses"][:] for group in groups])
        return places, masses, header["BoxSize"] * header["UnitLength_in_cm"] / MEGAPARSEC_CM, header["Redshift"]


def density(places: Array, masses: Array, cells: int) -> Array:
    """Over its mean, by clouds in cells, in as many dimensions as the places have."""
    shape = (cells,) * places.shape[1]
    low, beyond = np.divmod(places * cells, 1)
    total = np.zeros(np.prod(shape))
    for corner in itertools.product((0, 1), repeat=len(shape)):
        cell = np.ravel_multi_index(tuple((low.astype(int) + corner).T), shape, mode="wrap")
        total += np.bincount(cell, masses * np.where(corner, beyond, 1 - beyond).prod(axis=1), len(total))
    return (total / total.mean()).reshape(shape)


def power_spectrum(places: Array, masses: Array, side: float) -> tuple[Array, Array]:
    """In shells of one fundamental wavenumber, up to the particles' Nyquist wavenumber. Shot noise is left in."""
    count = round(len(places) ** (1 / 3))
    cells = min(2 * count, 512)
    whole = np.fft.fftfreq(cells, 1 / cells)
    x, y, z = np.ix_(whole, whole, np.abs(whole[:cells // 2 + 1]))
    cloud = (np.sinc(x / cells) * np.sinc(y / cells) * np.sinc(z / cells)) ** 2
    power = np.abs(np.fft.rfftn(density(places, masses, cells)) / cloud / cells**3) ** 2 * side**3
    size = np.sqrt(x**2 + y**2 + z**2)
    twins = np.broadcast_to(np.where(z > 0, 2.0, 1.0), size.shape)  # The transform leaves out each wave's opposite.
    shells = np.rint(size).astype(int).ravel()
    waves, sizes, powers = (np.bincount(shells, (twins * each).ravel())[1:cells // 4 + 1] for each in (1, size, power))
    return sizes / waves * 2 * np.pi / side, powers / waves


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("snapshot", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    places, masses, side, redshift = read(arguments.snapshot)
    wavenumbers, powers = power_spectrum(places, masses, side)
    print("# k in h/Mpc, and P(k) in (Mpc/h)^3")
    for wavenumber, power in zip(wavenumbers, powers):
        print(f"{wavenumber:.5g} {power:.5g}")

    figure, (web, spectrum) = plt.subplots(1, 2, figsize=(10, 4.6), layout="constrained")
    surface = density(places[:, :2], masses, min(4 * round(len(places) ** (1 / 3)), 1024))
    web.imshow(np.log10(surface.T + 0.1), origin="lower", extent=(0, side, 0, side), cmap="magma")
    web.set(xlabel="x (comoving Mpc/h)", ylabel="y (comoving Mpc/h)", title=f"Redshift {redshift:.3g}")
    spectrum.loglog(wavenumbers, powers)
    spectrum.set(xlabel="k (h/Mpc)", ylabel="P(k) ((Mpc/h)³)", title="Power spectrum")
    figure.savefig(arguments.picture, dpi=80)


if __name__ == "__main__":
    main()
