#!/usr/bin/python3
"""Lets guests outnumber the permanent members, and then vanish all at once with their disks, under load. Needs root.

    tests/faults/guests.py --out /tmp/record --seed 1 --rounds 6

The run starts from a file. The clients and the checks of their record are those of departures.py.
"""

import argparse
import re
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults import campaign  # noqa: E402
from faults.departures import PHYSICS, Churn, note  # noqa: E402
from support.program import driftwell, wait_until  # noqa: E402
from support.stored_steps import status_of, survives_loss_of_any  # noqa: E402

PERMANENT = 3
SIGNS_OF_LOSS = "committed step recomputed|replay begun|waited for a slice|lasting step cannot be read"


class Lending(Churn):
    def __init__(self, out, seed, rounds):
        super().__init__(out, seed, rounds, seeds=PERMANENT)
        self.permanent, self.guests = self.names[:PERMANENT], self.names[PERMANENT:]
        self.ic = out / "start.hdf5"
        driftwell("evolve", "--ic", f"plummer:n=3000,seed={seed}", *PHYSICS, "--steps", 0, "--out", self.ic)

    def guests_own_slices(self):
        return sum(server["owned"] > 0 for server in status_of(self.labs)["servers"] if server["guest"]) >= 2

    def pin_a_step_of_the_guests(self):
        wait_until(self.guests_own_slices, "the guests to get work")
        step = wait_until(lambda: self.exchange("pin", "/v1/steps/newest/pin?seconds=3600", b""), "a pin")["step"]
        self.pinned.add(step)
        return step

    def take_guests_back(self, is_silent):
        note("the guests vanish", "in silence" * is_silent)
        if is_silent:
            self.links.partition(*([self.machines[name] for name in side] for side in (self.guests, self.permanent)))
        for name in self.guests:
            self.labs.servers[name].signal(signal.SIGKILL)
        for name in self.guests:
            self.labs.servers[name].kill()
        self.require("guests hold no snapshots", not self.snapshot_files(self.guests), self.guests)
        for name in self.guests:
            shutil.rmtree(self.out / name)
            shutil.rmtree(self.out / f"{name}.credentials")

    def lend(self, number):
        for name in self.guests:
            self.join(name, "--guest")
        self.labs.wait_for_members(*self.names)
        time.sleep(self.random.uniform(0, 3))
        step = self.pin_a_step_of_the_guests()
        permanent = [self.labs.servers[name] for name in self.permanent]
        is_inspected = number % 3 == 0  # The others stand still meanwhile, so that repair cannot hide a missing copy.
        for server in permanent * is_inspected:
            server.signal(signal.SIGSTOP)
        self.take_guests_back(is_silent=number % 2 == 1)
        if is_inspected:
            survives = survives_loss_of_any(1, permanent, [0, step], evidence=self.out / f"disks-{step}")
            self.require("lasting steps have all their copies on permanent members", survives, step)
        for server in permanent * is_inspected:
            server.signal(signal.SIGCONT)
        self.labs.advance(10)
        self.links.heal()

    def run(self):
        with self.run_under_load(self.permanent, [self.read] * 3):
            for number in range(self.rounds):
                self.lend(number)
        metrics = "".join(self.labs.request(name, "/metrics").body.decode() for name in self.permanent)
        assert "epoch opened" in metrics, "the metrics no longer name events in this way"
        losses = re.findall(SIGNS_OF_LOSS, metrics)
        self.require("no committed step is lost or recomputed", not losses, losses)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)
    options = parser.parse_args()
    lending = Lending(campaign.prepare(options.out), options.seed, options.rounds)
    with lending.labs:
        lending.run()
        lending.check()
    return 1 if lending.broken else 0


if __name__ == "__main__":
    sys.exit(main())
