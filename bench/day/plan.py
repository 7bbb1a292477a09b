"""The plan of one working day: the machines, their speeds, the delays between them, and the faults.

Everything is drawn from one seed. Each ingredient has its own random stream, so leaving one out does not change the
others. docs/concepts/performance.md defines the day.
"""

import dataclasses
import itertools
import json
import random
import statistics
from pathlib import Path

from day.wander import draw_wander

MAX_LABS = 40
MAX_SITES = 8
SPEED_SHARES = {1.0: 0.5, 0.5: 0.3, 0.4: 0.15, 0.1: 0.05}
ROUND_TRIP_MS = (20, 40)
LOSS_PERCENT = 0.01
PAUSE_S = (1, 60)
FAULT_S = (20, 150)
SLOW_CPU = (0.1, 0.5)
SLOW_DISK_MIB_S = 10
GUEST_STAYS_S = (30, 120)
GUEST_AWAY_S = (25, 60)  # A guest that is told to leave may take 20 s.
COLLIDING_ORBIT = "impact=0,separation=30"  # The nuclei meet at about the time 0.07.

FAULT_KINDS = ("pause", "kill", "power-loss", "slow-cpu", "slow-disk")
DISK_FAULTS = ("power-loss", "slow-disk")
# The servers keep their speeds for this long after the day, so that its last queries meet the same pool.
DRAIN_S = 35


@dataclasses.dataclass
class Server:
    name: str
    address: str
    lab: str
    site: int
    speed: float
    wander: list = dataclasses.field(default_factory=list)  # See draw_wander. Empty if the speed is steady.
    visits: list = dataclasses.field(default_factory=list)  # See draw_visits. Only guests have any.


@dataclasses.dataclass
class Fault:
    kind: str
    server: int
    start_s: float
    end_s: float
    speed: float = None  # Of a slow CPU.

    def __str__(self):
        return f"{self.kind} of server {self.server} ({self.start_s:.0f} to {self.end_s:.0f} s)"


@dataclasses.dataclass
class Plan:
    seed: int
    seconds: float
    particles: int  # For each server.
    threads: int  # For each server.
    keep_every: int
    warm_up_steps: int
    researchers: int
    load: float
    servers: list
    links: list  # For each pair of sites: `sites`, `round_trip_ms` and `loss_percent`.
    faults: list
    is_busy: bool = False
    is_traced: bool = False
    is_long: bool = False
    guests: list = dataclasses.field(default_factory=list)  # They add no particles, and have no faults.

    @property
    def machines(self):
        return self.servers + self.guests

    @property
    def n(self):
        return self.particles * len(self.servers)

    @property
    def model(self):
        return f"merger:n={self.n},seed={self.seed}" + (f",{COLLIDING_ORBIT}" if self.is_long else "")

    @property
    def mean_speed(self):
        return statistics.mean(server.speed * statistics.mean(server.wander or [1]) for server in self.servers)

    def first_of_each_lab(self):
        firsts = {}
        for server in self.servers:
            firsts.setdefault(server.lab, server)
        return firsts

    def save(self, folder):
        (Path(folder) / "plan.json").write_text(json.dumps(dataclasses.asdict(self), indent=1))

    @staticmethod
    def read(folder):
        plan = Plan(**json.loads((Path(folder) / "plan.json").read_text()))
        plan.servers = [Server(**server) for server in plan.servers]
        plan.guests = [Server(**guest) for guest in plan.guests]
        plan.faults = [Fault(**fault) for fault in plan.faults]
        return plan


def draw_speeds(count, chance):
    """Each speed goes to its share of the servers, as nearly as their number allows."""
    bounds = list(zip(SPEED_SHARES, itertools.accumulate(SPEED_SHARES.values())))
    speeds = [next(speed for speed, bound in bounds if (index + 0.5) / count <= bound) for index in range(count)]
    chance.shuffle(speeds)
    return speeds


def draw_links(sites, chance):
    return [dict(sites=list(pair), round_trip_ms=chance.randint(*ROUND_TRIP_MS), loss_percent=LOSS_PERCENT)
            for pair in itertools.combinations(range(sites), 2)]


def draw_faults(servers, seconds, mean_gap_s, chance):
    """A server has one fault at a time, and every fault ends with the day at the latest."""
    faults = []
    start_s = round(chance.uniform(0, mean_gap_s), 1)
    while start_s < seconds:
        healthy = sorted(set(range(servers)) - {fault.server for fault in faults if fault.end_s + 5 > start_s})
        kind = chance.choice(FAULT_KINDS)
        end_s = round(min(start_s + chance.uniform(*(PAUSE_S if kind == "pause" else FAULT_S)), seconds), 1)
        speed = round(chance.uniform(*SLOW_CPU), 2) if kind == "slow-cpu" else None
        if healthy:
            faults.append(Fault(kind, chance.choice(healthy), start_s, end_s, speed))
        start_s = round(start_s + chance.uniform(0.5, 1.5) * mean_gap_s, 1)
    return faults


def draw_visits(seconds, chance):
    """When a guest is there. Half of its visits end with SIGTERM, and the others without a warning."""
    visits = []
    start_s = round(chance.uniform(0, min(GUEST_AWAY_S[1], seconds / 4)), 1)
    while start_s < seconds:
        end_s = round(start_s + chance.uniform(*GUEST_STAYS_S), 1)
        visits.append(dict(start_s=start_s, end_s=end_s, is_warned=chance.random() < 0.5))
        start_s = round(end_s + chance.uniform(*GUEST_AWAY_S), 1)
    return visits


def draw(options):
    """The servers' addresses are left for the caller to fill in."""

    def stream(name):
        return random.Random(f"{options.seed} {name}")

    count = options.servers
    labs = min(options.labs or min(MAX_LABS, max(3, count // 2)), count)
    sites = min(MAX_SITES, labs)
    speeds = draw_speeds(count, stream("speeds")) if options.speeds else [1.0] * count
    servers = []
    for index, speed in enumerate(speeds):
        lab = index * labs // count
        servers.append(Server(f"server-{index}", "", f"lab-{lab}", lab * sites // labs, speed))
    guests = []
    for index in range(count, count + options.guests):
        chance = stream(f"guest {index}")
        neighbour = chance.choice(servers)
        guests.append(Server(f"server-{index}", "", neighbour.lab, neighbour.site, 1.0,
                             visits=draw_visits(options.seconds, chance)))
    for index, server in enumerate(servers + guests if options.wander else []):
        server.wander = draw_wander(options.seconds, stream(f"wander {index}"))
    return Plan(seed=options.seed, seconds=options.seconds, particles=options.particles, threads=options.threads,
                keep_every=options.keep_every, warm_up_steps=options.warm_up_steps,
                researchers=options.researcher_count if options.researchers else 0, load=options.load, servers=servers,
                is_busy=options.busy, is_traced=getattr(options, "trace", False), guests=guests,
                is_long=getattr(options, "long", False),
                links=draw_links(sites, stream("links")) if options.delays else [],
                faults=draw_faults(count, options.seconds, options.fault_every, stream("faults"))
                if options.faults else [])


def read_start(path):
    """The Unix time at which the day starts, or None while nobody has written it to that file."""
    try:
        return float(Path(path).read_text())
    except (OSError, ValueError):
        return None
