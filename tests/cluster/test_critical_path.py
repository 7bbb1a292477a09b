"""The chain that a step has waited for is found in constructed traces."""

import datetime

import pytest

from day import critical_path

START = datetime.datetime(2026, 1, 1)
# Server b drifts late, so a waits for its migrants. Then b waits for a's summaries, and for the answer to a request.
EVENTS = """
0 a job 1 drift drift|100 a done|0 b job 1 drift drift|300 b done|300 b sent 1 migrants a 50
700 a got 1 migrants b 50|200 a job 1 tree migrate|710 a done|710 a job 1 migrate migrate|730 a done
730 a job 1 tree build|800 a done
300 b job 1 tree build|400 b done|800 a sent 1 member_summary b 9|820 b got 1 member_summary a 9
800 a job 1 forces walk|815 a done|815 a job 1 forces walk|870 a done|870 a sent 1 cells4 b 7
820 b job 1 forces walk|830 b done|830 b sent 1 cells3 a 8|850 a got 1 cells3 b 8|900 b got 1 cells4 a 7
900 b job 1 forces walk|950 b done|950 b job 1 kick kick|1000 b done"""


def line_of(event):
    ms, text = event.split(" ", 1)
    return f"{(START + datetime.timedelta(milliseconds=int(ms))).isoformat(' ', 'milliseconds')} trace {text}"


def test_each_moment_is_charged_to_what_the_last_server_waited_for():
    trace = critical_path.Trace(map(line_of, EVENTS.strip().replace("\n", "|").split("|")))
    links = list(trace.chain(START.timestamp() + 2))
    assert all(later.start == pytest.approx(earlier.end, abs=1e-5) for later, earlier in zip(links, links[1:]))
    assert critical_path.describe(links, START.timestamp(), steps=1).splitlines()[1:-1] == [
        "   0.02 answering requests",
        "   0.30 computing: drift",
        "   0.06 computing: forces",
        "   0.05 computing: kick",
        "   0.02 computing: migrate",
        "   0.07 computing: tree",
        "   0.03 in transit: cells",
        "   0.40 in transit: migrants",
        "   0.02 in transit: requests",
        "   0.02 in transit: summaries",
        "   0.01 other work, or waking up"]
