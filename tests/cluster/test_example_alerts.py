"""packaging/alerts.yml, evaluated by Prometheus's own tool on what two servers of a real pool of five export."""

import json
import re
import subprocess

from support.program import ROOT, wait_until
from support.stored_steps import pool_of, status_of, wait_for_step

MINUTES = 20


def scrape(labs, names):
    """The value of each series, with the label that Prometheus adds."""
    values = {}
    for name in names:
        text = labs.request(name, "/metrics").body.decode()
        for metric, labels, value in re.findall(r"^(driftwell_\w+)(?:\{(.*)\})? (\S+)$", text, re.MULTILINE):
            values[f'{metric}{{instance="{name}",{labels}}}'] = float(value)
    return values


def values_of(metric, values):
    return {value for series, value in values.items() if series.startswith(metric + "{")}


def changed(values, metric, value):
    return {series: value if series.startswith(metric + "{") else old for series, old in values.items()}


def firing(folder, before, after):
    """The alerts that fire once each of the two scrapes has lasted for MINUTES."""
    def samples(values, series):
        return f"{values[series]:f}+0x{MINUTES}" if series in values else f"stale _x{MINUTES}"

    inputs = [{"series": each, "values": f"{samples(before, each)} {samples(after, each)}"} for each in before | after]
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": f"{2 * MINUTES}m"}
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [query]}
    (folder / "test.yml").write_text(json.dumps({"rule_files": [str(ROOT / "packaging/alerts.yml")], "tests": [test]}))
    # The test expects no alert, so the tool lists those that it finds.
    done = subprocess.run(["promtool", "test", "rules", folder / "test.yml"], text=True, capture_output=True)
    names = set(re.findall(r'alertname="(\w+)"', done.stdout + done.stderr))
    assert names or done.returncode == 0, done.stdout + done.stderr
    return names


def test_the_alerts_fire_when_they_should_and_only_then(tmp_path):
    with pool_of(tmp_path, "abcde") as labs:
        labs.operate("submit", "--ic", "plummer:n=500", "--steps", 3)
        wait_for_step(labs, 3)
        leader = wait_until(lambda: status_of(labs)["leader"], "a leader")
        *scraped, third, fourth = (name for name in labs.servers if name != leader)

        def scrape_when(metric, value):
            def attempt():
                values = changed(scrape(labs, scraped), "driftwell_disk_free_bytes", 1e9)  # Other tests fill the disk.
                return values_of(metric, values) == {value} and values
            return wait_until(attempt, f"{metric} to be {value}")

        healthy = scrape_when("driftwell_step", 3)
        assert firing(tmp_path, healthy, healthy) == set()
        assert firing(tmp_path, healthy, {}) == {"PoolUnreachable"}
        for metric, alert in {"runs_running": "RunStalled", "runs_failed": "RunFailed", "alerts": "PoolAlert",
                              "unreadable_steps": "StepsUnreadable"}.items():
            assert firing(tmp_path, healthy, changed(healthy, f"driftwell_{metric}", 1)) == {alert}

        for name in third, fourth:
            labs.servers[name].kill()
        at_risk = firing(tmp_path, healthy, scrape_when("driftwell_members_present", 3))
        assert at_risk - {"PoolAlert", "StepsUnreadable"} == {"MajorityAtRisk"}  # The two may have had all of a slice.
        labs.servers[leader].kill()
        assert "NoLeader" in firing(tmp_path, healthy, scrape_when("driftwell_has_leader", 0))
