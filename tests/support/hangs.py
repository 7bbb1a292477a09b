"""Stops one thread of a server, and asks the other servers what they see."""

import contextlib
import ctypes
import json
import os
from pathlib import Path

import pytest

from support.program import wait_until

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_FOR_ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
# How a thread waits on a condition variable. The numbers of the system call are those of x86-64 and arm64.
FUTEX_CALLS, FUTEX_OPERATION, FUTEX_WAIT_BITSET = ("202", "98"), 0x7F, 9


@contextlib.contextmanager
def stopped_thread(server, name):
    """The thread hangs at its next job. Stopped elsewhere, it might hold a lock that silences the whole server."""
    def ptrace(request):
        return ctypes.CDLL(None).ptrace(ctypes.c_long(request), ctypes.c_long(thread), None, None) == 0

    # Threads inherit the name of the one that has started them, and have higher numbers.
    tasks = Path(f"/proc/{server.pid}/task").iterdir()
    thread = min(int(task.name) for task in tasks if (task / "comm").read_text().strip() == name)

    def stop_between_jobs():
        if not ptrace(PTRACE_SEIZE):
            pytest.skip("this user may not trace its own processes")
        assert ptrace(PTRACE_INTERRUPT)
        os.waitpid(thread, WAIT_FOR_ANY_THREAD)
        call = Path(f"/proc/{server.pid}/task/{thread}/syscall").read_text().split()
        if call[0] in FUTEX_CALLS and int(call[2], 16) & FUTEX_OPERATION == FUTEX_WAIT_BITSET:
            return True
        assert ptrace(PTRACE_DETACH)
        return False

    wait_until(stop_between_jobs, f"the {name} thread to wait for a job")
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH)


def status_from(labs, name):
    with contextlib.suppress(OSError):
        if (answer := labs.request(name, "/v1/status")).status == 200:
            return json.loads(answer.body)
    return {}
