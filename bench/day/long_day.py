"""What the long day adds to the client's part: snapshots, a series and a second run, and a watch on all three."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from day.plan import Plan
from pool_client import Connection, Pool, PoolError

SECOND_RUN = "second"
SECOND_SHARE = 0.1
SECOND_SIZE = 1 / 40  # Of the main run's particles.
KEPT_STEPS_A_SNAPSHOT = 20
SERIES_EVERY = 5
SERIES_ROWS = 1000  # More than a long day reaches.
WATCH_EVERY_S = 30


def submit_second_run(pool: Pool, plan: Plan) -> None:
    """This must come before the main run, since researchers ask about the run that was submitted last."""
    model = f"galaxy:n={round(plan.n * SECOND_SIZE)},seed={plan.seed}"
    pool.command("submit", "--pool", pool.folder, "--name", SECOND_RUN, "--ic", model, "--share", SECOND_SHARE)


def snapshot_flags(plan: Plan) -> list[str]:
    return ["--snapshot-every", str(plan.keep_every * KEPT_STEPS_A_SNAPSHOT)]


class Watch:
    """Orders the series, and can then note what has become of it, of the runs and of the disks."""

    def __init__(self, pool: Pool, path: Path, newest_step: int) -> None:
        self._connection = Connection(pool)
        self._path = path
        first = newest_step + SERIES_EVERY
        order = {"query": "profile", "rmax": 50, "from": first, "every": SERIES_EVERY,
                 "to": first + SERIES_EVERY * (SERIES_ROWS - 1)}
        self._series = self._connection.json("series", order, body=b"")["id"]

    def _look(self) -> dict[str, Any]:
        status = self._connection.json("status")
        servers = status["servers"]
        snapshots = self._connection.json("snapshots")
        rows = self._connection.json(f"series/{self._series}", dict(partial="true"))
        return dict(at=round(time.time(), 1), step=status["step"], kept=len(status["kept"]), alerts=status["alerts"],
                    disk_used_bytes=sum(server.get("disk_used_bytes", 0) for server in servers),
                    disk_usable_bytes=sum(server.get("disk_usable_bytes", 0) for server in servers),
                    second_step=self._connection.json(f"runs/{SECOND_RUN}/status")["step"],
                    series_rows=len(rows["steps"]), snapshot_files=len(snapshots["files"]),
                    missing_snapshots=snapshots["missing_steps"])

    def _note(self) -> None:
        try:
            look = self._look()
        except PoolError as error:
            look = dict(at=round(time.time(), 1), error=str(error))
        with open(self._path, "a") as file:
            print(json.dumps(look), file=file)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        has_ended = threading.Event()

        def keep_watching() -> None:
            while not has_ended.wait(WATCH_EVERY_S):
                self._note()
            self._note()

        thread = threading.Thread(target=keep_watching, daemon=True)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()
