#!/usr/bin/python3
"""Fails if a chore of the leader or of a store grows much faster than the number of pins. It counts instructions under
valgrind, so the machine's load makes no difference."""

import re
import subprocess
import sys
import tempfile

CHORES = ("review", "visits", "losses", "pin", "repair", "replay", "store")
FEW, MANY = 1500, 6000
MOST_GROWTH = 1.5 * MANY / FEW  # Sorting may take a little more than the proportion. A square takes 16 times as much.


def instructions(program: str, chore: str, pins: int) -> int:
    with tempfile.TemporaryDirectory() as folder:
        command = ["valgrind", "--tool=callgrind", f"--callgrind-out-file={folder}/out",
                   "--toggle-collect=counted_chore*", program, chore, str(pins)]
        done = subprocess.run(command, stderr=subprocess.PIPE, text=True)
    found = re.search(r"Collected : (\d+)", done.stderr)
    if done.returncode != 0 or not found or int(found[1]) < pins:
        sys.exit(f"{done.stderr}`{' '.join(command)}` failed.")
    return int(found[1])


def main(program: str) -> int:
    too_steep = []
    for chore in CHORES:
        few, many = (instructions(program, chore, pins) for pins in (FEW, MANY))
        print(f"{chore:8} {few:14,} with {FEW} pins {many:14,} with {MANY}")
        if many > MOST_GROWTH * few:
            too_steep.append(chore)
    if too_steep:
        print("These grow faster than the pins:", *too_steep)
    return 1 if too_steep else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
