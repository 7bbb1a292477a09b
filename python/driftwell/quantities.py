"""Turns values that carry units, such as unyt's and Astropy's, into plain numbers in the units of a new run."""

import math
from typing import Any

import numpy as np

from .errors import BadRequest
from .units import LENGTH, LENGTHS, MASS, SPEEDS, TIME, TOLERANCE, VELOCITY

Dimensions = tuple[int, int, int]  # Powers of length, mass and velocity.
Bases = tuple[float, ...]  # The units of length, mass and velocity in CGS.

CGS = (1.0, 1.0, 1.0)
GADGET = (LENGTHS["kpc"], 1.989e43, SPEEDS["km/s"])
GRAVITY = (1, -1, 2)
G_IN_CGS = 6.672e-8
UNIT_SETTINGS = {"unit_length": LENGTH, "unit_mass": MASS, "unit_velocity": VELOCITY}
ARRAYS = {"coordinates": LENGTH, "masses": MASS, "velocities": VELOCITY}
IN_RUN_UNITS = {**ARRAYS, "softening": LENGTH, "time": TIME, "dt": TIME, "until": TIME, "G": GRAVITY}


def _unit_of(value: Any) -> Any:
    """None for plain numbers. For a list it is the first unit in it."""
    if isinstance(value, (list, tuple)):
        return next((unit for unit in map(_unit_of, value) if unit is not None), None)
    unit = getattr(value, "units", getattr(value, "unit", None))
    return None if str(unit) in ("", "dimensionless") else unit


def _numbers_of(value: Any) -> Any:
    return np.asarray(getattr(value, "magnitude", value), np.float64)


def _size_in_cgs(name: str, unit: Any, dimensions: Dimensions) -> float:
    length, mass, velocity = dimensions
    powers = {"cm": length + velocity, "g": mass, "s": -velocity}
    cgs = "*".join(base if power == 1 else f"{base}**{power}" for base, power in powers.items() if power)
    try:
        return float(_numbers_of((1.0 * unit).to(cgs)))
    except Exception as error:  # Each library has exceptions of its own.
        raise BadRequest(f"{name} has the unit '{unit}', which cannot be converted to {cgs}; give a quantity of "
                         "unyt, Astropy or Pint, or plain numbers in the run's units") from error


def _convert(name: str, value: Any, dimensions: Dimensions, bases: Bases) -> Any:
    unit = _unit_of(value)
    if unit is None:
        return value
    if isinstance(value, (list, tuple)):
        return [_convert(name, item, dimensions, bases) for item in value]
    factor = _size_in_cgs(name, unit, dimensions) / math.prod(base**power for base, power in zip(bases, dimensions))
    # Libraries disagree about the Sun's mass in the fourth digit, but one solar mass must stay one solar mass.
    power_of_ten = 10.0 ** round(math.log10(factor))
    if math.isclose(factor, power_of_ten, rel_tol=TOLERANCE):
        factor = power_of_ten
    return _numbers_of(value) * factor


def _unit_setting_in_cgs(name: str, value: Any) -> Any:
    """A setting such as `unit_length` may also be a bare unit, which multiplying turns into a quantity."""
    if value is None or isinstance(value, (str, bytes)):
        return value
    return _convert(name, 1 * value, UNIT_SETTINGS[name], CGS)


def _choose_bases(values: dict[str, Any]) -> Bases:
    """The units that were asked for. The rest are the arrays' own if G agrees with those, and otherwise GADGET's."""
    def asked_or(defaults: Bases) -> Bases:
        return tuple(float(values.get(name) or default) for name, default in zip(UNIT_SETTINGS, defaults))

    def own_unit(name: str, usual: float) -> float:
        unit = _unit_of(values.get(name))
        return usual if unit is None else _size_in_cgs(name, unit, ARRAYS[name])

    length, mass, velocity = own = asked_or(tuple(map(own_unit, ARRAYS, GADGET)))
    G = values.get("G")
    is_plain = G is not None and _unit_of(G) is None
    own_G = G_IN_CGS * mass / (length * velocity**2)
    return own if is_plain and math.isclose(float(values["G"]), own_G, rel_tol=TOLERANCE) else asked_or(GADGET)


def in_run_units(values: dict[str, Any]) -> dict[str, Any]:
    """Takes the arrays and settings of `submit` by name, and returns them as plain numbers. If any had a unit, the
    result names all three units of the run, so that the program refuses a G which contradicts them."""
    values = {name: _unit_setting_in_cgs(name, value) if name in UNIT_SETTINGS else value
              for name, value in values.items()}
    with_units = [name for name in IN_RUN_UNITS if _unit_of(values.get(name)) is not None]
    if not with_units:
        return values
    bases = _choose_bases(values)
    converted = {name: _convert(name, values[name], IN_RUN_UNITS[name], bases) for name in with_units}
    return {**values, **converted, **dict(zip(UNIT_SETTINGS, bases))}
