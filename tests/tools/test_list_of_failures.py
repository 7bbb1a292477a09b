"""The tests that failed are named with their messages, by tools/failures.py and at both ends of CI's output."""

import os
import shutil
import subprocess
import sys

from support.program import ROOT

PROGRAMS = {
    "sound": "echo '[ RUN      ] A.Sound'; echo '[       OK ] A.Sound (0 ms)'",
    "wrong": "printf '[ RUN      ] A.Wrong\\nhm\\na.cpp:7: Failure\\n3 vs 4\\n[  FAILED  ] A.Wrong (0 ms)\\n'; exit 1",
    "crashing": "echo '[ RUN      ] A.Crash'; echo 'last words'; kill -SEGV $$",
    "seeds": "seq 100; echo 'seed 5 lost a step'; exit 1",
}
CONFTEST = """
from pathlib import Path
from support.failure_record import FailureRecord

def pytest_configure(config):
    config.pluginmanager.register(FailureRecord(Path("system.failures")))
"""


def project(folder, recipe):
    for name in ("tools/test.sh", "tools/failures.py", ".ci/run"):
        (folder / name).parent.mkdir(exist_ok=True)
        shutil.copy(ROOT / name, folder / name)
    (folder / "Makefile").write_text(f"test:\n\t@{recipe}\n")
    (folder / "build").mkdir()
    (folder / "build/CTestTestfile.cmake").write_text(
        "".join(f"add_test({name} sh -c [=[{script}]=])\n" for name, script in PROGRAMS.items()))
    return folder


def run_ci(folder):
    return subprocess.run(["bash", folder / ".ci/run"], capture_output=True, text=True)


def test_ci_begins_and_ends_with_the_failures(tmp_path):
    done = run_ci(project(tmp_path, "tools/test.sh build 1 modules"))
    first = done.stdout.partition("\n== log\n")[0]
    assert done.returncode != 0 and done.stdout.endswith(first)
    assert "FAILED wrong: A.Wrong\n    a.cpp:7: Failure\n    3 vs 4\n" in first
    assert "FAILED crashing: A.Crash (Exception: SegFault" in first and "last words" in first
    assert "FAILED seeds (Failed" in first and "seed 5 lost a step" in first
    assert first.count("FAILED") == 3


def test_a_failed_build_shows_the_compilers_message(tmp_path):
    done = run_ci(project(tmp_path, "echo 'a.cpp:3: error: no such name'; seq 100; false"))
    assert done.returncode != 0
    assert done.stdout.startswith("== failures\nFAILED before any test ran\na.cpp:3: error: no such name\n")


def test_a_sound_run_passes(tmp_path):
    folder = project(tmp_path, "tools/test.sh build 1 modules")
    (folder / "build/CTestTestfile.cmake").write_text("add_test(sound true)\n")
    done = run_ci(folder)
    assert done.returncode == 0 and done.stdout.startswith("== failures\nNo test has failed.\n")


def test_a_system_test_is_listed_before_its_stage_ends(tmp_path):
    (tmp_path / "test_one.py").write_text("def test_sum():\n    assert 1 + 1 == 3, 'a wrong sum'\n")
    for name in ("summary", "system.log"):
        (tmp_path / name).touch()
    (tmp_path / "conftest.py").write_text(CONFTEST)
    subprocess.run([sys.executable, "-m", "pytest"],
                   cwd=tmp_path, env={**os.environ, "PYTHONPATH": str(ROOT / "tests")}, capture_output=True)
    said = subprocess.run([ROOT / "tools/failures.py", tmp_path], capture_output=True, text=True, check=True).stdout
    assert said.startswith("FAILED test_one.py::test_sum\n") and "test_one.py:2: AssertionError: a wrong sum" in said
    assert said.endswith("FAILED the stage system has not ended\n")
