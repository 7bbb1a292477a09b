#!/usr/bin/python3
"""Searches the model of the consensus with Spin. README.md, beside this file, explains the searches.

A search of the true rules passes only if it has visited every state. A search with a planted bug passes only if it
finds a violation. Exits with status 1 if a search fails.
"""
import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

MODEL = Path(__file__).with_name("consensus.pml")
TAILS_MODEL = MODEL.with_name("tails.pml")
MEMORY_MB = 2800


@dataclass(frozen=True)
class Bounds:
    members: str  # The first membership, and up to two that a change may lead to. Each letter is a server.
    appends: tuple[int, ...]  # The most in each epoch. The first append of the first epoch is confirmed at the start.
    restarts: int = 0
    old: int = 0  # How many of the restarts may be on an old disk,
    empty: int = 0  # and how many on an empty one.
    orders: int = 0  # How often the operator may give `trust-disks`.
    pre_votes: bool = False
    excuses: bool = False
    takes: bool = False  # Whether servers may be dropped from a running epoch at any time, and rejoin it.
    absent: int = 0  # How many members a cold start may do without.
    overlaps: bool = False  # Whether anything else may happen during an election. That multiplies the states.
    bug: str = "none"
    assumes_a_copy: bool = True
    checks_promises: bool = True
    model: Path = MODEL

    def macros(self) -> dict[str, int | str]:
        sets = [sum(1 << ord(letter) - ord("A") for letter in word) for word in self.members.split()]
        servers = max(sets).bit_length()
        assert servers <= 5 and len(sets) <= 3 and len(self.appends) <= 4 and sum(self.appends) <= 14
        return {
            "SERVERS": servers, "LAST_SERVER": servers - 1, "LAST_SET": 2**servers - 1,
            "EPOCHS": len(self.appends), "LAST_EPOCH": len(self.appends) - 1, "LAST_ENTRY": sum(self.appends),
            **{f"MEMBERS_{i + 1}": (sets * 3)[i] for i in range(3)},
            **{f"APPENDS_{i}": (*self.appends, 0, 0, 0)[i] for i in range(4)},
            "RESTARTS": self.restarts, "OLD_DISKS": self.old, "EMPTY_DISKS": self.empty, "TRUST_ORDERS": self.orders,
            "PRE_VOTES": int(self.pre_votes), "EXCUSES": int(self.excuses), "BUG": self.bug,
            "OVERLAPS": int(self.overlaps), "ASSUMES_A_COPY": int(self.assumes_a_copy),
            "CHECKS_PROMISES": int(self.checks_promises), "TAKES": int(self.takes), "ABSENT": self.absent,
        }


TAILS = Bounds("ABC", (1,), model=TAILS_MODEL)  # That model has its bounds built in.

# `make test` runs these, and the planted bugs.
SEARCHES = {
    "overlapping_elections": Bounds("ABC", (3, 2, 2), pre_votes=True, overlaps=True),
    "old_disk_in_an_election": Bounds("ABC", (2, 1, 1), restarts=1, old=1, empty=1, overlaps=True),
    "outage": Bounds("ABC", (2, 1), restarts=3, old=2, empty=1, pre_votes=True, excuses=True, overlaps=True),
    "old_and_empty_disks": Bounds("ABC", (2, 1, 1), restarts=2, old=2, empty=2),
    "empty_majority": Bounds("ABC", (2, 1), restarts=2, empty=2, overlaps=True, assumes_a_copy=False),
    "empty_majority_and_a_deposed_leader": Bounds("ABC", (2, 1, 1), restarts=2, empty=2, assumes_a_copy=False),
    "four_servers": Bounds("ABCD", (2, 1), restarts=2, old=2, empty=1),
    "five_servers": Bounds("ABCDE", (2, 1), restarts=1, old=1),
    "growing": Bounds("A ABC", (3, 2), restarts=1, old=1, empty=1),
    "shrinking": Bounds("ABC AB", (3, 2), restarts=2, old=1, empty=1),
    "replacing": Bounds("ABC ABD", (3, 2)),
    "true_order": Bounds("ABC", (2, 1, 1), restarts=2, orders=2),
    "false_order": Bounds("ABC", (1, 2, 1, 1), restarts=1, empty=1, orders=1),
    "takes": Bounds("ABC", (3, 1), restarts=2, old=1, empty=1, excuses=True, takes=True),
    "takes_during_a_change": Bounds("ABC AB", (3, 1), restarts=1, old=1, takes=True),
    "one_never_returns": Bounds("ABCD", (2, 1), restarts=3, old=2, absent=1),
    "omitted_tails": TAILS,
}

LONG_SEARCHES = {
    "two_old_disks_in_elections": Bounds("ABC", (2, 1, 1), restarts=2, old=2, overlaps=True),
    "replacing_in_three_epochs": Bounds("ABC ABD", (3, 1, 1)),
    "replacing_with_an_old_disk": Bounds("ABC ABD", (3, 2), restarts=1, old=1),
    "order_during_a_change": Bounds("ABC AB", (3, 2), restarts=2, orders=1, overlaps=True),
    "takes_among_four": Bounds("ABCD", (2, 1), restarts=2, old=1, excuses=True, takes=True),
    "takes_in_elections": Bounds("ABC", (2, 2, 1), restarts=1, old=1, overlaps=True, takes=True),
    "one_of_five_never_returns": Bounds("ABCDE", (2, 1), restarts=2, old=2, absent=1),
    "one_never_returns_twice": Bounds("ABCD", (1, 1, 1), restarts=3, old=2, absent=1),
    "one_never_returns_in_elections": Bounds("ABCD", (1, 1, 1), restarts=2, old=1, absent=1, overlaps=True),
    # The other rules keep every entry even if promises are forgotten. So only a check of the promise itself sees that.
    "forgotten_promises": Bounds("ABC", (2, 1, 1), restarts=2, orders=1, overlaps=True, bug="promise_not_synced",
                                 checks_promises=False),
}

# With each of these planted, Spin must find a violation within the bounds beside it.
PLANTED_BUGS = {
    "promise_not_synced": Bounds("ABC", (1, 1, 1), restarts=1),
    "no_epoch_fence": Bounds("ABC", (2, 1), overlaps=True),
    "no_joint_majority": Bounds("ABC ABD", (3, 1, 1)),
    "change_in_one_append": Bounds("ABC ABD", (3, 1, 1)),
    "no_catch_up_rule": Bounds("ABC", (2, 1), restarts=1, old=1),
    "caught_up_before_the_commit": Bounds("ABC", (2, 1, 1), restarts=1, old=1),
    "promises_not_repeated": Bounds("ABC", (2, 1, 1), restarts=2, old=2, overlaps=True),
    "seen_membership_ignored": Bounds("A ABC", (3, 1), restarts=1, old=1),
    "newest_entry_not_learned": Bounds("ABC", (2, 1)),
    "witness_spared": Bounds("ABC", (1, 1, 1), restarts=1, old=1, overlaps=True),
    "plan_for_an_earlier_incarnation": Bounds("ABC", (1, 1, 1), restarts=1, old=1, overlaps=True),
    "minority_has_synced": Bounds("ABC", (2, 1), restarts=2, excuses=True),
    "released_too_early": Bounds("ABC", (2, 1), restarts=1, old=1),
    "lost_majority_goes_on": Bounds("ABC", (2, 1), restarts=2, empty=2, assumes_a_copy=False),
    "refilled_before_the_commit": Bounds("ABC", (2, 1, 1), restarts=2, empty=2, assumes_a_copy=False),
    "trust_disks_undone": Bounds("ABC", (1, 2, 1, 1), restarts=1, empty=1, orders=1),
    "dropped_too_early": Bounds("ABC", (2, 1), restarts=1, old=1, takes=True),
    "rejoined_counts_as_confirmed": Bounds("ABC", (2, 1), restarts=1, old=1, takes=True),
    "too_many_absent": Bounds("ABC", (2, 1), restarts=1, old=1),
    "contested_tail_not_asked_again": TAILS,
    "tail_matched_by_its_length": TAILS,
}


def run(command: list[str], folder: str) -> str:
    result = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout}")
    return result.stdout


def search(name: str, bounds: Bounds, expects_violation: bool, shows_path: bool) -> tuple[bool, str]:
    """Returns whether the result is the expected one, and a report."""
    macros = [f"-D{key}={value}" for key, value in bounds.macros().items()]
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(bounds.model, folder)
        run(["spin", *macros, "-o2", "-a", bounds.model.name], folder)
        run(["cc", "-w", "-O1", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", f"-DMEMLIM={MEMORY_MB}", "pan.c", "-o", "pan"],
            folder)
        # -E allows states in which nothing more can happen, and -w sets the size of the hash table.
        output = run(["./pan", "-E", "-n", "-w22" if expects_violation else "-w24"], folder)
        states = int(float(re.findall(r"(\S+) states, stored", output)[0]))
        megabytes = float(re.findall(r"(\S+)\s+total actual memory usage", output)[0])
        is_violated = bool(re.search(r"assertion violated (?!- invalid array index)", output))
        is_exhaustive = "errors: 0" in output and not re.search("not completed|depth too small|MEMLIM", output)
        passed = is_violated if expects_violation else is_exhaustive
        verdict = "FAILED" if not passed else "caught" if expects_violation else "exhaustive"
        report = f"{name:34} {verdict:10} {states:11,} states {megabytes:5.0f} MB {time.monotonic() - started:4.0f} s"
        if is_violated and (shows_path or not passed):
            report += "\n" + run(["./pan", "-r", "-S"], folder).partition("spin: trail ends")[0]
        elif not passed:
            report += "\n" + output
    return passed, report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", help="searches or planted bugs (default: those of `make test`)")
    parser.add_argument("--long", action="store_true", help="run the searches that are too long for `make test`")
    parser.add_argument("--list", action="store_true", help="only print the names")
    parser.add_argument("--without-bugs", action="store_true", help="search each bug's bounds with the true rules")
    parser.add_argument("--path", action="store_true", help="print the path to each violation")
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()

    planted = set(re.findall(r"PLANTED\(([a-z_]+)\)", MODEL.read_text() + TAILS_MODEL.read_text())) - {"bug"}
    assert planted == set(PLANTED_BUGS), f"the model and this file disagree about {planted ^ set(PLANTED_BUGS)}"
    known = SEARCHES | LONG_SEARCHES | PLANTED_BUGS
    if unknown := set(options.names) - set(known):
        parser.error(f"there is no search or planted bug called {', '.join(sorted(unknown))}")
    usual = PLANTED_BUGS if options.without_bugs else LONG_SEARCHES if options.long else SEARCHES | PLANTED_BUGS
    names = options.names or list(usual)
    if options.list:
        print("\n".join(names))
        return 0

    def search_by_name(name: str) -> tuple[bool, str]:
        is_bug = name in PLANTED_BUGS and not options.without_bugs
        return search(name, replace(known[name], bug=name) if is_bug else known[name], is_bug, options.path)

    all_passed = True
    with ThreadPoolExecutor(options.jobs) as threads:
        for passed, report in threads.map(search_by_name, names):
            print(report, flush=True)
            all_passed &= passed
    return 0 if all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
