"""Gives each server of a `driftwell run` a machine of its own: a disk that can lose power, and links that can fail.

This needs root, and is meant to run inside fresh network and mount namespaces, which vanish with the test.
"""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess

from support.program import wait_until

DISK_BYTES = 1 << 30
FIRST_GROUP_ID = 5001

# From linux/ext4.h: stop the file system at once, without flushing its data or its journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def shell(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def copy_folder(source, target):
    shell("cp", "--archive", "--sparse=always", "--no-target-directory", source, target)


class Machine:
    """A stopped server's folder becomes an ext4 file system in `image`. Its processes get a group ID of their own, by
    which Links tells its sockets from the others'. `on_loss(machine)` is called whenever it has lost saved data, and
    `on_crash(machine, status)` whenever its server turns out to have ended by itself with another status than 0."""

    def __init__(self, server, number, image, on_loss, on_crash):
        self.server, self.number, self._image = server, number, image
        self._on_loss, self._on_crash = on_loss, on_crash
        self._ended_pid = server.pid  # Of the last process whose end has been looked at.
        self.name, self.lab, self.url, self.dir = server.name, server.lab, server.url, server.dir
        self.group_id = FIRST_GROUP_ID + number
        with open(image, "wb") as file:
            file.truncate(DISK_BYTES)
        shell("mkfs.ext4", "-q", "-m", 0, "-b", 4096, "-d", self.dir, image)
        self.discard_files()
        self._mount()
        (self.dir / "lost+found").rmdir()

    def __repr__(self):
        return self.name

    def _mount(self):
        # The journal is committed only when asked, so that whatever was not synced is really at risk.
        shell("mount", "-o", "loop,discard,commit=600,noauto_da_alloc", self._image, self.dir)

    def start(self):
        self.server.start(group=self.group_id)

    def kill(self):
        had_ended = not self.server.alive()
        status = self.server.kill()
        was_killed_here = status == -signal.SIGKILL and not had_ended
        if self.server.pid != self._ended_pid and status != 0 and not was_killed_here:
            self._on_crash(self, status)
        self._ended_pid = self.server.pid

    def pause(self):
        self.server.signal(signal.SIGSTOP)

    def wake(self):
        self.server.signal(signal.SIGCONT)

    def break_disk(self):
        """Every read and write fails from now on, and what was not synced is lost. `cut_power` brings the disk back."""
        folder = os.open(self.dir, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(folder)

    def cut_power(self):
        self.pause()
        self.break_disk()
        self.kill()
        # The kernel may close a dead process's files a moment after it is gone.
        wait_until(lambda: subprocess.run(["umount", self.dir]).returncode == 0, f"{self.name}'s disk to be free", 30)
        self._mount()

    def discard_files(self):
        """For files that the pool does not count on."""
        for path in self.dir.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def erase(self):
        self.discard_files()
        self._on_loss(self)

    def back_up(self, target):
        self.pause()
        copy_folder(self.dir, target)
        self.wake()

    def restore(self, backup):
        self.erase()
        copy_folder(backup, self.dir)
        shell("sync", "--file-system", self.dir)

    def files(self):
        return sorted(path for path in self.dir.rglob("*") if path.is_file())

    def fill_disk(self):
        """Takes whatever space is free. The server may free more, so call it again and again."""
        with open(self.dir / "filler", "ab") as filler:
            free = shutil.disk_usage(self.dir).free
            while free >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, free)
                except OSError:
                    free //= 2

    def free_disk(self):
        (self.dir / "filler").unlink()


class Links:
    """Silently drops or slows packets between machines. Clients, and `run` itself, still reach them all."""

    def __init__(self, machines):
        # A connection's mark gets the number of the machine that opened it, and above that of the one that accepted.
        marks = [f"ct direction {direction} meta skgid {machine.group_id} ct mark set ct mark or {code}"
                 for machine in machines
                 for direction, code in (("original", self._code(machine)), ("reply", self._code(machine) << 8))]
        self._nft("add table inet faults",
                  "add chain inet faults mark_ends { type filter hook output priority 0; }",
                  "add chain inet faults cuts { type filter hook input priority 0; }",
                  "add chain inet faults slow { type filter hook output priority 1; }",
                  *(f"add rule inet faults mark_ends {mark}" for mark in marks))

    @staticmethod
    def _code(machine):
        return machine.number + 1

    @staticmethod
    def _nft(*commands):
        shell("nft", "-f", "-", input="\n".join(commands) + "\n", text=True)

    def _replace_rules(self, chain, pairs, action):
        codes = [(self._code(sender), self._code(receiver)) for sender, receiver in pairs]
        marks = {"original": [a | b << 8 for a, b in codes], "reply": [b | a << 8 for a, b in codes]}
        rules = [f"ct mark {{ {', '.join(map(str, each))} }} ct direction {way}" for way, each in marks.items() if each]
        self._nft(f"flush chain inet faults {chain}",
                  *(f"add rule inet faults {chain} {rule} {action}" for rule in rules))

    def block(self, pairs, loss_percent=100):
        """Replaces all cuts with these. Each pair is (sender, receiver)."""
        chance = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        self._replace_rules("cuts", pairs, f"{chance} drop")

    def slow_down(self, pairs, mbit, queue=("burst", "128k", "latency", "100ms")):
        """Sends the packets of these pairs through one queue of that rate. Cuts come and go independently."""
        shell("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")  # It only sorts the packets.
        shell("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "10gbit",
              "quantum", 60000)
        shell("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "tbf", "rate", f"{mbit}mbit", *queue)
        self._replace_rules("slow", pairs, "meta priority set 1:1")

    def speed_up(self):
        """Ends `slow_down`, and returns the bytes that have passed its queue."""
        queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"]))
        self._replace_rules("slow", [], "")
        shell("tc", "qdisc", "delete", "dev", "lo", "root")
        return sum(queue["bytes"] for queue in queues if queue["kind"] == "tbf")

    def partition(self, *sides):
        self.block([(a, b) for one in sides for other in sides if one is not other for a in one for b in other])

    def heal(self):
        self.block([])
