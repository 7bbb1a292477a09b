"""What each kind of query should have returned, worked out with NumPy from the particles of the step that it names.

Each judge takes the recorded exchange, its query parameters and the particles, and returns a complaint or None.
"""

import base64
import io
import urllib.parse
import zlib

import numpy as np

from faults.reference import read_particles

# A particle this close to a region's edge, relative to the region's size, may fall on either side.
EDGE = 1e-9


def numbers(text):
    return np.array([float(word) for word in text.split(",")])


def cutout_hdf5(exchange, query, particles):
    got = read_particles(io.BytesIO(zlib.decompress(base64.b64decode(exchange["file"]))))
    *centre, radius = numbers(query["sphere"])
    distance = np.linalg.norm(particles["position"] - centre, axis=1)
    inside = np.where(abs(distance - radius) < EDGE * radius, np.isin(particles["id"], got["id"]), distance <= radius)
    wanted = particles[inside]
    if not np.array_equal(got["id"], wanted["id"]):
        missing, repeated = len(np.setdiff1d(wanted["id"], got["id"])), len(got) - len(np.unique(got["id"]))
        return f"{len(got)} particles for {len(wanted)}: {missing} missing, {repeated} repeated"
    if not np.array_equal(got, wanted):
        return f"{np.sum(got != wanted)} of {len(got)} particles are not as they were in that step"
    return None


JUDGES = {judge.__name__: judge for judge in [cutout_hdf5]}


def judge(exchange, particles):
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(exchange["path"]).query))
    try:
        return JUDGES[exchange["kind"]](exchange, query, particles)
    except (OSError, KeyError, ValueError) as error:
        return f"the answer cannot be read: {error!r}"
