"""A valid command should not be refused as bad input because the one server that it is sent to has a wrong clock."""

import subprocess

from support.clocks import HOUR, ConsortiumWithClocks
from support.program import driftwell


def test_a_command_with_one_url_is_not_called_bad_input(tmp_path):
    with ConsortiumWithClocks(tmp_path, "abc") as labs:
        labs.form("abcd")
        labs.operate("submit", "--ic", "plummer:n=2000,seed=5")
        labs.advance()
        labs.clocks.set("d", -HOUR)
        try:
            done = driftwell("pause", "--pool", labs.servers["d"].url, env={"DRIFTWELL_KEY": str(labs.pool)}, check=False, timeout_s=10)
        except subprocess.TimeoutExpired:
            return  # To wait for the server is right too.
        assert done.returncode != 2, done.stderr
