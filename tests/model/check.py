#!/usr/bin/python3
"""Has Spin check consensus.pml. docs/model.md explains the model.

    check.py [--jobs N]          the short searches and every planted bug, as `make test` runs them
    check.py --long [--jobs N]   the long searches
    check.py --without-bugs      the pools of the planted bugs with nothing planted, in which Spin must find nothing
    check.py NAME...             only these; for a planted bug it also prints the trace that Spin has found
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MODEL = Path(__file__).with_name("consensus.pml")
# Every state is stored whole, so a search misses none. A short search needs under 1 GB, and a long one up to 6 GB.
SPIN_OPTIONS = ["-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-DNOCOMP", "-DMEMLIM=7500"]


@dataclass
class Pool:
    """The bounds of one search. Servers are letters, from A on."""

    labs: str  # Separated by spaces. Only the first lab may return on old disks, and only two may have several servers.
    members: str = ""  # Up to three sets, of which the first is that of the start. By default, all servers.
    entries: tuple = (2, 1)  # The most in each generation. The first of all is shown from the start.
    same: int = 0  # Restarts on the same disk.
    old: int = 0  # Restarts on an old disk.
    empty: int = 0  # Restarts on an empty disk.
    may_be_empty: str = ""  # By default, any server. Among servers that are alike, it does not matter which are chosen.
    learning: bool = False  # Whether restorers keep the copies that they hear of.

    def macros(self):
        def bits(servers):
            return sum(1 << ord(server) - ord("A") for server in servers)

        labs = self.labs.split()
        servers = "".join(labs)
        members = (self.members or servers).split()
        members += members[-1:] * (3 - len(members))
        shared_labs = [lab for lab in labs[1:] if len(lab) > 1] or [""]
        assert len(shared_labs) == 1 and len(servers) <= 6 and len(self.entries) * max(self.entries) <= 12
        return {
            "SERVERS": len(servers),
            "LAB_1": bits(labs[0]),
            "LAB_2": bits(shared_labs[0]),
            **{f"MEMBERS_{number}": bits(each) for number, each in enumerate(members, 1)},
            "GENERATIONS": len(self.entries),
            **{f"ENTRIES_{number}": most for number, most in enumerate((*self.entries, 0)[:3])},
            "LOG_LENGTH": max(self.entries),
            "SAME_DISKS": self.same,
            "OLD_DISKS": self.old,
            "EMPTY_DISKS": self.empty,
            "MAY_BE_EMPTY": bits(self.may_be_empty or servers),
            "LEARNING": int(self.learning),
        }


# Spin must visit every state of these, and find nothing.
SHORT_SEARCHES = {
    "three_servers": Pool("A B C", entries=(3, 2), old=1, empty=1, learning=True),
    "plain_restarts": Pool("A B C", same=2, empty=1),
    "three_generations": Pool("A B C", entries=(2, 2, 1), old=1, learning=True),
    "lab_of_two_in_four": Pool("AB C D", entries=(3, 1), old=2),
    "empty_disks_in_four": Pool("A B C D", empty=2),
    "lab_of_two_in_five": Pool("AB C D E", old=2),
    "growing": Pool("A B C", members="A ABC", entries=(3, 2), old=1, learning=True),
    "shrinking": Pool("A B C", members="ABC A", entries=(3, 2), old=1, empty=1),
    "competing_changes": Pool("A B C", members="ABC AB BC", entries=(3, 2, 1)),
}
LONG_SEARCHES = {
    "three_servers_long": Pool("A B C", entries=(3, 2), same=1, old=1, empty=1),
    "three_losses": Pool("A B C", entries=(3, 1), old=1, empty=2),
    "three_generations_long": Pool("A B C", entries=(2, 2, 1), old=1, empty=1),
    "lab_is_a_majority": Pool("AB C", entries=(3, 2), old=2, learning=True),
    "two_labs_of_two": Pool("AB CD", same=1, old=1, empty=1, learning=True),
    "empty_disks_in_four_long": Pool("A B C D", entries=(3, 1), empty=2, may_be_empty="CD"),
    "three_generations_in_four": Pool("AB C D", entries=(2, 1, 1), old=2),
    "empty_disks_in_five": Pool("A B C D E", empty=2),
    "three_labs_in_five": Pool("AB CD E", old=1, empty=1),
    "lab_of_two_in_five_long": Pool("AB C D E", entries=(3, 1), old=2),
    "lab_of_three_in_five": Pool("ABC D E", same=1, old=2),
    "empty_disks_in_five_long": Pool("A B C D E", entries=(3, 1), empty=2, may_be_empty="DE"),
    "four_labs_in_six": Pool("AB CD E F", old=2),
    "growing_long": Pool("A B C", members="A ABC", entries=(3, 2), old=1, empty=1),
    "growing_twice": Pool("A B C", members="A AB ABC", entries=(5, 1), old=1),
    "growing_from_one_lab": Pool("AB C D", members="AB ABCD", entries=(3, 1), old=2),
    "replacing_a_server": Pool("A B C D", members="ABC BCD", entries=(3, 1), old=1, empty=1),
    "competing_changes_in_four": Pool("A B C D", members="ABC ABCD BCD", entries=(3, 1, 1)),
    "shrinking_to_one_lab": Pool("AB C D", members="ABCD AB", entries=(3, 1), old=2),
    "shrinking_long": Pool("A B C", members="ABC A", entries=(3, 1, 1), old=1, empty=1),
}

# With each of these planted, Spin must find a violation in the pool beside it.
PLANTED_BUGS = {
    "restarted_server_is_trusted": Pool("A B C", old=1),
    "only_one_server_is_doubted": Pool("AB C D E", old=2),
    "half_is_enough": Pool("AB C D", old=2),
    "empty_journal_counts_as_whole": Pool("A B C D E", empty=2, may_be_empty="DE"),
    "no_joint_quorum": Pool("A B C", members="ABC A"),
    "fence_is_ignored": Pool("A B C"),
    "answer_before_sync": Pool("A B C", same=2),
    "answer_of_later_generation_counts": Pool("A B C", entries=(2, 2)),
    "own_history_is_kept": Pool("A B C"),
    "any_shown_entry_ends_doubt": Pool("A B C", old=1),
    "unshown_entry_ends_doubt": Pool("A B C", old=1),
    "restart_clears_mark_of_empty_journal": Pool("A B C D", same=1, old=1, empty=1, may_be_empty="D"),
    "change_does_not_wait": Pool("A B C", members="ABC A", entries=(3, 1)),
    "restore_finishes_change": Pool("A B C", members="ABC A", entries=(2, 1, 1)),
    "seen_config_is_ignored": Pool("A B C", members="A ABC", entries=(3, 1), old=1),
    "fence_is_not_synced": Pool("A B C", same=2),
    "poll_is_not_repeated": Pool("A B C", entries=(3, 1), old=1),
    "outlived_answer_is_only_doubted": Pool("A B C D", entries=(3, 1), empty=2, may_be_empty="CD"),
    "longest_history_wins": Pool("A B C", entries=(3, 1, 1)),
    "highest_index_wins": Pool("A B C", entries=(2, 1, 1)),
    "only_configuration_is_learned": Pool("A B C", learning=True),
    "old_disks_in_any_lab": Pool("A B C D E", old=2),
    "majority_may_lose_journals": Pool("A B C", empty=2),
    "answers_never_expire": Pool("A B C", empty=2),
}


def run(command, folder):
    result = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout}")
    return result.stdout


def search(name, pool, options):
    """Returns whether the result is the expected one, and a report."""
    is_bug = name in PLANTED_BUGS and not options.without_bugs
    macros = [f"-D{key}={value}" for key, value in {**pool.macros(), "BUG": name if is_bug else "none"}.items()]
    started = time.monotonic()
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(MODEL, folder)
        run(["spin", *macros, "-a", MODEL.name], folder)
        run(["cc", "-w", "-O1" if is_bug else "-O2", *SPIN_OPTIONS, "pan.c", "-o", "pan"], folder)
        # -E allows states in which nothing more can happen, and -w sets the size of the hash table.
        output = run(["./pan", "-E", "-n", "-w22" if is_bug else "-w25"], folder)
        states = int(float(re.search(r"(\S+) states, stored", output)[1]))
        violation = re.search(r"assertion violated (?!- invalid array index)", output)
        is_complete = "errors: 0" in output and not re.search("not completed|depth too small|MEMLIM", output)
        passed = bool(violation) if is_bug else is_complete
        verdict = ("caught" if is_bug else "complete") if passed else "FAILED"
        report = f"{name:40} {verdict:9} {states:12,} states {time.monotonic() - started:5.0f} s"
        if not passed:
            report += "\n" + output
        if violation and (options.names or not passed):
            report += "\n" + run(["spin", *macros, "-t", "-T", "-B", MODEL.name], folder)
    return passed, report


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--long", action="store_true")
    parser.add_argument("--without-bugs", action="store_true")
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()

    planted = set(re.findall(r"PLANTED\(([a-z_]+)\)", MODEL.read_text())) - {"bug"}
    assert planted == set(PLANTED_BUGS), f"the model and this file disagree about {planted ^ set(PLANTED_BUGS)}"
    pools = SHORT_SEARCHES | LONG_SEARCHES | PLANTED_BUGS
    if unknown := set(options.names) - set(pools):
        parser.error(f"there is no search or planted bug called {', '.join(unknown)}")
    usual = PLANTED_BUGS if options.without_bugs else SHORT_SEARCHES | PLANTED_BUGS
    names = options.names or (LONG_SEARCHES if options.long else usual)

    all_passed = True
    with ThreadPoolExecutor(options.jobs) as threads:
        for passed, report in threads.map(lambda name: search(name, pools[name], options), names):
            print(report, flush=True)
            all_passed &= passed
    return 0 if all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
