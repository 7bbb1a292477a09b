"""Everything under a server's --dir counts against its --disk: slices, digests, snapshots and large answers."""

import contextlib

from support.consortium import Consortium
from support.program import wait_until

LIMIT = 220_000_000


def bytes_under(folder):
    total = 0
    with contextlib.suppress(FileNotFoundError):
        for path in folder.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.lstat().st_blocks * 512
    return total


def test_snapshots_stop_at_their_share_with_an_alert_and_the_run_goes_on(tmp_path):
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abc":
            labs.start(name, labs.invite(name), "--disk", LIMIT, *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=1e5,seed=2", "--accuracy", 0.01, "--snapshot-every", 2)

        def alerts_within_the_limit():
            for server in labs.servers.values():
                assert bytes_under(server.dir) <= LIMIT
                assert bytes_under(server.dir / "snapshots") <= LIMIT / 4
            return [alert for alert in labs.status().get("alerts", []) if "have been skipped" in alert]

        wait_until(alerts_within_the_limit, "an alert about a skipped snapshot")
        assert len(list(tmp_path.glob("*/snapshots/*/snapshot_*.hdf5"))) >= 3 * 10
        goal = max(labs.seen) + 100
        wait_until(lambda: alerts_within_the_limit() and max(labs.seen) >= goal, "the run to go on")


def test_an_answer_that_would_not_fit_in_the_limit_is_refused(tmp_path):
    """All the particles would take 60 MB in the scratch folder, beside 20 MB of slices."""
    with Consortium(tmp_path, ["a", "b", "c"]) as labs:
        for name in "abc":
            labs.start(name, labs.invite(name), "--disk", "1GB" if name == "b" else "80MB",
                       *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=1e6,seed=2", "--steps", 0)
        everything = "/v1/steps/0/particles?format=hdf5"
        wait_until(lambda: labs.request_succeeds("b", everything), "the server with room to answer")
        wait_until(lambda: labs.request_succeeds("a", "/v1/steps/0"), "the other to have the step")
        refused = labs.request("a", everything)
        assert refused.status == 413 and b"at a time" in refused.body
