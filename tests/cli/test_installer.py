"""The installer never removes a package. These tests give it a pretended machine, and install nothing."""

import os
import subprocess

import pytest

from support.program import ROOT

# Like the real apt-get, this one removes a package that is in the way unless it is told not to.
APT_GET = """#!/bin/sh
case " $* " in *" install "*) ;; *) exit 0 ;; esac
if [ -n "$IN_THE_WAY" ]; then
  case " $* " in *" --no-remove "*) exit 100 ;; esac
  echo "$IN_THE_WAY" >"$MACHINE/removed"
fi
echo "$@" >"$MACHINE/asked"
"""
PROGRAMS = {"apt-get": APT_GET, "dpkg-query": '#!/bin/sh\nprintf "installed %s\\n" $INSTALLED\n',
            "sudo": '#!/bin/sh\nexec "$@"\n'}


@pytest.fixture
def install(tmp_path):
    """install(installed, in_the_way) runs the installer, and returns its exit status and the words given to apt-get."""
    for name, text in PROGRAMS.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)

    def run(installed, in_the_way=""):
        machine = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "MACHINE": str(tmp_path),
                   "INSTALLED": installed, "IN_THE_WAY": in_the_way}
        status = subprocess.run([ROOT / "tools/install-packages.sh", "build"], env=machine).returncode
        asked = tmp_path / "asked"
        return status, asked.read_text().split() if asked.exists() else []
    return run


def boost_among(words):
    return [word for word in words if "boost" in word]


def test_a_conflict_stops_the_installer_and_removes_nothing(install, tmp_path):
    status, _ = install("some-package", in_the_way="some-package")
    assert status != 0 and not (tmp_path / "removed").exists()


def test_a_fresh_machine_gets_the_boost_that_scipy_needs(install):
    status, asked = install("")
    assert status == 0 and boost_among(asked) == ["libboost-dev"]


@pytest.mark.parametrize("installed", ["libboost-dev python3-scipy python3-galpy", "libboost1.81-dev"])
def test_either_boost_is_left_as_it_is(install, installed):
    status, asked = install(installed)
    assert status == 0 and asked and not boost_among(asked)
