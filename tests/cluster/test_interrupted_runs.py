"""A `driftwell run` that was interrupted goes on as it was meant to."""

import subprocess

from support.program import driftwell
from support.runs import Runs

# Kills the program while it enrols the servers, as it syncs the third one's metadata log.
KILLER = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call, int file) {
  static int is_enrolling;
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/last-config")) is_enrolling = 1;
  if (is_enrolling && strstr(path, "/server-3/store/witness")) raise(SIGKILL);
  return syscall(call, file);
}
int fsync(int file) { return sync_file(SYS_fsync, file); }
int fdatasync(int file) { return sync_file(SYS_fdatasync, file); }
"""


def test_a_resume_keeps_a_last_step_that_lies_ahead(start_pool):
    first = start_pool("--ic", "plummer:n=200", "--name", "job", "--steps", 10**6)
    first.wait_for_step(1)
    first.stop()
    assert Runs(start_pool()).listed()["job"]["last_step"] == 10**6


def test_a_run_resumes_after_a_kill_while_it_grew(tmp_path):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "kill.so"], input=KILLER, text=True,
                   check=True)
    run = ["run", "--dir", tmp_path / "run", "--threads", 1]
    driftwell(*run, "--ic", "plummer:n=200", "--steps", 2)
    grown = driftwell(*run, "--servers", 7, "--steps", 3, check=False, env={"LD_PRELOAD": str(tmp_path / "kill.so")})
    assert grown.returncode == -9
    driftwell(*run, "--servers", 3, "--steps", 4)
