#!/usr/bin/python3
"""Slows a whole process group from outside, by stopping and continuing it many times a second.

    throttle.py PID 0.5                    half speed, until interrupted or the group ends
    throttle.py PID 0.5 --control FILE     and then at whatever speed is written to FILE

Speed 1 leaves the group alone, and 0 pauses it. This needs no privileges and only the standard library. It undoes a
SIGSTOP from anyone else, so pause a throttled server by setting its speed to 0.
"""

import argparse
import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

# Short beside a step and a heartbeat, and long beside the time that it takes to stop a few dozen threads.
PERIOD_S = 0.02


class Throttle:
    """While it is entered, holds the group to `speed`, which may be changed at any time."""

    def __init__(self, group, speed=1.0):
        self.group = group
        self.speed = speed
        self.ended = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self.ended.set()
        self._thread.join()

    def _run(self):
        try:
            with contextlib.suppress(ProcessLookupError):
                try:
                    self._cycle()
                finally:
                    os.killpg(self.group, signal.SIGCONT)
        finally:
            self.ended.set()

    def _cycle(self):
        # Sleeps overrun, most of all on a single busy core, so the running time that is owed is carried forward.
        owed_s = 0.0
        while not self.ended.is_set():
            speed = self.speed
            start = time.monotonic()
            ran_s = 0.0
            if speed > 0 and speed * PERIOD_S + owed_s > 0:
                os.killpg(self.group, signal.SIGCONT)
                time.sleep(speed * PERIOD_S + owed_s)
                ran_s = time.monotonic() - start
            if speed < 1:
                os.killpg(self.group, signal.SIGSTOP)
                time.sleep((1 - speed) * PERIOD_S)
            owed_s += speed * (time.monotonic() - start) - ran_s
            owed_s = min(max(owed_s, -PERIOD_S), PERIOD_S) if 0 < speed < 1 else 0.0


def parse_speed(text):
    speed = float(text)
    if not 0 <= speed <= 1:
        raise ValueError(f"{text} is not between 0 and 1")
    return speed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pid", type=int, help="any process of the group")
    parser.add_argument("speed", type=parse_speed, help="from 0 to 1")
    parser.add_argument("--control", type=Path, help="a file to read a new speed from, ten times a second")
    arguments = parser.parse_args()
    try:
        group = os.getpgid(arguments.pid)
    except ProcessLookupError:
        parser.error(f"there is no process {arguments.pid}")
    if group == os.getpgrp():
        parser.error("that process is in the throttle's own group; start one of the two with setsid")

    for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, lambda *_: sys.exit())
    with Throttle(group, arguments.speed) as throttle:
        while not throttle.ended.wait(0.1):
            # The file may be missing, or half written.
            with contextlib.suppress(OSError, ValueError):
                if arguments.control:
                    throttle.speed = parse_speed(arguments.control.read_text())


if __name__ == "__main__":
    main()
