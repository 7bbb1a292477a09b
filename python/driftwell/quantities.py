"""Turns values that carry units, such as unyt's and Astropy's, into plain numbers in the units of a new run."""

import math
from typing import Any, Callable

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


def _linear(value: Any) -> Any:
    """Astropy reads a catalogue's [solMass] as the logarithm of a mass."""
    if isinstance(value, (list, tuple)):
        return [_linear(item) for item in value] if _unit_of(value) is not None else value
    unit = _unit_of(value)
    return (_numbers_of(value) * unit).to(unit.physical_unit) if hasattr(unit, "physical_unit") else value


def refuse_units(value: Any) -> None:
    """For the numbers of a query, which would otherwise lose their unit."""
    if not isinstance(value, (list, tuple)) and (unit := _unit_of(value)) is not None:
        raise BadRequest(f"a value has the unit '{unit}', but this takes plain numbers in the run's units")


def without_unit(value: Any) -> Any:
    """Refuses a unit. An array or a number that is marked as dimensionless, as yt's IDs are, becomes NumPy's own."""
    refuse_units(value)
    if not hasattr(value, "units") and getattr(value, "unit", None) is None:
        return value
    array = np.asanyarray(value) if np.ma.is_masked(value) else np.asarray(getattr(value, "magnitude", value))
    return whole_if_exact(array)[()]


def whole_if_exact(array: Any) -> Any:
    """As integers, if it has only whole numbers that floating point cannot have rounded."""
    if array.dtype.kind != "f":
        return array
    is_exact = (np.abs(array) < 2 ** (np.finfo(array.dtype).nmant + 1)) & (array == np.round(array))
    return array.astype(np.int64) if is_exact.all() else array


def _size_in_cgs(name: str, unit: Any, dimensions: Dimensions) -> float:
    length, mass, velocity = dimensions
    powers = {"cm": length + velocity, "g": mass, "s": -velocity}
    cgs = "*".join(base if power == 1 else f"{base}**{power}" for base, power in powers.items() if power)
    try:
        size, double = (float(_numbers_of((number * unit).to(cgs))) for number in (1.0, 2.0))
        if not math.isclose(double, 2 * size):
            raise ValueError("the unit is not linear")
        return size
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
    return _convert(name, _linear(1 * value if not hasattr(value, "shape") else value), UNIT_SETTINGS[name], CGS)


def _G_in(bases: Bases) -> float:
    length, mass, velocity = bases
    return G_IN_CGS * mass / (length * velocity**2)


def _choose_bases(values: dict[str, Any]) -> Bases:
    """The units that were asked for. The rest are the arrays' own if G agrees with those, and otherwise GADGET's."""
    def asked_or(defaults: Bases) -> Bases:
        return tuple(float(values.get(name) or default) for name, default in zip(UNIT_SETTINGS, defaults))

    def own_unit(name: str, usual: float) -> float:
        unit = _unit_of(values.get(name))
        return usual if unit is None else _size_in_cgs(name, unit, ARRAYS[name])

    own = asked_or(tuple(map(own_unit, ARRAYS, GADGET)))
    G = values.get("G")
    is_plain = G is not None and _unit_of(G) is None
    return own if is_plain and math.isclose(float(values["G"]), _G_in(own), rel_tol=TOLERANCE) else asked_or(GADGET)


def _bases_of(units: dict[str, float]) -> Bases:
    return units["length_cm"], units["mass_g"], units["velocity_cm_s"]


def _refuse_masked(name: str, value: Any) -> None:
    if any(map(np.ma.is_masked, value if isinstance(value, (list, tuple)) else [value])):
        raise BadRequest(f"{name} has masked values; leave those out, or fill them in")


def _prepared(values: dict[str, Any]) -> tuple[dict[str, Any], list[str]]:
    """With the settings of units in CGS and no logarithms, and the names of the values that have a unit."""
    for name, value in values.items():
        _refuse_masked(name, value)
    values = {name: _unit_setting_in_cgs(name, value) if name in UNIT_SETTINGS else _linear(value)
              for name, value in values.items()}
    return values, [name for name in IN_RUN_UNITS if _unit_of(values.get(name)) is not None]


def lengths_in(name: str, lengths: Any, ask_units: Callable[[], dict[str, float]]) -> Any:
    """Plain numbers in the units that `ask_units` gives, which is called only if it is needed."""
    _refuse_masked(name, lengths)
    return lengths if _unit_of(lengths) is None else _convert(name, _linear(lengths), LENGTH, _bases_of(ask_units()))


def in_units_of_input(settings: dict[str, Any], ask_units: Callable[[dict[str, Any]], Any]) -> dict[str, Any]:
    """The settings for a file or a model as plain numbers. The input's numbers cannot be converted, so its units hold.
    `ask_units` gives those for the settings that are plain."""
    settings, with_units = _prepared(settings)
    if not with_units:
        return settings
    bases = _bases_of(ask_units({name: value for name, value in settings.items() if name not in with_units}))
    converted = {name: _convert(name, settings[name], IN_RUN_UNITS[name], bases) for name in with_units}
    # The program would take a plain number for a word on the units that the input does not state.
    if "G" in converted and not math.isclose(converted["G"], _G_in(bases), rel_tol=2 * TOLERANCE):
        raise BadRequest(f"G is {settings['G']}, which is not the constant of gravity")
    return {**settings, **converted}


def in_run_units(values: dict[str, Any]) -> dict[str, Any]:
    """Takes the arrays and settings of `submit` by name, and returns them as plain numbers. If any had a unit, the
    result names all three units of the run, so that the program refuses a G which contradicts them."""
    values, with_units = _prepared(values)
    if not with_units:
        return values
    bases = _choose_bases(values)
    converted = {name: _convert(name, values[name], IN_RUN_UNITS[name], bases) for name in with_units}
    return {**values, **converted, **dict(zip(UNIT_SETTINGS, bases))}
