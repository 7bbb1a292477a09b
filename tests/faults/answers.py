"""What each kind of query should have returned, worked out with NumPy from the particles of the step that it names.

Each judge takes the recorded exchange, its query parameters and the particles, and returns a complaint or None.
"""

import base64
import hashlib
import io
import urllib.parse
import zlib

import numpy as np

from faults.reference import read_particles

RECORD = np.dtype([("position", "<f8", 3), ("velocity", "<f8", 3), ("mass", "<f8"), ("id", "<u8"), ("type", "u1")])
# Of the largest value in an array. Far less than one particle in a billion, or than the change in one step.
ROUNDING = 1e-10


def numbers(text):
    return np.array([float(word) for word in text.split(",")])


def select(query, particles):
    if "sphere" in query:
        *centre, radius = numbers(query["sphere"])
        particles = particles[np.sum((particles["position"] - centre) ** 2, axis=1) <= radius ** 2]
    if "box" in query:
        low, high = numbers(query["box"]).reshape(2, 3)
        particles = particles[np.all((low <= particles["position"]) & (particles["position"] < high), axis=1)]
    for parameter, field in (("types", "type"), ("ids", "id")):
        if parameter in query:
            particles = particles[np.isin(particles[field], numbers(query[parameter]))]
    return particles


def compare(answer, **wanted):
    for name, values in wanted.items():
        if np.shape(answer[name]) != np.shape(values) or np.any(
                np.abs(answer[name] - values) > ROUNDING * np.max(np.abs(values), initial=0)):
            return f"its {name} is {answer[name]}, not {values.tolist()}"
    return None


def judge_file(exchange, query, particles):
    got = read_particles(io.BytesIO(zlib.decompress(base64.b64decode(exchange["file"]))))
    wanted = select(query, particles)
    if not np.array_equal(got["id"], wanted["id"]):
        missing, repeated = len(np.setdiff1d(wanted["id"], got["id"])), len(got) - len(np.unique(got["id"]))
        return f"{len(got)} particles for {len(wanted)}: {missing} missing, {repeated} repeated"
    if not np.array_equal(got, wanted):
        return f"{np.sum(got != wanted)} of {len(got)} particles are not as they were in that step"
    return None


def judge_records(exchange, query, particles):
    wanted = select(query, particles)[list(RECORD.names)].astype(RECORD)
    if exchange["count"] != len(wanted):
        return f"{exchange['count']} particles for {len(wanted)}"
    same = exchange["sha256"] == hashlib.sha256(np.sort(wanted.view(f"S{RECORD.itemsize}")).tobytes()).hexdigest()
    return None if same else "the particles are not as they were in that step"


def judge_tracks(exchange, query, particles):
    answer, wanted = exchange["answer"], select(query, particles)
    row = answer["steps"].index(exchange["step"])
    same = answer["ids"] == wanted["id"].tolist() and all(
        np.array_equal(np.reshape(answer[name], (len(answer["steps"]), len(wanted), 3))[row], wanted[field])
        for name, field in (("coordinates", "position"), ("velocities", "velocity")))
    return None if same else "the tracks do not pass through that step"


def judge_sums(exchange, query, particles):
    wanted = select(query, particles)
    mass, velocity = wanted["mass"], wanted["velocity"]
    return compare(exchange["answer"], count=np.array(len(wanted)), mass=mass.sum(), momentum=mass @ velocity,
                   kinetic_energy=np.sum(mass @ velocity ** 2) / 2)


def compare_bins(answer, values, edges, mass):
    return compare(answer, count=np.histogramdd(values, edges)[0], mass=np.histogramdd(values, edges, weights=mass)[0])


def judge_profile(exchange, query, particles):
    radius = np.linalg.norm(particles["position"] - numbers(query["centre"]), axis=1)
    edges = np.geomspace(float(query["rmax"]) / 100, float(query["rmax"]), int(query["bins"]) + 1)
    return compare_bins(exchange["answer"], [radius], [edges], particles["mass"])


def judge_rings(exchange, query, particles):
    """The pole is along y, so the frame's x, y and z are the run's x, -z and y."""
    x, z, minus_y = (particles["position"] - numbers(query["centre"])).T
    first, last = numbers(query["id_range"])
    chosen = (particles["velocity"][:, 1] >= 0) & (first <= particles["id"]) & (particles["id"] <= last)
    radius, turn, mass = np.hypot(x, minus_y)[chosen], np.arctan2(-minus_y, x)[chosen], particles["mass"][chosen]
    edges = np.linspace(0, float(query["rmax"]), int(query["bins"]) + 1)
    answer = {name: np.nan_to_num(np.array(exchange["answer"][name], float))
              for name in ("count", "mass", "mean_z", "fourier_amplitude")}
    answer.update(height=answer["mass"] * answer["mean_z"], bar=answer["mass"] * answer["fourier_amplitude"][:, 2])
    return compare_bins(answer, [radius], [edges], mass) or compare(
        answer, height=np.histogram(radius, edges, weights=mass * z[chosen])[0],
        bar=np.abs(np.histogram(radius, edges, weights=mass * np.exp(2j * turn))[0]))


def judge_histogram(exchange, query, particles):
    quantities = {"r": np.linalg.norm(particles["position"], axis=1), "vz": particles["velocity"][:, 2]}
    edges = [np.linspace(*numbers(query[side + "range"]), int(query[side + "bins"]) + 1) for side in "xy"]
    return compare_bins(exchange["answer"], [quantities[query[side]] for side in "xy"], edges, particles["mass"])


def judge_projection(exchange, query, particles):
    x, y, _ = (particles["position"] - numbers(query["centre"])).T
    edges = float(query["width"]) * np.linspace(-0.5, 0.5, int(query["pixels"]) + 1)
    mass = np.histogramdd([y, x], [edges, edges], weights=particles["mass"])[0]
    return compare(exchange["answer"], density=mass / (edges[1] - edges[0]) ** 2)


# The subsample and the centres have no one right answer, and promises.py only demands that they never vary.
JUDGES = {"cutout_hdf5": judge_file, "everything": judge_records, "cutout": judge_records, "id_list": judge_records,
          "tracks": judge_tracks, "sums": judge_sums, "profile": judge_profile, "histogram": judge_histogram,
          "projection": judge_projection, "rings": judge_rings}


def parameters(exchange):
    return dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(exchange["path"]).query))


def steps_covered(exchange):
    """The steps against which an answer is to be judged."""
    if exchange["kind"] == "tracks":
        return set(map(int, parameters(exchange)["steps"].split(",")))
    return {exchange["step"]} if exchange["kind"] in JUDGES else set()


def judge(exchange, particles):
    try:
        return JUDGES[exchange["kind"]](exchange, parameters(exchange), particles)
    except (OSError, KeyError, ValueError, TypeError) as error:
        return f"the answer cannot be read: {error!r}"
