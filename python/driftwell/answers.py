"""What queries return."""

from dataclasses import dataclass, field

import numpy as np

from .files import whole_file
from .units import ANGLES, DIMENSIONS, NUMBER, Units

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

    def save(self, path):
        with whole_file(path) as file:
            file.write(self.png)

    def _repr_png_(self):
        return self.png
