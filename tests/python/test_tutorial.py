"""The tutorials' commands work. They are run as written, but with fewer particles and steps."""

import os
import re
import shlex
import subprocess
import sys

import numpy as np
import pytest
from PIL import Image

import driftwell
from support import program
from support.program import ROOT

SMALLER = {"n=150000": "n=9000", "--steps 2000": "--steps 200", "examples/e": f"{ROOT}/examples/e"}


def test_the_tutorial(start_pool, tmp_path):
    text = "\n".join(re.findall(r"```sh\n(.*?)```", (ROOT / "docs/start.md").read_text(), re.DOTALL))
    for written, smaller in SMALLER.items():
        assert written in text
        text = text.replace(written, smaller)
    run, submit, _, draw = (shlex.split(line) for line in text.replace("\\\n", "").splitlines() if line)

    assert run[:4] == ["driftwell", "run", "--dir", "paper"] and submit[:4] == ["driftwell", "submit", "--pool", "paper"]
    pool = start_pool(*run[4:])
    pool.wait_for_step(1)
    program.driftwell("submit", "--pool", pool.dir, *submit[4:])
    url = pool.servers[0].url
    subprocess.run([sys.executable, ROOT / draw[0], url, tmp_path / draw[2]], check=True, timeout=program.TIMEOUT_S,
                   env={**os.environ, "DRIFTWELL_TOKEN": pool.token, "PYTHONPATH": ROOT / "python"})
    assert Image.open(tmp_path / draw[2]).getbbox()

    merger, control = (driftwell.connect(url, pool.token, run=name).at(0) for name in ("merger", "control"))
    offsets = merger.particles(galaxy=1).coordinates - control.particles(galaxy=1).coordinates
    assert np.ptp(offsets, axis=0).max() < 1e-4, "the control run has the primary's very particles"

    # So few stars have no clear densest point, so the centre must come from a wide sphere.
    frame = control.frame(radius=6, types=[2])
    assert np.linalg.norm(frame["centre"]) < 0.3 and np.linalg.norm(frame["velocity"]) < 20
    assert frame["pole"] @ [0, -np.sin(np.radians(15)), np.cos(np.radians(15))] > 0.99


def test_the_satellite_tutorial(start_pool, tmp_path):
    pytest.importorskip("galpy")

    def script(words, **env):
        return subprocess.run([sys.executable, ROOT / words[0], *words[1:]], check=True, timeout=program.TIMEOUT_S,
                              env={**os.environ, **env, "PYTHONPATH": ROOT / "python"}, cwd=tmp_path, text=True,
                              stdout=subprocess.PIPE).stdout.strip()

    page = (ROOT / "docs/using/satellite-tutorial.md").read_text()
    text = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    start, run, _, draw = text.replace("\\\n", "").splitlines()
    for written, actual in {"$START": script([start.removeprefix("START=$(").removesuffix(")")]), "n=20000": "n=2000",
                            "--steps 25": "--steps 4", "driftwell run --dir stream": ""}.items():
        assert written in run
        run = run.replace(written, actual)
    pool = start_pool(*shlex.split(run))
    pool.wait_for_step(0)
    printed = script(draw.replace("URL", pool.servers[0].url).split(), DRIFTWELL_TOKEN=pool.token)
    assert float(re.search(r"ends (\S+) kpc", printed)[1]) < 1
    assert Image.open(tmp_path / "stream.png").getbbox()
