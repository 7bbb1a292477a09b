"""Connecting to a pool, and the queries about a run as a whole."""

import io
import json
import os
import time
import warnings
from pathlib import Path
from typing import IO, Any, Optional
from urllib.parse import urlsplit

import numpy as np

from .answers import Answer
from .errors import BadRequest, DriftwellError, NotAllowed, NotFound, StepGone, Unavailable, warn_of_doubt
from .files import whole_file
from .series import Series, order_series
from .servers import RunRoutes, Servers, parse_address
from .step import Step, cut_list, id_list, point_list
from .units import DIMENSIONS, NUMBER, Units

PROGRESS_EVERY_S = 1
ENDED = "finished", "stopped", "failed"
STANDINGS = "wrong", "false_energies", "in_doubt", "unconfirmed"
# Columns of the history: the name here, and the name in a commit.
HISTORY = {"step": "step", "time": "time", "kinetic_energy": "kinetic", "potential_energy": "potential",
           "energy": "energy", "energy_scale": "energy_scale", "momentum": "momentum",
           "angular_momentum": "angular_momentum", "interval": "interval_s"}


def connect(url=None, token=None, ca=None, patience_s=120, progress=True, run=None):
    """Returns one of the pool's runs. It stays that Run, whatever is submitted later.

    url: any server's, or a list of them; by default $DRIFTWELL_URL. The others are learnt from it.
    token: by default the one in a link that ends with "#token=...", or $DRIFTWELL_TOKEN.
    ca: the file of the pool's certificate authority, for https; by default $DRIFTWELL_CA, or else the usual ones.
    patience_s: how long a query goes on being tried, while servers are down or busy.
    progress: whether a download that takes more than two seconds shows a bar.
    run: the run's name or ID; by default the last of the operator's that has committed a step.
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
    return _open(Servers(urls, token, ca, patience_s, progress), run)


def _stem_of(file):
    """What the names of one snapshot's files begin with."""
    return file["name"].partition(".")[0]


def _open(servers, name):
    run = Run(RunRoutes(servers, name))
    run.status()
    return run


def known_run(other: "Run", run_id: str, name: str) -> "Run":
    """A Run of the same pool as `other`, made without a request."""
    routes = RunRoutes(other._servers.pool)
    routes.name, routes.id = name, run_id
    return Run(routes)


class Run(Step):
    """One run of a pool. It answers all the queries of a Step for the latest one, which never goes back."""

    def __init__(self, servers):
        super().__init__(servers, "latest")

    @property
    def name(self):
        return self._servers.name

    @property
    def id(self):
        """A name can be given to a later run, and an ID cannot."""
        return self._servers.id

    def runs(self):
        """All the runs of this pool, each a dict of its `name`, `stage`, newest `step`, `parent` and settings."""
        file = io.BytesIO()
        self._servers.pool.fetch(file, "/v1/runs")
        return json.load(file)["runs"]

    def open(self, name):
        """Another Run of this pool, by its name or ID."""
        return _open(self._servers.pool, name)

    def wait(self, step=None):
        """Waits until that step is committed, by default the run's last, and returns its Step. It waits through pauses
        and other runs' turns, and raises a DriftwellError if the run ends sooner."""
        with self._servers.pool.progress_bar(desc=self.name, unit="step") as bar:
            while True:
                status = self.status()
                run = status["run"]
                if run is None or run["stage"] in ENDED or (step is None and run["last_step"] is None):
                    status = self._get("status", current=1)  # The operator may have resumed it since.
                run, newest = status["run"], status["step"]
                if run is None:
                    raise NotFound("the pool has no run yet that is its default")
                goal = run["last_step"] if step is None else step
                if goal is None:
                    raise BadRequest("this run has no last step, so name the step to wait for")
                if newest is not None and newest >= goal:
                    return self.at(goal)
                if run["stage"] in ENDED:
                    raise DriftwellError(f"the run is {run['stage']} at step {newest}. {run['failure']}".strip())
                bar.total = goal - run["first_step"]
                bar.update(max((newest or 0) - run["first_step"], 0) - bar.n)
                self._get("history", **{"from": goal}, wait=PROGRESS_EVERY_S, points=2)

    def at(self, step, replay=True):
        """The Step with that number. If the pool no longer stores it, the first query has it recomputed, exactly, and
        waits for that with a progress bar. With `replay=False` such a query raises StepGone."""
        return Step(self._servers, step, replay)

    def provenance(self, every=None):
        """The run's record that can be cited, as a dict: its start, its physics and its digests. Saved as JSON, it is
        what `driftwell verify` reads."""
        record = self._get("record", every=every)
        for standing in filter(record.get, STANDINGS):
            warn_of_doubt(record[standing]["why"])
        return record

    def status(self):
        """The newest step, the run's settings, whom it waits for, and every server, as a dict."""
        # A server that is behind may give what it last knew, and that must not settle which run is meant.
        status = self._get("status", current=1 if self.id is None else None)
        self._servers.awaits_run = self.id is None and "run" in status
        self._servers.pool.learn(server["url"] for server in status["servers"])
        return status

    def kept_steps(self):
        """The numbers of the steps that the run keeps on schedule."""
        return [entry["step"] for entry in self._get("steps")["kept"] if entry["scheduled"]]

    def history(self, first=1, points=5000):
        """`step`, `time`, `kinetic_energy`, `potential_energy`, `energy`, `energy_scale`, `momentum`,
        `angular_momentum`, and the `interval` that each step took, for at most `points` steps from `first` on.
        A first step has no energies."""
        if self.id is None:
            self.status()
        page = self._get("history", **{"from": max(first, 1)}, points=points)
        if page["run"] is None:
            raise NotFound("the pool has no run yet that is its default")
        units = Units(**page["run"]["units"])
        commits = [commit for commit in page["commits"] if "energy" in commit]
        values = {name: np.array([commit[key] for commit in commits]) for name, key in HISTORY.items()}
        return Answer(values, {**{name: units.name(DIMENSIONS.get(name, NUMBER)) for name in values}, "interval": "s"})

    def tracks(self, ids, steps=None, first=None, last=None):
        """`coordinates` and `velocities`, indexed [step, particle, axis], with their `steps`, `times` and `ids`. By
        default over the latest step and the kept ones before it."""
        file = io.BytesIO()
        parameters = {"steps": steps, "from": first, "to": last, "format": "npz"}
        self._servers.fetch(file, "tracks", parameters, "POST", id_list(ids))
        return Answer.from_archive(file)

    def series(self, query: str, first: Optional[int] = None, last: Optional[int] = None, every: int = 1,
               follow: Any = None, wait: bool = True, **parameters: Any) -> Any:
        """A query at the steps from `first` to `last`, by default all. They may lie in the past or in the future.

        query: the name of a method, such as "sums", "profile", "groups" or "tracks". The further keywords are its own.
        follow: {"galaxy": 2} or {"group": 7}. That gives the `centre` and the `velocity` at each step, and a `sphere`
            or a `box` is then counted from there.
        wait: with False, this returns a Series at once, whose `result()` gives the rest.

        Returns an Answer with `steps` and `times`, in which every array has the step as its first index. For "groups"
        the second index goes with `ids`. "picture" gives a list of Pictures. The answer for "expansion" has
        `to_potential()`, which gives an EvolvingPotential."""
        if isinstance(follow, dict):
            follow = [f"{kind}:{number}" for kind, number in follow.items()]
        if isinstance(parameters.get("cut"), dict):
            parameters["cut"] = cut_list(parameters["cut"])
        if query == "picture":
            query, parameters = "projection", {"pixels": 768, **parameters, "format": "png"}
        if parameters.get("ids") is not None and (query == "field" or "points" in parameters):
            raise BadRequest("field takes points, and no ids")
        if "points" in parameters:
            body = point_list(parameters.pop("points"), self._servers, first or 0)
        else:
            body = id_list(parameters.pop("ids", None))
        if body == "":  # A server takes an empty body for none, and would select every particle.
            raise BadRequest("the list of IDs or points is empty")
        steps = {"query": query.replace("_", "-"), "from": first, "to": last, "every": every, "follow": follow}
        series = order_series(self._servers, {**steps, **parameters}, body)
        return series.result() if wait else series

    def all_series(self) -> list[Series]:
        """The series of this run that this token has asked for. The pool keeps them until they are deleted."""
        return [Series(self._servers, description) for description in self._get("series")["series"]]

    def snapshots(self):
        """The files of whole scheduled snapshots, each a dict of `name`, `bytes` and `url`."""
        listing = self._get("snapshots")
        if listing["silent_servers"] and (listing["missing_steps"] or listing["incomplete_files"]):
            warnings.warn(f"{listing['silent_servers']} servers did not answer, so snapshots may be missing", stacklevel=2)
        return listing["files"]

    def download(self, files, folder=".", allow_wrong=False):
        """Fetches some of `snapshots()` from the servers that have them, and returns their paths. If the pool writes
        a snapshot again meanwhile, it divides the particles anew, so all of its new files come in place of the old.
        A step that is known to be wrong is fetched only with `allow_wrong`."""
        Path(folder).mkdir(parents=True, exist_ok=True)
        by_step = {}
        for entry in files:
            by_step.setdefault(_stem_of(entry), []).append(entry)
        return [path for entries in by_step.values() for path in self._download_step(entries, folder, allow_wrong)]

    def _download_step(self, files, folder, allow_wrong):
        paths = []
        for entry in files:
            path = Path(folder, Path(entry["name"]).name)
            if new := self._download_file(entry, path, allow_wrong):
                for old in paths:
                    old.unlink()
                return self._download_step(new, folder, allow_wrong)
            paths.append(path)
        return paths

    def _download_file(self, entry: dict[str, Any], path: Path, allow_wrong: bool) -> list[dict[str, Any]]:
        """Returns nothing, or else the files that the pool now lists for the snapshot in place of this one."""
        deadline = None
        while True:
            try:
                with whole_file(path) as file:
                    self._fetch_snapshot_file(file, entry["url"], allow_wrong)
                return []
            except (NotFound, StepGone, Unavailable) as error:  # Another server may have the snapshot by now.
                deadline = deadline or time.monotonic() + self._servers.pool.patience_s
                listing = self._get("snapshots")
                new = [other for other in listing["files"] if _stem_of(other) == _stem_of(entry)]
                if new and entry["url"] not in [other["url"] for other in new]:
                    return new
                is_under_way = any(_stem_of(other) == _stem_of(entry) for other in listing["incomplete_files"])
                if not (isinstance(error, Unavailable) or is_under_way) or time.monotonic() > deadline:
                    raise
            time.sleep(PROGRESS_EVERY_S)

    def _fetch_snapshot_file(self, file: IO[bytes], address: str, allow_wrong: bool) -> None:
        """If the server that has the file cannot be reached, any other passes it on."""
        url, parameters = urlsplit(address), {"allow_wrong": allow_wrong or None}
        path = "/" + url.path.lstrip("/")
        try:
            self._servers.pool.fetch(file, path, parameters, server=f"{url.scheme}://{url.netloc}", once=True)
        except Unavailable:
            self._servers.pool.fetch(file, path, parameters, once=True)

    def _get(self, path, **parameters):
        file = io.BytesIO()
        self._servers.fetch(file, path, parameters)
        try:
            return json.load(file)
        except ValueError:
            raise DriftwellError(f"{self._servers.url} is not a Driftwell server") from None
