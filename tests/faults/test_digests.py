"""The pool thins out old commits, so the files of digests must outlast a power cut. Needs root."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign
from faults.stage import Stage
from support.pool import Pool


def digests_on(machine):
    return b"".join(path.read_bytes() for path in machine.dir.glob("digests/run-*"))


def cut_power_after_digests_are_written(out):
    with Pool(out / "run", "--ic", "plummer:n=300", "--servers", 3) as pool:
        stage = Stage(pool, out, seed=1)
        machine, written = stage.machines[0], [b""]
        # Whatever was there before the last but one write had been dealt with when the last began.
        while len(written) < 5:
            written.append(stage.expect(lambda: len(now := digests_on(machine)) > len(written[-1]) and now, "digests"))
        machine.cut_power()
        assert len(digests_on(machine)) >= len(written[2])


def test_written_digests_survive_a_power_cut(tmp_path):
    if os.geteuid() != 0 or subprocess.run([*campaign.UNSHARE, "losetup", "--find"]).returncode != 0:
        pytest.skip("a power cut needs namespaces and loop devices, which take root")
    assert subprocess.run([sys.executable, __file__, tmp_path / "record"]).returncode == 0


if __name__ == "__main__":
    cut_power_after_digests_are_written(campaign.prepare(Path(sys.argv[1])))
