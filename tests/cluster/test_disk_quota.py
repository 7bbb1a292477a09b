"""A pool treats a user's quota like a full disk, although the file system does not show it, and sees it raised."""

import os
import subprocess

from support.consortium import Consortium
from support.program import BINARY, ROOT, wait_until


def test_a_pool_at_its_quota_obeys_commands_and_goes_on_once_that_is_raised(tmp_path):
    library, quota = tmp_path / "quota.so", tmp_path / "quota"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/support/quota.c"], check=True)
    quota.write_text("")
    with Consortium(tmp_path, "abc") as labs:
        for name in "abc":
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *["--found"] * (name == "a")]
            labs.launch(name, command, name, env={**os.environ, "LD_PRELOAD": str(library), "QUOTA_FILE": str(quota),
                                                  "QUOTA_FOLDER": f"{tmp_path / name}/"})
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()

        quota.write_text(str(17 << 20))  # The spare file has 16 MiB of that.
        wait_until(lambda: any("full" in alert for alert in labs.status().get("alerts", [])), "an alert")
        labs.operate("token", "ada")
        labs.operate("pause")

        quota.write_text("")
        labs.operate("resume")
        labs.advance(10)
