"""Asking a pool over HTTP, and comparing its answers with a snapshot."""

import io
from urllib.parse import urlencode

import numpy as np

from support.program import wait_until
from support.snapshots import Snapshot


def target(path, **parameters):
    text = {name: ",".join(map(str, np.ravel(value))) for name, value in parameters.items()}
    return f"/v1/{path}?{urlencode(text)}"


def fetch(pool, path, server=None, body=None, **parameters):
    """Repeats a request for as long as it is refused for now, and returns the Answer."""

    def attempt():
        answer = pool.request(target(path, **parameters), server, "GET" if body is None else "POST", body)
        return answer.status not in (429, 503) and answer

    answer = wait_until(attempt, path)
    assert answer.status == 200, answer.body
    return answer


def arrays(pool, kind, step="latest", **parameters):
    return np.load(io.BytesIO(fetch(pool, f"steps/{step}/{kind}", format="npz", **parameters).body))


def assert_same(found, expected):
    for name in "id", "type", "mass", "position", "velocity":
        np.testing.assert_array_equal(getattr(found, name), getattr(expected, name), name)


def as_snapshot(columns):
    return Snapshot(*(np.array(columns[name]) for name in ("types", "ids", "masses", "coordinates", "velocities")))


def within(world, centre, radius):
    return world[((world.position - centre) ** 2).sum(axis=1) <= radius**2]
