"""One worker's slow link should not set the pace of the pool. The file is also the script that stages this, as root."""

import itertools
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign

MBIT = 10
TIME_TO_ADAPT_S = 20
TIMED_S = 8


def test_the_pool_keeps_half_of_its_pace_when_one_workers_link_is_slow(tmp_path):
    subprocess.run([sys.executable, __file__, tmp_path / "record"], check=True)
    healthy, slowed = json.loads((tmp_path / "record/steps.json").read_text())
    assert slowed >= healthy / 2


def count_steps(stage):
    first = stage.pool.step
    time.sleep(TIMED_S)
    return stage.pool.step - first


def main():
    out = campaign.prepare(Path(sys.argv[1]))
    with campaign.staged_run(out, "merger:n=8000,seed=1", 1, physics=["--substeps", 3]) as stage:
        healthy = count_steps(stage)
        victim = stage.worker()
        others = stage.others([victim])
        stage.links.slow_down([*itertools.product([victim], others), *itertools.product(others, [victim])], MBIT)
        time.sleep(TIME_TO_ADAPT_S)
        (out / "steps.json").write_text(json.dumps([healthy, count_steps(stage)]))
        stage.links.speed_up()


if __name__ == "__main__":
    main()
