"""Names for a run's units, written so that both people and unyt can read them."""

import math
from typing import Any

# In CGS. The first that is a power of ten away from the run's unit gives it its name.
LENGTHS = {"kpc": 3.085678e21, "pc": 3.085678e18, "Mpc": 3.085678e24, "AU": 1.495979e13, "km": 1e5, "m": 1e2, "cm": 1}
MASSES = {"Msun": 1.989e33, "kg": 1e3, "g": 1}
SPEEDS = {"km/s": 1e5, "m/s": 1e2, "cm/s": 1}
# Codes disagree about the Sun's mass in the fourth digit.
TOLERANCE = 1e-3

# Each as powers of length, mass and velocity.
NUMBER, LENGTH, MASS, VELOCITY = (0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)
TIME, DENSITY, ENERGY, ACCELERATION = (1, 0, -1), (-3, 1, 0), (0, 1, 2), (-1, 0, 2)

# By the name of an array. Those whose unit depends on the query are in `dimensions_of`.
DIMENSIONS = {
    **dict.fromkeys(["coordinates", "centre", "centres", "centre_of_mass", "edges", "radii"], LENGTH),
    **dict.fromkeys(["width", "height", "distances", "scale", "half_mass_radii", "vmax_radii", "followed_centre"], LENGTH),
    **dict.fromkeys(["mass", "masses", "type_masses", "selected_mass", "resolution_mass", "m200"], MASS),
    **dict.fromkeys(["cos_coefficients", "sin_coefficients"], MASS),
    **dict.fromkeys(["velocities", "mean_velocity", "velocity", "circular_speed", "followed_velocity"], VELOCITY),
    **dict.fromkeys(["radial_velocity", "radial_dispersion", "tangential_speed", "vmax"], VELOCITY),
    **dict.fromkeys(["time", "times"], TIME),
    **dict.fromkeys(["density", "densities"], DENSITY),
    **dict.fromkeys(["kinetic_energy", "potential_energy", "energy", "energy_scale"], ENERGY),
    **dict.fromkeys(["exact", "applied", "acceleration", "inward_acceleration"], ACCELERATION),
    "surface_density": (-2, 1, 0),
    "pattern_speed": (-1, 0, 1),
    "potential": (0, 0, 2),
    "G": (1, -1, 2),
    "momentum": (0, 1, 1),
    "angular_momentum": (1, 1, 1),
}

# By the quantity along a histogram's axis.
AXES = {
    **dict.fromkeys(["x", "y", "z", "r", "R", "distance"], LENGTH),
    **dict.fromkeys(["vx", "vy", "vz", "vr", "speed", "vR", "vphi", "vlos"], VELOCITY),
    **dict.fromkeys(["lx", "ly", "lz"], (1, 0, 1)),
    **dict.fromkeys(["potential", "energy"], (0, 0, 2)),
}
DIMENSIONS.update({f"{kind}_{name}": AXES[name] for kind in ("mean", "dispersion") for name in AXES})

# These quantities and arrays have the same units in every run.
ANGLES = {prefix + name: unit for prefix in ("", "mean_", "dispersion_")
          for name, unit in dict(l="degree", b="degree", pm_l="mas/yr", pm_b="mas/yr").items()}


def dimensions_of(query: str, parameters: dict[str, Any]) -> dict[str, Any]:
    """Of the arrays whose units depend on what was asked."""
    if query == "projection":
        return {"density": (-2, int(parameters.get("weight") != "count"), 0)}
    quantities: dict[Any, Any] = {**AXES, **ANGLES}
    return {f"{side}_edges": quantities.get(parameters.get(side), NUMBER) for side in "xy"}


def _name_of(size, known):
    candidates = [(round(math.log10(size / unit)), name, unit) for name, unit in known.items()]
    for power, name, unit in sorted(candidates, key=lambda candidate: abs(candidate[0])):
        if math.isclose(size, unit * 10.0**power, rel_tol=TOLERANCE):
            return f"1e{power}*{name}" if power else name
    return f"{size!r}*{list(known)[-1]}"


class Units:
    def __init__(self, length_cm, mass_g, velocity_cm_s):
        self._bases = _name_of(length_cm, LENGTHS), _name_of(mass_g, MASSES), _name_of(velocity_cm_s, SPEEDS)

    def name(self, dimensions):
        """Such as "kpc", or "(1e10*Msun)/kpc**3". A pure number has the empty name."""
        if isinstance(dimensions, str):  # One of ANGLES.
            return dimensions
        factors = [(base, power) for base, power in zip(self._bases, dimensions) if power]
        if len(factors) == 1 and factors[0][1] == 1:
            return factors[0][0]

        def written(base, power):
            return (base if base.isalpha() else f"({base})") + (f"**{power}" if power > 1 else "")

        above = "*".join(written(base, power) for base, power in factors if power > 0)
        below = "".join("/" + written(base, -power) for base, power in factors if power < 0)
        return (above or "1") + below if below else above
