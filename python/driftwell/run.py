"""Connecting to a pool, and the queries about its run as a whole."""

import io
import json
import os
import warnings
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from .answers import Answer
from .errors import DriftwellError, NotAllowed, NotFound
from .servers import Servers, parse_address
from .step import Step, id_list, whole_file
from .units import DIMENSIONS, NUMBER, Units

# Columns of the history: the name here, and the name in a commit.
HISTORY = {"step": "step", "time": "time", "kinetic_energy": "kinetic", "potential_energy": "potential",
           "energy": "energy", "momentum": "momentum", "angular_momentum": "angular_momentum", "interval": "interval_s"}


def connect(url=None, token=None, ca=None, patience_s=120, progress=True):
    """Returns the pool's Run.

    url: any server's, or a list of them; by default $DRIFTWELL_URL. The others are learnt from it.
    token: by default the one in a link that ends with "#token=...", or $DRIFTWELL_TOKEN.
    ca: the file of the pool's certificate authority, for https; by default $DRIFTWELL_CA, or else the usual ones.
    patience_s: how long a query goes on being tried, while servers are down or busy.
    progress: whether a download that takes more than two seconds shows a bar.
    """
    url = url or os.environ.get("DRIFTWELL_URL")
    if not url:
        raise DriftwellError("give the URL of a server of the pool, or set DRIFTWELL_URL")
    urls, linked_tokens = zip(*map(parse_address, [url] if isinstance(url, str) else url))
    token = (token or linked_tokens[0] or os.environ.get("DRIFTWELL_TOKEN", "")).strip()
    if not token or not (token.isascii() and token.isprintable()):
        raise NotAllowed("give the token that the pool's operator issued, or set DRIFTWELL_TOKEN")
    ca = ca or os.environ.get("DRIFTWELL_CA")
    if ca and not os.path.exists(ca):
        raise DriftwellError(f"there is no certificate file {ca}")
    run = Run(Servers(urls, token, ca, patience_s, progress))
    run.status()
    return run


class Run(Step):
    """A pool's run. It has all the queries of a Step, and answers them for the latest one, which never goes back."""

    def __init__(self, servers):
        super().__init__(servers, "latest")

    def at(self, step):
        """The Step with that number."""
        return Step(self._servers, step)

    def status(self):
        """The newest step, the run's settings, whom it waits for, and every server, as a dict."""
        status = self._get("status")
        self._servers.learn(server["url"] for server in status["servers"])
        return status

    def kept_steps(self):
        """The numbers of the steps that the run keeps on schedule."""
        return [entry["step"] for entry in self._get("steps")["kept"] if entry["scheduled"]]

    def history(self, first=1, points=5000):
        """`step`, `time`, `kinetic_energy`, `potential_energy`, `energy`, `momentum`, `angular_momentum`, and the
        `interval` that each step took, for at most `points` steps from `first` on. Step 0 has no energies."""
        page = self._get("history", **{"from": max(first, 1)}, points=points)
        if page["run"] is None:
            raise NotFound("the pool has no run yet")
        units = Units(**page["run"]["units"])
        values = {name: np.array([commit[key] for commit in page["commits"]]) for name, key in HISTORY.items()}
        return Answer(values, {**{name: units.name(DIMENSIONS.get(name, NUMBER)) for name in values}, "interval": "s"})

    def tracks(self, ids, steps=None, first=None, last=None):
        """`coordinates` and `velocities`, indexed [step, particle, axis], with their `steps`, `times` and `ids`. By
        default over the kept steps and the newest."""
        file = io.BytesIO()
        parameters = {"steps": steps, "from": first, "to": last, "format": "npz"}
        self._servers.fetch(file, "/v1/tracks", parameters, "POST", id_list(ids))
        return Answer.from_archive(file)

    def snapshots(self):
        """The files of scheduled snapshots, each a dict of `name`, `bytes` and `url`."""
        listing = self._get("snapshots")
        if listing["silent_servers"]:
            warnings.warn(f"{listing['silent_servers']} servers did not answer, so files may be missing", stacklevel=2)
        return listing["files"]

    def download(self, files, folder="."):
        """Fetches some of `snapshots()` from the servers that have them, and returns their paths."""
        Path(folder).mkdir(parents=True, exist_ok=True)
        paths = [Path(folder, Path(entry["name"]).name) for entry in files]
        for entry, path in zip(files, paths):
            url = urlsplit(entry["url"])
            with whole_file(path) as file:
                self._servers.fetch(file, url.path, server=f"{url.scheme}://{url.netloc}")
        return paths

    def _get(self, path, **parameters):
        file = io.BytesIO()
        self._servers.fetch(file, f"/v1/{path}", parameters)
        try:
            return json.load(file)
        except ValueError:
            raise DriftwellError(f"{self._servers.url} is not a Driftwell server") from None
