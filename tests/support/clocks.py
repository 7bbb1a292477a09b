"""Gives processes wall clocks of their own. The machine's real clock is never changed."""

import os
import struct
import subprocess
from pathlib import Path

from support.consortium import Consortium
from support.program import driftwell

MINUTE, HOUR, DAY, YEAR = 60, 3600, 86400, 365 * 86400


class Clocks:
    def __init__(self, folder):
        self._folder = Path(folder)
        self._library = self._folder / "shifted_clock.so"
        source = Path(__file__).with_name("shifted_clock.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)

    def set(self, name, seconds):
        """From now on this clock is that far ahead of the true time."""
        file = os.open(self._folder / f"{name}.clock", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("q", int(seconds)))
        os.close(file)

    def pretend_suspend(self, name, seconds):
        """As if the machine had just woken from a suspend of that length."""
        with open(self._folder / f"{name}.clock", "r+b") as file:
            file.seek(8)
            file.write(struct.pack("q", int(seconds)))

    def env(self, name):
        file = self._folder / f"{name}.clock"
        if not file.exists():
            self.set(name, 0)
        return {"LD_PRELOAD": str(self._library), "CLOCK_SHIFT_FILE": str(file)}


class ConsortiumWithClocks(Consortium):
    """Each server's clock has the server's name, and the operator's is called "operator"."""

    def __init__(self, folder, names):
        super().__init__(folder, names)
        self.clocks = Clocks(folder)

    def operate(self, command, *arguments, check=True):
        return driftwell(command, "--pool", self.pool, *arguments, check=check, env=self.clocks.env("operator"))

    def launch(self, name, command, lab=None):
        return super().launch(name, command, lab, env={**os.environ, **self.clocks.env(name)})

    def form(self, names):
        for name in names:
            self.start(name, self.invite(name), *(["--found"] if name == names[0] else []))
        self.wait_for_members(*names)

    def restart(self, name):
        self.servers[name].kill()
        self.servers[name].start(env={**os.environ, **self.clocks.env(name)})
