"""One query at every k-th step, as arrays by time."""

import io
import json
import math
import tempfile
import time
from typing import IO, Any, Optional, Union

import numpy as np

from .answers import Answer, Picture
from .errors import DriftwellError
from .potential import Expansions
from .servers import NotWholeYet, RunRoutes
from .units import ANGLES, DIMENSIONS, MASS, NUMBER, Units, dimensions_of

FIRST_POLL_S, LONGEST_POLL_S = 0.05, 1.0
UNITS = "unit_length_cm", "unit_mass_g", "unit_velocity_cm_s"
OF_EACH_GROUP = ("hosts", "counts", "masses", "type_masses", "centres", "velocities", "half_mass_radii", "sampled",
                 "m200", "vmax", "vmax_radii")

Arrays = dict[str, Any]
Rows = Union[Answer, list[Picture]]


class Series:
    """A series that the pool computes and keeps, whether or not anybody waits for it. `Run.series` makes one."""

    def __init__(self, servers: RunRoutes, description: dict[str, Any]) -> None:
        self._servers: Any = servers
        self.id: str = description["id"]
        self._order: Optional[int] = description.get("order")
        self.query: str = description["query"]
        self.parameters: dict[str, str] = description["parameters"]
        self.steps = range(description["from"], description["to"] + 1, description["every"])

    def __repr__(self) -> str:
        return f"<series {self.id} of {self.query} over {self.steps}>"

    def result(self) -> Rows:
        """Waits until it is whole. Raises a DriftwellError if the run ends before its last step."""
        pause_s = FIRST_POLL_S
        with self._servers.pool.progress_bar(desc=self.query, total=len(self.steps), unit="row") as bar:
            while True:
                try:
                    return self._fetch()
                except NotWholeYet as progress:
                    if progress.is_blocked:
                        raise DriftwellError(str(progress)) from None
                    bar.update(progress.done - bar.n)
                time.sleep(pause_s)
                pause_s = min(1.3 * pause_s, LONGEST_POLL_S)

    def so_far(self) -> Rows:
        """The rows that exist now. They need not be the first ones."""
        return self._fetch(partial=True)

    def delete(self) -> None:
        """Ends its computation, and frees its room. An equal series that was ordered after its deletion stays."""
        self._servers.fetch(io.BytesIO(), f"series/{self.id}", {"order": self._order}, "DELETE")

    def _fetch(self, **parameters: Any) -> Rows:
        with tempfile.TemporaryFile() as file:
            self._servers.fetch(file, f"series/{self.id}", dict(parameters, format="npz"))
            arrays = _load(file)
        if self.parameters.get("format") == "png":
            return _pictures(arrays, self.query, self.parameters)
        units = _last_units(arrays)
        answer = _in_last_units(arrays, dimensions_of(self.query, self.parameters))
        if len(answer["steps"]) and self.query == "tracks":
            answer.update(ids=answer.ids[0], coordinates=answer.coordinates[:, 0], velocities=answer.velocities[:, 0])
        if len(answer["steps"]) and self.query == "groups":
            _align_groups(answer)
        if self.query == "expansion":
            return Expansions(answer, self.parameters, units, self._stretches() if len(answer["steps"]) > 1 else [])
        return answer

    def _stretches(self) -> list[dict[str, Any]]:
        """The runs that computed this run's steps, each with its `first_step` and its `physics`."""
        file = io.BytesIO()
        self._servers.fetch(file, "record", {"every": 2**62})  # That leaves out nearly all digests.
        stretches: list[dict[str, Any]] = json.load(file)["stretches"]
        return stretches


def order_series(servers: Any, parameters: dict[str, Any], body: Optional[str]) -> Series:
    file = io.BytesIO()
    servers.fetch(file, "series", parameters, "POST", body)
    return Series(servers, json.load(file))


def _load(file: IO[bytes]) -> Arrays:
    with np.load(file) as archive:
        return dict(archive.items())


def _pictures(arrays: Arrays, query: str, parameters: dict[str, Any]) -> list[Picture]:
    colour = dimensions_of(query, parameters).get("density", DIMENSIONS["mass"])
    arrays = dict(_in_last_units(arrays, dict(vmin=colour, vmax=colour)))
    # Release 0.6 did not store the share.
    arrays.setdefault("sample", np.full(len(arrays["steps"]), np.nan if parameters.get("exact") == "false" else 1))
    lengths = arrays.get("png_lengths", [None] * len(arrays["steps"]))
    for name in "centre", "width", "vmin", "vmax":  # The picture of a histogram lacks some.
        arrays.setdefault(name, np.full((len(lengths), 3) if name == "centre" else len(lengths), np.nan))
    return [Picture(arrays["png"][row, :lengths[row]].tobytes(), int(step), tuple(arrays["centre"][row].tolist()),
                    float(arrays["width"][row]), float(arrays["vmin"][row]), float(arrays["vmax"][row]),
                    float(arrays["sample"][row]), float(arrays["times"][row]))
            for row, step in enumerate(arrays["steps"])]


def _last_units(arrays: Arrays) -> Units:
    return Units(*(float(arrays.get(name, [1])[-1]) for name in UNITS))


def _in_last_units(arrays: Arrays, own_dimensions: dict[str, Any]) -> Any:
    """The early steps of a branch may have their parent's units."""
    units = _last_units(arrays)
    sizes = [arrays.pop(name, np.ones(1)) for name in UNITS]
    known: dict[str, Any] = {**DIMENSIONS, **ANGLES, **own_dimensions}
    dimensions = {name: known.get(name, NUMBER) for name in arrays}
    for name, powers in dimensions.items():
        if not isinstance(powers, str):
            factors = math.prod((size / size[-1]) ** power for size, power in zip(sizes, powers))
            if np.any(factors != 1):
                arrays[name] = (arrays[name].T * factors).T
    return Answer(arrays, {name: units.name(powers) for name, powers in dimensions.items()})


def _align_groups(arrays: Arrays) -> None:
    """Gives each ID one column. Where a group is absent, its masses and counts are 0 and the rest is NaN."""
    rows, places = np.nonzero(arrays["ids"])
    ids, columns = np.unique(arrays["ids"][rows, places], return_inverse=True)
    for name in filter(arrays.__contains__, OF_EACH_GROUP):  # Rows of older releases lack some.
        old = arrays[name]
        absent = np.nan if old.dtype.kind == "f" and DIMENSIONS.get(name) != MASS else 0
        arrays[name] = np.full((len(old), len(ids), *old.shape[2:]), absent, old.dtype)
        arrays[name][rows, columns] = old[rows, places]
    arrays["ids"] = ids
    for name in "ids", *OF_EACH_GROUP:
        arrays.pop(f"{name}_lengths", None)
