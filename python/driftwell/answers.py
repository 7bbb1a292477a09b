"""What queries return."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np

from .files import whole_file
from .units import ANGLES, DIMENSIONS, LENGTHS, NUMBER, SPEEDS, Units

MAX_PRINTED = 6  # A larger array is printed as its type and shape.


class Answer(dict):
    """NumPy arrays and numbers by name, as `answer["mass"]` or `answer.mass`. `answer.units["mass"]` names the unit,
    and `answer.step` and `answer.time` say which committed step it all comes from."""

    def __init__(self, values, units):
        super().__init__(values)
        self.units = units

    @classmethod
    def from_archive(cls, file, **dimensions):
        with np.load(file) as archive:
            values = {name: array if array.ndim else array.item() for name, array in archive.items()}
        units = Units(*(values.pop(f"unit_{name}") for name in ("length_cm", "mass_g", "velocity_cm_s")))
        dimensions = {**DIMENSIONS, **ANGLES, **dimensions}
        return cls(values, {name: units.name(dimensions.get(name, NUMBER)) for name in values})

    def quantity(self, name):
        """The value with its unit attached, for conversions such as `.to("Msun")`. Needs unyt, which comes with yt."""
        import unyt

        return self[name] * unyt.Unit(self.units[name])

    def __getattr__(self, name):
        if name not in self:
            raise AttributeError(f"this answer has no {name!r}; it has {', '.join(self)}")
        return self[name]

    def __dir__(self):
        return [*super().__dir__(), *self]

    def __repr__(self):
        def describe(name, value):
            if np.size(value) <= MAX_PRINTED:
                text = np.array2string(np.asarray(value), precision=5).replace("\n", "")
            else:
                text = f"{value.dtype}{list(value.shape)}"
            return f"  {name}: {text} {self.units[name]}".rstrip()

        return "\n".join(["Answer(", *(describe(name, value) for name, value in self.items()), ")"])


class Expansion(Answer):
    """`cos_coefficients` and `sin_coefficients` are indexed [n, l, m], and are what galpy's `scf_compute_coeffs_nbody`
    gives for the selected particles in the run's units."""

    @classmethod
    def from_archive(cls, file: Any, **dimensions: Any) -> "Expansion":
        with np.load(file) as archive:
            kpc, km_s = archive["unit_length_cm"] / LENGTHS["kpc"], archive["unit_velocity_cm_s"] / SPEEDS["km/s"]
        file.seek(0)
        answer = super().from_archive(file, **dimensions)
        answer._unit_kpc, answer._unit_km_s = float(kpc), float(km_s)
        return answer

    def to_galpy(self, ro: float = 8.0, vo: float = 220.0) -> Any:
        """A galpy SCFPotential, whose natural units are `ro` kpc and `vo` km/s. Its origin and axes are the frame's.
        A `sample` is weighted up to the whole selection."""
        from galpy.potential import SCFPotential

        length, speed = self._unit_kpc / ro, self._unit_km_s / vo
        return SCFPotential(amp=self.G * length * speed**2 / self.sample, Acos=self.cos_coefficients,
                            Asin=self.sin_coefficients, a=self.scale * length, ro=ro, vo=vo)


@dataclass(frozen=True)
class Picture:
    """A PNG of projected density, which a notebook shows by itself. Pass its `centre`, `width`, `vmin` and `vmax` to
    another call to get a picture that can be compared with it. `sample` is the share of the selected particles that it
    was made from, which is 1 unless it was asked for with exact=False."""

    png: bytes = field(repr=False)
    step: int
    centre: tuple
    width: float
    vmin: float
    vmax: float
    sample: float = 1
    time: Any = field(default=None, compare=False)  # Known only in a series.

    def save(self, path):
        with whole_file(path) as file:
            file.write(self.png)

    def _repr_png_(self):
        return self.png
