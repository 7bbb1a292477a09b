"""The tarball and the Debian package each hold all that a pool needs."""

import configparser
import os
import shutil
import signal
import string
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.consortium import PEER_PORT, Consortium
from support.program import BINARY, ROOT, json_lines

TOOLS = ROOT / "tools"
NOBODY = 65534
IC = "plummer:n=1000,seed=4"


def output_of(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@pytest.fixture(scope="module")
def unpacked():
    """Both packages, where any user may read them."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        output_of("tar", "xf", output_of(TOOLS / "bundle.sh", BINARY, folder / "dist").strip(), "-C", folder)
        output_of("dpkg-deb", "--extract", output_of(TOOLS / "deb.sh", folder / "dist").strip(), folder / "root")
        yield folder


def test_both_packages_run_a_pool_with_nothing_on_the_path(unpacked, tmp_path, reference):
    for number, program in enumerate([unpacked / "driftwell/bin/driftwell", unpacked / "root/usr/bin/driftwell"]):
        printed = output_of(program, "run", "--ic", IC, "--steps", 2, "--threads", 1, "--json",
                            "--dir", tmp_path / f"run{number}", env={"PATH": "/nowhere"})
        assert [line["digest"] for line in json_lines(printed)] == reference(IC, 2)


def test_the_tarball_needs_no_library_of_the_system(unpacked, tmp_path, reference):
    """It runs in a root that has nothing else. Reading a file and starting servers both start the program again."""
    shutil.copytree(unpacked / "driftwell", tmp_path / "driftwell")
    program = "chroot . /driftwell/bin/driftwell"
    script = f"""PATH=$PATH:/usr/sbin; mkdir proc dev tmp && mount --rbind /proc proc && mount --rbind /dev dev &&
        {program} evolve --ic {IC} --steps 1 --threads 1 --out 1.hdf5 >&2 &&
        {program} run --ic 1.hdf5 --steps 1 --threads 1 --dir run --json"""
    printed = output_of("unshare", "--map-root-user", "--mount", "sh", "-c", script, cwd=tmp_path)
    assert [line["digest"] for line in json_lines(printed)] == reference(IC, 2)[1:]


def test_the_wheel_holds_the_whole_python_package(tmp_path):
    wheel = output_of(TOOLS / "wheel.sh", tmp_path).strip()
    found = output_of(sys.executable, "-c", "import driftwell; print(driftwell.__file__)", env={"PYTHONPATH": wheel})
    assert found.startswith(wheel)


def test_the_services_command_line_works_without_root(unpacked, tmp_path, reference):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((unpacked / "root/lib/systemd/system/driftwell.service").read_text().replace("\\\n", " "))
    user = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}

    with Consortium(tmp_path, ["a"]) as labs:
        # What systemd would prepare.
        state, lent = unpacked / "state", unpacked / "lent"
        for folder in state, lent:
            folder.mkdir(0o700)
        shutil.copy(labs.invite("north"), lent / "invitation")
        for path in (state, lent, lent / "invitation") if user else ():
            os.chown(path, NOBODY, NOBODY)
        lent.chmod(0o500)
        command = string.Template(unit["Service"]["ExecStart"]).substitute(
            STATE_DIRECTORY=state, CREDENTIALS_DIRECTORY=lent,
            DRIFTWELL_FLAGS=f"--name a --address {labs.host('a')}:{PEER_PORT} --threads 1 --found")

        service = labs.launch("a", f"{unpacked}/root{command}".split(), cwd="/", env={"PATH": "/nowhere"}, **user)
        labs.start("b", labs.invite("south"))
        labs.start("c", labs.invite("east"))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC)
        labs.advance()
        os.kill(service.pid, signal.SIGTERM)
        assert service.wait() == 0
        labs.advance()
        labs.assert_digests(lambda steps: reference(IC, steps))
