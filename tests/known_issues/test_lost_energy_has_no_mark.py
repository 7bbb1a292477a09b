"""A run whose time step has ruined its energy says so in its record."""

import json

from support.known_issue import known_issue
from support.program import json_lines


def test_three_times_the_advised_step(start_pool, driftwell):
    first = driftwell("evolve", "--ic", "plummer:n=100", "--steps", 1, "--out", "/dev/null", "--json")
    dt = 3 * json_lines(first.stdout)[1]["time"]
    pool = start_pool("--ic", "plummer:n=100", "--dt", dt, "--substeps", 100, "--steps", 10)
    assert pool.wait() == 0 and abs(pool.lines[-1]["energy"] / pool.lines[1]["energy"] - 1) > 0.05
    record = json.loads(driftwell("record", "--from", pool.dir).stdout)
    with known_issue("lost-energy-has-no-mark"):
        assert record.get("accuracy_warnings")
