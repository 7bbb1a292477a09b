"""A series that nobody is computing or reading has no file open."""

import contextlib
import json
from pathlib import Path

from support.program import wait_until
from support.runs import Runs


def open_row_files(pool):
    count = 0
    for server in pool.servers:
        for descriptor in Path(f"/proc/{server.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                count += descriptor.readlink().suffix == ".rows"
    return count


def test_series_that_have_been_fetched_keep_no_file_open(start_pool):
    def fetch(name, server):
        path = f"/v1/series/{name}"
        return wait_until(lambda: (got := runs.pool.request(path, server)).status == 200 and got.body, path)

    runs = Runs(start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay"))
    orders = [runs.ask(None, f"series?query=sums&from=0&to=0&every=1&sphere=0,0,0,{radius}", "POST")
              for radius in range(1, 9)]
    names = [json.loads(order.body)["id"] for order in orders]
    first = [fetch(name, server) for name in names for server in runs.pool.servers]
    wait_until(lambda: open_row_files(runs.pool) == 0, "the files to be closed", 20)
    assert [fetch(name, server) for name in names for server in runs.pool.servers] == first
