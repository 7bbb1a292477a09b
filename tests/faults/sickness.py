"""Ways for a machine to be partly sick: a disk that hangs or has bad sectors, a wrong clock, a thread that hangs,
and system calls that fail.

The first two come from libraries that are preloaded into the server, and need a C compiler. The real clock is never
changed.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import struct
import subprocess
from pathlib import Path

from faults.machines import shell

FS_IOC_GETVERSION = 0x80087601  # From linux/fs.h.
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000
STATE_BYTES = 1 << 16
READS_HANG, WRITES_HANG, BAD_SECTORS, FIRST_BAD_SECTOR = range(4)  # The words of `struct State` in disk_shim.c.


def build_shims(folder):
    """Returns the value for LD_PRELOAD."""
    libraries = [folder / "disk_shim.so", folder / "clock_shim.so"]
    for library in libraries:
        shell("cc", "-O2", "-w", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(library.stem + ".c"))
    return ":".join(map(str, libraries))


def shared_words(path):
    with open(path, "w+b") as file:
        file.truncate(STATE_BYTES)
        return memoryview(mmap.mmap(file.fileno(), STATE_BYTES)).cast("q")


class Sickness:
    """Controls the disk and the clock of a server that is started with `environment`. It outlasts restarts."""

    def __init__(self, server, folder, shims):
        disk, clock = folder / f"{server.name}.disk", folder / f"{server.name}.clock"
        self._disk, self._clock = shared_words(disk), shared_words(clock)
        self.environment = {"LD_PRELOAD": shims, "DISK_SHIM_FOLDER": str(server.dir.resolve()),
                            "DISK_SHIM_STATE": str(disk), "CLOCK_SHIFT_FILE": str(clock)}

    @contextlib.contextmanager
    def hung_disk(self, reads=True, writes=True):
        self._disk[READS_HANG], self._disk[WRITES_HANG] = reads, writes
        yield
        self._disk[READS_HANG] = self._disk[WRITES_HANG] = 0

    def spoil_sector(self, path, offset):
        """Every read of that byte fails, for as long as the file exists."""
        with open(path, "rb") as file:
            generation, = struct.unpack("I4x", fcntl.ioctl(file, FS_IOC_GETVERSION, bytes(8)))
            inode = os.fstat(file.fileno()).st_ino
        first = FIRST_BAD_SECTOR + 3 * self._disk[BAD_SECTORS]
        self._disk[first], self._disk[first + 1], self._disk[first + 2] = inode, generation, offset
        self._disk[BAD_SECTORS] += 1

    @contextlib.contextmanager
    def wrong_clock(self, ahead_s):
        """The wall clock of the server jumps, and then jumps back. Monotonic clocks are untouched."""
        self._clock[0] = ahead_s
        yield
        self._clock[0] = 0


@contextlib.contextmanager
def failing_calls(pid, calls, error, every, log):
    """One in `every` of these system calls fails with that error, in each thread. `log` lists the calls."""
    command = ["strace", "--follow-forks", "-qq", "--output", log, "--attach", pid, f"--trace={calls}",
               f"--inject={calls}:error={error}:when=1+{every}"]
    with subprocess.Popen(list(map(str, command))) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


@contextlib.contextmanager
def hung_thread(pid, name):
    """One thread stands still, while the others go on answering."""
    libc = ctypes.CDLL(None, use_errno=True)

    def ptrace(request):
        if libc.ptrace(ctypes.c_long(request), ctypes.c_long(thread), None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")

    def is_named(task):
        with contextlib.suppress(OSError):
            return (task / "comm").read_text().strip() == name

    thread = min(int(task.name) for task in Path(f"/proc/{pid}/task").iterdir() if is_named(task))
    ptrace(PTRACE_SEIZE)
    ptrace(PTRACE_INTERRUPT)
    os.waitpid(thread, WAIT_ALL)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH)
