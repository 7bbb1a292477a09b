"""A series that is called whole has its rows on two disks, whatever happens next. Needs root."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign  # noqa: E402
from faults.stage import Stage  # noqa: E402
from support.pool import Pool  # noqa: E402
from support.queries import fetch  # noqa: E402


def cut_power_after_a_series_is_whole(out):
    with Pool(out / "run", "--ic", "plummer:n=300", "--servers", 3) as pool:
        stage = Stage(pool, out, seed=1)

        def rows():
            return {path: path.read_bytes() for machine in stage.machines for path in machine.dir.glob("series/*.rows")
                    if path.stat().st_size > 0}

        def stages():
            return [series["stage"] for series in json.loads(fetch(pool, "series").body)["series"]]

        stage.expect(lambda: all(map(pool.status, pool.servers)), "all servers")
        stage.expect(lambda: pool.request("/v1/series?query=sums&to=3", method="POST").status == 202, "the order")
        stage.expect(lambda: stages() == ["whole"], "the whole series")
        size = max(map(len, rows().values()))
        for machine in stage.machines:
            machine.cut_power()
        assert [len(found) for found in rows().values()].count(size) >= 2


def test_a_whole_series_survives_a_power_cut(tmp_path):
    if os.geteuid() != 0 or subprocess.run([*campaign.UNSHARE, "losetup", "--find"]).returncode != 0:
        pytest.skip("a power cut needs namespaces and loop devices, which take root")
    assert subprocess.run([sys.executable, __file__, tmp_path / "record"]).returncode == 0


if __name__ == "__main__":
    cut_power_after_a_series_is_whole(campaign.prepare(Path(sys.argv[1])))
