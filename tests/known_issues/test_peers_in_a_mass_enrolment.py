"""600 simulated servers enrol while a run goes on."""

import os
import re
import subprocess

import pytest

from support.known_issue import known_issue
from support.program import BINARY
from support.simulator import finds


@pytest.mark.skipif(not os.environ.get("DRIFTWELL_LONG_TESTS"), reason="it needs DRIFTWELL_LONG_TESTS=1")
@pytest.mark.timeout(3600)
def test_no_server_has_too_many_peers():
    command = [BINARY.with_name("driftwell_sim"), *"--drill --servers 600 --seed 1 --jobs 1".split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as drill:
        start = drill.stdout.readline()
        drill.kill()
    peers = int(re.search(r"^start .* most peers (\d+)", start)[1])
    with known_issue("too-many-peers-in-a-mass-enrolment", always=False):
        assert peers <= 128


def test_no_server_has_too_many_peers_while_200_enrol():
    is_broken = finds("a server has too many peers", "mass-enrolment", "--servers", 200, "--particles", 400)
    with known_issue("too-many-peers-in-a-mass-enrolment"):
        assert not is_broken
