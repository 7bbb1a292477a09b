"""Makes `yt.load` take a Driftwell snapshot for what it is: particles in open space.

A GADGET header can only describe a periodic box that begins at the origin, so yt's own reader misses particles or wraps
them round. yt 4.2 and later import this module by themselves. With an older one, import it before `yt.load`.
"""

import functools
import os
from typing import Any, Callable, Iterator

import numpy as np
from yt.frontends.arepo.data_structures import ArepoHDF5Dataset
from yt.frontends.gadget.data_structures import GadgetHDF5Dataset
from yt.utilities.on_demand_imports import _h5py as h5py  # Its absence must not spoil the loading of other formats.

ROWS_AT_ONCE = 1 << 20
MARGIN = 1.01  # yt leaves out a particle that lies on a face.
SELECTORS_WITHOUT_VOLUME = "SliceSelector", "CuttingPlaneSelector", "RaySelector", "OrthoRaySelector", "PointSelector"
ENDLESS = 1e9  # In widths of the domain.


def _is_ours(path: str) -> bool:
    try:
        with h5py.File(path, "r") as file:
            return "Driftwell" in file
    except (ImportError, OSError):
        return False


def _coordinates(path: str) -> Iterator[Any]:
    with h5py.File(path, "r") as file:
        for table in (group["Coordinates"] for group in file.values() if "Coordinates" in group):
            for first in range(0, len(table), ROWS_AT_ONCE):
                yield table[first:first + ROWS_AT_ONCE]


def cube_around(*paths: Any) -> Any:
    """The least and the greatest corner of a cube that holds the particles of these files, or None without any."""
    bounds = [bound for path in paths for rows in _coordinates(path) for bound in (rows.min(0), rows.max(0))]
    if not bounds:
        return None
    low, high = np.min(bounds, 0), np.max(bounds, 0)
    reach = MARGIN * (high - low).max() / 2 or 1
    return (low + high) / 2 - reach, (low + high) / 2 + reach


def _cut_to_domain(make_region: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """yt refuses a box that leaves a domain which is not periodic. One wholly outside becomes a slab of the margin."""
    region = make_region(*args, **kwargs)
    dataset = region.ds
    if not any(dataset.periodicity):
        low, high = dataset.domain_left_edge, dataset.domain_right_edge
        slab = (high - low) * (MARGIN - 1) / 4
        region.left_edge = np.minimum(np.maximum(region.left_edge, low), high - slab)
        region.right_edge = np.maximum(np.minimum(region.right_edge, high), low + slab)
    return region


def _endless_by_default(sanitize_depth: Callable[[Any], Any], depth: Any) -> Any:
    """A projection is by default one domain deep, about its own centre. That is everything only in a periodic box."""
    is_default = isinstance(depth, tuple) and depth == (1, "1")
    return sanitize_depth((ENDLESS, "1") if is_default else depth)


class _ImagesOfOpenSpace(list[Any]):
    """Each of yt's images adds itself to its dataset's `plots` before it is drawn. It would wrap the particles round
    the domain, even one that is not periodic."""

    def append(self, image: Any) -> None:
        image.periodic = image.periodic and any(image.ds.periodicity)
        super().append(image)


class _SelectorOfPoints:
    """yt takes type 0 for a fluid, and selects it wherever its made-up kernel reaches. Here it is collisionless too."""

    def __init__(self, selector: Any) -> None:
        self._selector, self.is_all_data = selector, getattr(selector, "is_all_data", False)

    def select_points(self, x: Any, y: Any, z: Any, _radii: Any) -> Any:
        return self._selector.select_points(x, y, z, 0.0)


def _read_as_points(read: Callable[..., Any], data_file: Any, fields: Any, selector: Any = None) -> Any:
    has_volume = selector is not None and type(selector).__name__ not in SELECTORS_WITHOUT_VOLUME
    return read(data_file, fields, _SelectorOfPoints(selector) if has_volume else selector)


class DriftwellDataset(GadgetHDF5Dataset):
    """A `bounding_box` still gives the periodic box that it gives without this class."""

    @classmethod
    def _is_valid(cls, filename: str, *args: Any, **kwargs: Any) -> bool:
        return _is_ours(filename) and GadgetHDF5Dataset._is_valid(filename)

    def _parse_parameter_file(self) -> None:
        has_bounding_box = getattr(self, "_domain_override", False)
        super()._parse_parameter_file()
        parts = [self.filename_template]
        if self.file_count > 1:
            parts = [self.filename_template % {"num": number} for number in range(self.file_count)]
        if not has_bounding_box and (cube := cube_around(*parts)):
            self.domain_left_edge, self.domain_right_edge = cube
            self._periodicity = (False, False, False)
        # yt keeps its index beside the file, and would use one that was made for another domain.
        self._domain_override = True
        self.index_filename: str = self.index_filename or os.devnull

    def _setup_classes(self) -> None:
        super()._setup_classes()
        self.region: Callable[..., Any] = functools.partial(_cut_to_domain, self.region)
        self.plots: list[Any] = _ImagesOfOpenSpace()
        if not any(self.periodicity):
            geometry: Any = self.coordinates
            geometry.sanitize_depth = functools.partial(_endless_by_default, geometry.sanitize_depth)

    def create_field_info(self) -> None:
        """yt calls this once it has made the index, which has the reader of the files."""
        reader = self.index.io
        reader._read_particle_data_file = functools.partial(_read_as_points, reader._read_particle_data_file)
        super().create_field_info()

    def _is_within_domain(self, point: Any) -> bool:
        """Space goes on beyond the particles, so no centre is a mistake."""
        return True


class DriftwellDatasetWithUnits(DriftwellDataset, ArepoHDF5Dataset):
    """A snapshot in other units than GADGET's has AREPO's mark, with which yt reads them."""

    @classmethod
    def _is_valid(cls, filename: str, *args: Any, **kwargs: Any) -> bool:
        return _is_ours(filename) and ArepoHDF5Dataset._is_valid(filename)
