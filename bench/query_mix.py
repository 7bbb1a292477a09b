"""What the researchers of the working day ask: where they look, and how large their queries are.

docs/concepts/performance.md defines the mix. Where it gives a range, sizes are spread evenly over the logarithm of that
range.
"""

import contextlib
import dataclasses
import json
import math
import struct

from pool_client import PoolError

# Percent of all queries.
MIX = {"cutout": 25.2, "large cutout": 2.8, "ids": 28, "profile": 8, "histogram": 8, "centres": 4, "picture": 10,
       "tracks": 1.8, "subsample": 0.2, "status": 8, "history": 4}
SMALL_CUTOUT = 100_000
SURVEY_PARTICLES = 50_000
DENSE_PLACES = 3
OTHER_PLACES = 60
# A radius that holds fewer surveyed particles than this is too noisy, and is extrapolated instead.
MIN_NEIGHBOURS = 8
# The columns of `format=npy`: position, velocity, mass, ID and type.
RECORD = struct.Struct("<3d3ddQB")


@dataclasses.dataclass
class Query:
    kind: str
    route: str  # Under /v1/steps/STEP/ if `about_step`, and otherwise under /v1/.
    parameters: dict
    ids: list = None
    about_step: bool = True
    place: "Place" = None
    wanted_count: float = 0

    def body(self):
        return json.dumps(self.ids).encode() if self.ids else None


class Place:
    """A point that moves with one galaxy, and an estimate of how many particles lie within any distance of it."""

    def __init__(self, galaxy, offset, distances, share):
        self.galaxy = galaxy
        self.offset = offset
        self._distances = distances
        self._share = share
        self._corrections = {}

    def radius_holding(self, count):
        neighbours = count * self._share
        if neighbours >= MIN_NEIGHBOURS:
            return self._distances[min(int(neighbours), len(self._distances) - 1)]
        return self._distances[MIN_NEIGHBOURS] * (neighbours / MIN_NEIGHBOURS) ** (1 / 3)

    def cutout_radius(self, count):
        return self.radius_holding(count) * self._corrections.get(int(math.log10(count)), 1)

    def learn(self, wanted_count, count):
        """Corrects later cutouts of about that size, since the density changes as the galaxies merge."""
        decade = int(math.log10(wanted_count))
        correction = self._corrections.get(decade, 1) * (wanted_count / max(count, wanted_count / 8)) ** (1 / 6)
        self._corrections[decade] = min(max(correction, 0.2), 5)


class Survey:
    """What the researchers know about the run. One thread calls `refresh`, and any thread may read."""

    def __init__(self, connection, random):
        self._connection = connection
        status = connection.json("status")
        self.n = status["n"]
        self.newest = status["step"]
        self.kept = status["kept"]
        self._dt = status["run"]["dt"]

        share = min(1, SURVEY_PARTICLES / self.n)
        headers, body = connection.fetch("steps/latest/particles", dict(sample=share, format="npy"),
                                         patience_s=180, timeout_s=90)
        self.latest = int(headers["Driftwell-Step"])
        records = list(RECORD.iter_unpack(body[10 + struct.unpack_from("<H", body, 8)[0]:]))
        positions = [record[:3] for record in records]
        ids = [record[7] for record in records]
        are_consecutive = max(ids) - min(ids) < self.n
        self.ids = range(min(ids), max(ids) + 1) if are_consecutive else ids

        self.has_inexact_pictures = b'"exact"' in connection.fetch("openapi.json")[1]

        self._galaxies = {}  # For some steps, the position and the velocity of each dense centre.
        self._find_galaxies(self.latest, patience_s=180)
        centres = [position for position, _ in self._galaxies[self.latest]]

        def place_at(position):
            galaxy = min(range(len(centres)), key=lambda index: math.dist(centres[index], position))
            offset = [x - origin for x, origin in zip(position, centres[galaxy])]
            return Place(galaxy, offset, sorted(math.dist(position, other) for other in positions), share)

        others = [place_at(position) for position in random.sample(positions, OTHER_PLACES)]
        others.sort(key=lambda place: place.radius_holding(self.n / 1000))
        # Two galaxies have only two centres, so the third dense place is the densest of the others.
        places = [place_at(centre) for centre in centres] + others
        self.dense_places = places[:DENSE_PLACES]
        self.other_places = places[DENSE_PLACES:]
        for step in self.kept[-20:]:
            with contextlib.suppress(PoolError):
                self._find_galaxies(step, patience_s=10)

    def _find_galaxies(self, step, patience_s):
        answer = self._connection.json(f"steps/{step}/centres", dict(count=DENSE_PLACES),
                                       patience_s=patience_s, timeout_s=min(2 * patience_s, 90))
        found = list(zip(answer["centres"], answer["velocities"]))
        if self._galaxies:
            # Centres come in order of density, which can change, so each galaxy takes the nearest.
            found = [min(found, key=lambda centre: math.dist(centre[0], position))
                     for position, _ in self._galaxies_at(answer["step"])]
        self._galaxies = self._galaxies | {answer["step"]: found}
        self.latest = max(self.latest, answer["step"]) if step == "latest" else self.latest

    def _galaxies_at(self, step):
        known = self._galaxies
        nearest = min(known, key=lambda other: abs(other - step))
        elapsed = (step - nearest) * self._dt
        return [([x + v * elapsed for x, v in zip(position, velocity)], velocity)
                for position, velocity in known[nearest]]

    def refresh(self):
        with contextlib.suppress(PoolError):
            steps = self._connection.json("steps", patience_s=5, timeout_s=5)
            self.newest = steps["newest"]
            self.kept = [kept["step"] for kept in steps["kept"] if kept["scheduled"]]
            self._find_galaxies("latest", patience_s=5)

    def frame(self, place, step):
        """The position and the velocity of a place at a step."""
        position, velocity = self._galaxies_at(self.latest if step == "latest" else step)[place.galaxy]
        return [x + offset for x, offset in zip(position, place.offset)], velocity


class QueryMaker:
    """Draws one researcher's queries."""

    def __init__(self, survey, random):
        self._survey = survey
        self._random = random

    def draw(self, step, kind=None):
        kind = kind or self._random.choices(list(MIX), list(MIX.values()))[0]
        return getattr(self, "_" + kind.replace(" ", "_"))(step)

    def _between(self, low, high):
        return math.exp(self._random.uniform(math.log(low), math.log(high)))

    def _place(self):
        survey = self._survey
        return self._random.choice(survey.dense_places if self._random.random() < 0.5 else survey.other_places)

    def _near(self, position, radius):
        # No two researchers choose exactly the same centre, so the pool cannot answer one with another's result.
        return [x + self._random.gauss(0, radius / 20) for x in position]

    def _wide_region(self, step):
        place = self._place()
        radius = place.radius_holding(self._survey.n * self._between(0.001, 0.5))
        position, velocity = self._survey.frame(place, step)
        return self._near(position, radius), velocity, radius

    def _some_ids(self, low, high):
        return self._random.sample(self._survey.ids, min(round(self._between(low, high)), len(self._survey.ids)))

    def _sphere_of(self, kind, count, step):
        place = self._place()
        count = min(count, self._survey.n / 2)
        radius = place.cutout_radius(count)
        centre = self._near(self._survey.frame(place, step)[0], radius)
        return Query(kind, "particles", dict(sphere=[*centre, radius], format="hdf5"), place=place, wanted_count=count)

    def _cutout(self, step):
        return self._sphere_of("cutout", self._between(1e3, SMALL_CUTOUT), step)

    def _large_cutout(self, step):
        return self._sphere_of("large cutout", self._between(1e6, 3e6), step)

    def _ids(self, _):
        return Query("ids", "particles", dict(format="npy"), self._some_ids(10, 3000))

    def _profile(self, step):
        centre, velocity, radius = self._wide_region(step)
        return Query("profile", "profile", dict(centre=centre, velocity=velocity, rmin=radius / 100, rmax=radius,
                                                bins=self._random.choice([32, 64]), kinematics="true"))

    def _histogram(self, step):
        centre, velocity, radius = self._wide_region(step)
        x, y = self._random.choice([("r", "vr"), ("x", "vx"), ("z", "vz")])
        bins = self._random.choice([64, 128])
        return Query("histogram", "histogram",
                     dict(sphere=[*centre, radius], centre=centre, velocity=velocity, format="npz",
                          x=x, xrange=[0 if x == "r" else -radius, radius], xbins=bins,
                          y=y, yrange=[-600, 600], ybins=bins))

    def _centres(self, step):
        centre, _, radius = self._wide_region(step)
        return Query("centres", "centres", dict(sphere=[*centre, radius], count=2))

    def _picture(self, step):
        centre, _, radius = self._wide_region(step)
        is_oblique = self._random.random() < 1 / 3
        axis = [self._random.gauss(0, 1) for _ in range(3)] if is_oblique else self._random.choice("xyz")
        return Query("picture", "projection", dict(sphere=[*centre, radius], centre=centre, width=2 * radius, axis=axis,
                                                   pixels=self._random.choice([256, 512, 1024])))

    def _tracks(self, _):
        return Query("tracks", "tracks", dict(ids=self._some_ids(1, 100), format="json"), about_step=False)

    def _subsample(self, _):
        return Query("subsample", "particles", dict(sample=self._between(1e-4, 1e-2), format="npy"))

    def _status(self, _):
        return Query("status", "status", {}, about_step=False)

    def _history(self, _):
        recent = {"from": max(0, self._survey.newest - 100)}
        return Query("history", "history", self._random.choice([recent, dict(points=500)]), about_step=False)
