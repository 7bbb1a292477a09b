"""A series of expansions as a potential that changes with time, in which orbits can be integrated."""

import math
from dataclasses import dataclass
from typing import Any, Callable, Optional

import numpy as np

from .answers import Answer
from .errors import BadRequest
from .quantities import refuse_units
from .units import DIMENSIONS, Units

Array = Any
Pull = Callable[[Array, float], Array]

POINTS_AT_ONCE = 4096  # Their terms take some tens of megabytes.
COMPLEX_STEP = 1e-30  # In scale radii. The derivative that it gives has no rounding error of its own.


def _depth(cos: Array, sin: Array, points: Array) -> Array:
    """Minus the potential at points of shape (n, 3), with G and the scale radius taken as 1. The coefficients are
    indexed [n, l, m]. It is analytic, so the points may be complex."""
    r = np.sqrt((points**2).sum(axis=1) + 1e-24)
    x, y, z = points.T / r
    degrees = np.arange(cos.shape[1])[:, None]
    alpha, xi = 2 * degrees + 1.5, (r - 1) / (r + 1)
    radial = [0, (r / (1 + r) ** 2) ** degrees / (1 + r)]  # Gegenbauer's recurrence, each indexed [l, point].
    for n in range(1, len(cos)):
        radial.append((2 * (n + alpha - 1) * xi * radial[-1] - (n + 2 * alpha - 2) * radial[-2]) / n)
    by_degree = np.stack(radial[1:], axis=1)
    of_cos, of_sin = cos.transpose(1, 2, 0) @ by_degree, sin.transpose(1, 2, 0) @ by_degree

    depth, cos_m, sin_m = 0, 1, 0  # The last two include the factor sin(theta)**m.
    for m in range(len(degrees)):
        earlier, legendre = 0, (-1) ** m * math.prod(range(1, 2 * m, 2))
        for degree in range(m, len(degrees)):
            norm = math.sqrt((2 * degree + 1) * math.factorial(degree - m) / math.factorial(degree + m))
            around = of_cos[degree, m] * cos_m + of_sin[degree, m] * sin_m
            depth = depth + (norm if m else norm / 2) * legendre * around
            earlier, legendre = legendre, ((2 * degree + 1) * z * legendre - (degree + m) * earlier) / (degree + 1 - m)
        cos_m, sin_m = cos_m * x - sin_m * y, sin_m * x + cos_m * y
    return depth


def _axes_of(pole: Array) -> Array:
    """The run's axes, turned by the smallest rotation that takes z to the pole."""
    x, y, z = pole / np.linalg.norm(pole)
    a, b = (-y / math.hypot(x, y), x / math.hypot(x, y)) if x or y else (1, 0)
    return np.array([[z + a * a * (1 - z), a * b * (1 - z), -x], [a * b * (1 - z), z + b * b * (1 - z), -y], [x, y, z]])


def _vectors(name: str, values: Any) -> Array:
    refuse_units(values)
    vectors = np.array(values, np.float64, ndmin=2)
    if vectors.ndim != 2 or vectors.shape[1] != 3:
        raise BadRequest(f"{name} must have the shape (n, 3), and not {np.shape(values)}")
    return vectors


@dataclass(frozen=True)
class _Term:
    """One series. Each array has the step as its first index, and the times rise."""

    times: Array
    cos: Array  # These two are multiplied by G over the scale radius.
    sin: Array
    centres: Array
    velocities: Array
    scale: float
    axes: Array

    def _interval(self, time: float) -> tuple[int, float]:
        first, last = self.times[0], self.times[-1]
        rounding = 1e-9 * (last - first)
        if not first - rounding <= time <= last + rounding:
            raise BadRequest(f"the time {time} is outside the series, which runs from {first} to {last}")
        row = int(np.clip(np.searchsorted(self.times, time, "right") - 1, 0, len(self.times) - 2))
        return row, (time - self.times[row]) / (self.times[row + 1] - self.times[row])

    def path(self, time: float) -> tuple[Array, Array, Array]:
        """The system's place, velocity and acceleration. The place follows the cubic that fits both steps. But a
        nucleus wanders against its system, so that cubic's derivatives are noise, and the velocity changes linearly."""
        row, u = self._interval(time)
        span = self.times[row + 1] - self.times[row]
        mean = (self.centres[row + 1] - self.centres[row]) / span
        start, end = self.velocities[row], self.velocities[row + 1]
        second, third = 3 * mean - 2 * start - end, start + end - 2 * mean
        return (self.centres[row] + span * u * (start + u * (second + u * third)), start + u * (end - start),
                (end - start) / span)

    def depth(self, points: Array, time: float) -> Array:
        row, u = self._interval(time)
        cos, sin = ((1 - u) * rows[row] + u * rows[row + 1] for rows in (self.cos, self.sin))
        scaled = (points - self.path(time)[0]) @ self.axes.T / self.scale
        return np.concatenate([_depth(cos, sin, part)
                               for part in np.array_split(scaled, 1 + len(scaled) // POINTS_AT_ONCE)])

    def pull(self, points: Array, time: float) -> Array:
        step = COMPLEX_STEP * self.scale
        shifted = points[:, None] + 1j * step * np.eye(3)
        return self.depth(shifted.reshape(-1, 3), time).imag.reshape(-1, 3) / step


class EvolvingPotential:
    """The gravity of one or more series of expansions, each about its own moving centre. Add them with `+`.

    All numbers are in the run's units, and in its coordinates unless you give `in_frame=True`. They are then counted
    from the moving centre of the first series, along the run's axes, and accelerations include minus that of the frame.
    Between two steps, the coefficients change linearly."""

    def __init__(self, terms: list[_Term], units: Units, dt: float, external: Optional[Pull]) -> None:
        self._terms, self._units, self._dt, self._external = terms, units, dt, external

    def __add__(self, other: "EvolvingPotential") -> "EvolvingPotential":
        """External potentials count once."""
        if not isinstance(other, EvolvingPotential):
            return NotImplemented
        if other._units.name(DIMENSIONS["G"]) != self._units.name(DIMENSIONS["G"]):
            raise BadRequest("the two potentials have different units")
        return EvolvingPotential(self._terms + other._terms, self._units, min(self._dt, other._dt),
                                 self._external or other._external)

    def frame(self, time: float) -> Answer:
        """The `centre`, `velocity` and `acceleration` of the first series' frame. The last is the mean between two
        steps, so it has the noise of their velocities over the time between them."""
        return self._answer(**dict(zip(("centre", "velocity", "acceleration"), self._terms[0].path(time))))

    def field(self, points: Any, time: float, in_frame: bool = False) -> Answer:
        """The `acceleration` at points of shape (n, 3), and the `potential` of the expansions alone."""
        centre, _, acceleration = self._origin(time, in_frame)
        places = _vectors("points", points) + centre
        return self._answer(acceleration=self._pull(places, time) - acceleration,
                            potential=-sum(term.depth(places, time) for term in self._terms))

    def orbits(self, coordinates: Any, velocities: Any, times: Any, dt: Optional[float] = None,
               in_frame: bool = False) -> Answer:
        """Integrates massless particles from the first of the `times` through the others, forward or backward. It uses
        the leapfrog, with steps of at most `dt`, which is by default the run's own. Returns `coordinates` and
        `velocities`, indexed [time, particle, axis], and the `times`."""
        refuse_units(times)
        refuse_units(dt)
        moments, longest = np.array(times, np.float64, ndmin=1), self._dt if dt is None else dt
        place, velocity = _vectors("coordinates", coordinates), _vectors("velocities", velocities)
        if place.shape != velocity.shape or moments.ndim != 1 or len(moments) == 0 or not longest > 0:
            raise BadRequest("give as many velocities as coordinates, a list of times, and a positive dt")
        origins = np.array([self._origin(time, in_frame) for time in moments])
        place, velocity = place + origins[0, 0], velocity + origins[0, 1]
        states = [(place, velocity)]
        for begin, end in zip(moments, moments[1:]):
            count = max(math.ceil(abs(end - begin) / longest - 1e-6), 1)
            step = (end - begin) / count
            for done in range(count):
                place = place + step / 2 * velocity
                velocity = velocity + step * self._pull(place, begin + (done + 0.5) * step)
                place = place + step / 2 * velocity
            states.append((place, velocity))
        found = np.array(states) - origins[:, :2, None]
        return self._answer(times=moments, coordinates=found[:, 0], velocities=found[:, 1])

    def _origin(self, time: float, in_frame: bool) -> Array:
        paths = [term.path(time) for term in self._terms]  # Each refuses a time that it does not cover.
        return np.array(paths[0]) if in_frame else np.zeros((3, 3))

    def _pull(self, points: Array, time: float) -> Array:
        pull = sum(term.pull(points, time) for term in self._terms)
        return pull + self._external(points, time) if self._external else pull

    def _answer(self, **values: Array) -> Answer:
        return Answer(values, {name: self._units.name(DIMENSIONS[name]) for name in values})


class Expansions(Answer):
    """The rows of a series of `expansion`."""

    def __init__(self, rows: Answer, parameters: dict[str, str], units: Units, stretches: list[dict[str, Any]]) -> None:
        super().__init__(rows, rows.units)
        self._parameters, self._run_units, self._stretches = parameters, units, stretches

    def _physics(self) -> list[dict[str, Any]]:
        """That of each run which took a step between the first row and the last, and so may be a parent."""
        first, last = self.steps[0], self.steps[-1]
        if first < self._stretches[0]["first_step"]:
            raise BadRequest(f"the run that computed step {first} has been deleted, so its physics is not known")
        ends = [stretch["first_step"] for stretch in self._stretches[1:]] + [math.inf]
        taken = [one for one, end in zip(self._stretches, ends) if max(one["first_step"], first) < min(end, last)]
        for earlier, later in zip(taken, taken[1:]):
            if earlier["physics"].get("external") != later["physics"].get("external"):
                raise BadRequest(f"the external potentials change at step {later['first_step']}; take one series up to "
                                 "that step, and one from there on")
        return [stretch["physics"] for stretch in taken]

    def to_potential(self, external: Optional[Pull] = None) -> EvolvingPotential:
        """An expansion lacks external potentials. If these steps had any, give `external(points, time)`, which
        returns their acceleration at points of shape (n, 3). A `sample` is weighted up to the whole selection."""
        if len(self.times) < 2:
            raise BadRequest("an evolving potential needs a series of at least two steps")
        order = slice(None, None, 1 if self.times[-1] > self.times[0] else -1)
        if not (np.diff(self.times[order]) > 0).all():
            raise BadRequest("time turns round within this series; take one series for each direction")
        physics = self._physics()
        if physics[0].get("external") and external is None:
            raise BadRequest("these steps were computed with external potentials, which no expansion holds; give their "
                             "acceleration as external=lambda points, time: ...")

        def vector(name: str, usual: str) -> Array:
            return np.array(self._parameters.get(name, usual).split(","), np.float64)

        at_rest = np.zeros((len(self.times), 3))
        factors = (self.G / self.scale / self.sample)[:, None, None, None]
        rows = (self.times, factors * self.cos_coefficients, factors * self.sin_coefficients,
                self.get("followed_centre", at_rest + vector("centre", "0,0,0")),
                self.get("followed_velocity", at_rest))
        times, cos, sin, centres, velocities = (column[order] for column in rows)
        term = _Term(times, cos, sin, centres, velocities, float(self.scale[-1]), _axes_of(vector("pole", "0,0,1")))
        return EvolvingPotential([term], self._run_units, min(abs(one["dt"]) for one in physics), external)
