"""A disk of its own for a server that shares its machine: an ext4 file system in a file. It needs root."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

# From linux/ext4.h: stop the file system at once, without writing its data or its journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# A limit in the root control group also holds for the writes that the kernel makes on a program's behalf.
THROTTLES = [Path(f"/sys/fs/cgroup/blkio/blkio.throttle.{way}_bps_device") for way in ("read", "write")]


def shell(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


class LoopDisk:
    """While it is entered, `folder` is a new, empty file system that is stored in the file `image`."""

    def __init__(self, image, folder, size_bytes):
        self._image = Path(image)
        self._folder = Path(folder)
        self._size_bytes = size_bytes
        self._device = None
        self._cap_mib_s = 0

    def __enter__(self):
        self._folder.mkdir(parents=True, exist_ok=True)
        with open(self._image, "wb") as file:
            file.truncate(self._size_bytes)
        shell("mkfs.ext4", "-q", "-m", 0, "-b", 4096, "-E", "lazy_itable_init,lazy_journal_init", self._image)
        self._mount()
        return self

    def __exit__(self, *_):
        self._unmount()
        self._image.unlink()

    def _mount(self):
        shell("mount", "-o", "loop,discard,noinit_itable", self._image, self._folder)
        device = self._folder.stat().st_dev
        self._device = f"{os.major(device)}:{os.minor(device)}"

    def _unmount(self):
        self.cap(0)
        # The kernel may close a dead process's files a moment after it is gone.
        for _ in range(100):
            if subprocess.run(["umount", self._folder], capture_output=True).returncode == 0:
                return
            time.sleep(0.1)
        shell("umount", self._folder)

    def cap(self, mib_s):
        """Limits reads and writes to that rate each. Zero lifts the limit."""
        if mib_s != self._cap_mib_s:
            for throttle in THROTTLES:
                throttle.write_text(f"{self._device} {mib_s << 20}")
            self._cap_mib_s = mib_s

    def lose_power(self):
        """Drops what was not synced. The disk fails until `restore_power`, which needs all its files to be closed."""
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(folder)

    def restore_power(self):
        self._unmount()
        self._mount()


def playable_faults(scratch):
    """The kinds of disk fault that this machine can play, found by trying them."""
    kinds = []
    try:
        with LoopDisk(scratch / "probe.image", scratch / "probe", 64 << 20) as disk:
            disk.lose_power()
            disk.restore_power()
            kinds.append("power-loss")
            disk.cap(1)
            kinds.append("slow-disk")
    except (OSError, subprocess.CalledProcessError):
        pass
    return kinds
