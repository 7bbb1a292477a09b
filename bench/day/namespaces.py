"""The calls of the kernel that keep a local day apart from the rest of its machine. They need root."""

import ctypes
import os
import signal

from day.disk import shell

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
PR_SET_PDEATHSIG = 1

_libc = ctypes.CDLL(None, use_errno=True)


def _checked(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def end_with_parent() -> None:
    _checked(_libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM))


def make_mounts_private() -> None:
    """Whatever this process and its children mount from now on vanishes when they end."""
    _checked(_libc.unshare(CLONE_NEWNS))
    shell("mount", "--make-rprivate", "/")


def enter_new_network() -> int:
    """Moves this thread into a new network namespace, and returns a descriptor of that."""
    _checked(_libc.unshare(CLONE_NEWNET))
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def enter_network(namespace: int) -> None:
    _checked(_libc.setns(namespace, CLONE_NEWNET))
