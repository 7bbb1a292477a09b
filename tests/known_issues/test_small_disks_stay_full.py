"""Kept steps fill small disks for good, which leaves the run without a margin for a crash."""

from support.consortium import Consortium
from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import full_servers, status_of

RUN = ("--ic", "plummer:n=30000", "--accuracy", 0.01, "--keep-every", 3)


def test_the_run_goes_on_after_the_crash_of_one_large_server(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        for name in "abcde":
            labs.start(name, labs.invite(name), "--disk", "20MB" if name in "abc" else "2GB", *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abcde")
        labs.operate("submit", *RUN)
        wait_until(lambda: full_servers(labs) == set("abc"), "the small disks to fill", 60)
        labs.servers.pop("e").kill()
        step = status_of(labs)["step"]
        with known_issue("small-disks-stay-full", always=False):
            wait_until(lambda: status_of(labs)["step"] > step + 40, "the run to go on", 15)
