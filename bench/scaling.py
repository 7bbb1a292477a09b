#!/usr/bin/python3
"""Compares what a server sends, and to how many peers, in two simulated pools of different sizes.

Every server stands for two million particles. The control messages are the product's own, and the sizes of cells,
summaries and records are modelled (tests/sim/day). With 2,000 servers this takes about 20 GB and half an hour.
"""

import argparse
import re
import subprocess
import sys
from pathlib import Path

MOST_PEERS = 128
MOST_GROWTH = 1.2


def measure(program: Path, servers: int) -> tuple[int, float]:
    """The busiest server's peers at any time, and the megabytes that the mean server sends in a calm step."""
    spans = ["--healthy", "14", "--calm", "6", "--slowdown", "0", "--day", "0"]
    report = subprocess.run([str(program), "--servers", str(servers), *spans], check=True, capture_output=True,
                            text=True).stdout
    peers = max(int(count) for count in re.findall(r"server's peers +(\d+)", report))
    megabytes = float(re.findall(r"sent by a server in a step +([\d.]+)", report)[1])
    print(f"{servers} servers: at most {peers} peers, and {megabytes} MB from each in a step", flush=True)
    return peers, megabytes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "build/bin/driftwell_day")
    parser.add_argument("--servers", type=int, nargs=2, default=[600, 2000])
    options = parser.parse_args()
    (_, before), (peers, after) = (measure(options.program, servers) for servers in options.servers)
    print(f"most_peers {peers}\nbytes_growth {after / before:.2f}")
    return int(peers > MOST_PEERS or after > MOST_GROWTH * before)


if __name__ == "__main__":
    sys.exit(main())
