"""The tarball and the Debian package each hold all that a pool needs."""

import subprocess
from pathlib import Path

from support.program import BINARY, json_lines

TOOLS = Path(__file__).resolve().parents[2] / "tools"
IC = "plummer:n=1000,seed=4"


def output_of(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def test_both_packages_run_a_pool_with_no_etcd_on_the_path(tmp_path, reference):
    output_of("tar", "xf", output_of(TOOLS / "bundle.sh", BINARY, tmp_path / "dist").strip(), "-C", tmp_path)
    output_of("dpkg-deb", "--extract", output_of(TOOLS / "deb.sh", tmp_path / "dist").strip(), tmp_path / "root")
    assert (tmp_path / "root/lib/systemd/system/driftwell.service").exists()

    for number, program in enumerate([tmp_path / "driftwell/bin/driftwell", tmp_path / "root/usr/bin/driftwell"]):
        printed = output_of(program, "run", "--ic", IC, "--steps", 2, "--threads", 1, "--json",
                            "--dir", tmp_path / f"run{number}", env={"PATH": "/nowhere"})
        assert [line["digest"] for line in json_lines(printed)] == reference(IC, 2)
