"""A commit need not wait for a slow disk, but it must survive the loss of any one machine."""

import os
import shutil
import signal
import subprocess
import time

from support.consortium import Consortium
from support.program import BINARY, TIMEOUT_S, driftwell, wait_until
from support.restores import IC, kill, send, status_of, wait_for_step

SLOW_WRITES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
#define SLOW(name)                                                                      \
  ssize_t name(int file, const void* data, size_t size, off_t at) {                     \
    usleep(100000);                                                                     \
    ssize_t (*real)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, #name);         \
    return real(file, data, size, at);                                                  \
  }
SLOW(pwrite) SLOW(pwrite64)
"""


def on_machine(flags, machine):
    flags[flags.index("--machine") + 1] = machine
    return flags


def next_step_shown(labs, name):
    """Asks without a pause, so that it returns as soon as there is one."""
    first = wait_until(lambda: status_of(labs, name).get("step"), "a step")
    deadline = time.monotonic() + TIMEOUT_S
    while (step := status_of(labs, name).get("step") or 0) <= first:
        assert time.monotonic() < deadline, "the run stands still"
    return step


def test_a_step_is_shown_only_once_the_slow_disk_of_the_second_machine_has_its_commit(tmp_path):
    shim = tmp_path / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SLOW_WRITES, text=True, check=True)
    with Consortium(tmp_path, list("abc")) as labs:
        north, south = labs.invite("north"), labs.invite("south")
        labs.launch("a", [BINARY, "server", *on_machine(labs.flags("a", north), "big"), "--found"])
        labs.launch("b", [BINARY, "server", *on_machine(labs.flags("b", north), "big")])
        labs.launch("c", [BINARY, "server", *labs.flags("c", south)], env={**os.environ, "LD_PRELOAD": str(shim)})
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", IC)
        wait_for_step(labs, "abc", 30)
        shown = next_step_shown(labs, "a")
        send(labs, "cab", signal.SIGKILL)
        kill(labs, "abc")

        left = tmp_path / "left"
        shutil.copytree(labs.servers["c"].dir / "store", left / "servers/c/store", ignore=shutil.ignore_patterns("spare-room"))
        done = driftwell("export", "--from", left, "--step", shown, "--out", tmp_path / "out.hdf5", check=False)
        assert done.returncode == 0, f"step {shown} was shown, but without the first machine: {done.stderr}"


def test_an_order_is_confirmed_only_once_the_second_machine_is_back(tmp_path):
    with Consortium(tmp_path, list("abc")) as labs:
        north = labs.invite("north")
        labs.launch("a", [BINARY, "server", *on_machine(labs.flags("a", north), "big"), "--found"])
        labs.launch("b", [BINARY, "server", *on_machine(labs.flags("b", north), "big")])
        labs.start("c", labs.invite("south"))
        labs.wait_for_members(*"abc")
        kill(labs, "c")
        wait_until(lambda: labs.states().get("c") == "down", "c to be missed")
        with subprocess.Popen([BINARY, "submit", "--pool", labs.pool, "--ic", IC], stderr=subprocess.PIPE, text=True) as order:
            assert any("stored on two machines" in line for line in order.stderr)
            labs.servers["c"].start()
            order.communicate()
        assert order.returncode == 0
