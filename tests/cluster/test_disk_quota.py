"""A pool treats a user's quota like a full disk, although the file system does not show it, and sees it raised."""

import contextlib
import os
import subprocess

from support.consortium import Consortium
from support.program import BINARY, ROOT, wait_until


@contextlib.contextmanager
def pool_under(quota, folder):
    library = folder / "quota.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/support/quota.c"], check=True)
    with Consortium(folder, "abc") as labs:
        for name in "abc":
            command = [BINARY, "server", *labs.flags(name, labs.invite(name)), *["--found"] * (name == "a")]
            labs.launch(name, command, name, env={**os.environ, "LD_PRELOAD": str(library), "QUOTA_FILE": str(quota),
                                                  "QUOTA_FOLDER": f"{folder / name}/"})
        labs.wait_for_members(*"abc")
        yield labs


def test_a_pool_at_its_quota_obeys_commands_and_goes_on_once_that_is_raised(tmp_path):
    (quota := tmp_path / "quota").write_text("")
    with pool_under(quota, tmp_path) as labs:
        labs.operate("submit", "--ic", "plummer:n=2000")
        labs.advance()

        quota.write_text(str(17 << 20))  # The spare file has 16 MiB of that.
        wait_until(lambda: any("full" in alert for alert in labs.status().get("alerts", [])), "an alert")
        labs.operate("token", "ada")
        labs.operate("pause")

        quota.write_text("")
        labs.operate("resume")
        labs.advance(10)


def test_a_server_finds_its_quota_before_a_write_meets_it(tmp_path):
    (quota := tmp_path / "quota").write_text("60000000")
    with pool_under(quota, tmp_path) as labs:
        labs.operate("submit", "--ic", "plummer:n=20000", "--keep-every", 1)
        wait_until(lambda: "A quota" in labs.log("a").read_text(), "a server to find the quota")
        assert "ends: a says" not in "".join(labs.log(name).read_text() for name in "abc")
        after = labs.log("a").read_text().split("A quota", 1)[1]
        assert 55 <= int(after.split("about ")[1].split()[0]) <= 60
