#!/usr/bin/python3
"""Shows that the simulator can fail: plants each bug in a copy of the program, and runs seeds until one has failed.

A failure counts only if the same seed passes without the bug. Each copy is made by compiling the edited files and
linking them with the libraries of one build, so the source tree is never changed. That build's folder remembers the
seeds that caught each bug, and they are tried first the next time.

Prints a Markdown table, and exits with status 1 if a bug went unnoticed or could not be planted.
"""
import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SIMULATOR = "driftwell_sim"

# Each edit is a .cpp file under src/, a text that occurs once in it, and what replaces that text.
BUGS = {
    "slices-not-synced": [("store/slice_file.cpp", "file_->sync();", "")],
    "journal-not-synced": [("store/journal.cpp", "\n  file.sync();", "\n  if (place.offset == 0 || part == Part::not_last) file.sync();"),
                           ("store/journal.cpp", "\n  for (const uint64_t number : older) disk_.remove(",
                            "\n  file->sync();\n  for (const uint64_t number : older) disk_.remove(")],
    "compaction-drops-last-kicks": [("store/store.cpp", "slice.last_kicks", "{}")],
    "commit-on-one-copy": [
        ("run/step_runner.cpp", "is_durable = [&](SliceId slice) {",
         "is_durable = [&](SliceId slice) { if (layout.find(slice)->owner != context_.self) return true;"),
    ],
    "adopted-on-one-copy": [
        ("cluster/driver/recovery_point.cpp", "return machines.size() >= 2;", "return machines.size() >= 1;"),
    ],
    "copies-on-one-machine": [
        ("balance/draft.cpp", "workers[holder].machine == workers[worker].machine", "holder == worker"),
    ],
    "no-epoch-fence": [
        ("cluster/member.cpp", "if (epoch == session()->epoch())", "if (epoch <= session()->epoch())"),
        ("net/channel.cpp", "DW_CHECK(head.channel() == number_);", ""),
    ],
    "no-majority-rule": [
        ("cluster/consensus/quorum.cpp", "return 2 * present > members.size();", "return present > 0;"),
        ("cluster/consensus/quorum.cpp", "return sound + majority > members.size();", "return sound + majority > 0;"),
    ],
    "promise-not-synced": [
        ("cluster/consensus/voter.cpp", "metadata_.save([this, reply = std::move(reply), answers = std::move(answers)] {",
         "reply(answers); metadata_.save([this, reply = [](const pb::Answers&) {}, answers] {"),
    ],
    "no-joint-majority": [
        ("cluster/consensus/quorum.cpp", "{pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}",
         "{pb::MemberEntry::LEAVING}"),
    ],
    "only-the-old-majority": [
        ("cluster/consensus/quorum.cpp", "{pb::MemberEntry::JOINING, pb::MemberEntry::LEAVING}",
         "{pb::MemberEntry::JOINING}"),
    ],
    "no-catch-up-rule": [("cluster/consensus/quorum.cpp", " && status.caught_up()", "")],
    "only-one-lab-doubted": [
        ("cluster/consensus/quorum.cpp", " && status.caught_up()",
         " && (status.caught_up() || status.server().lab() != present.begin()->second.server().lab())"),
    ],
    "unlisted-seeds-ignored": [("cluster/consensus/quorum.cpp", "if (!is_listed_or_removed(config, seed))", "if (seed.empty())")],
    "promise-without-its-commits": [
        ("cluster/consensus/polls.cpp", "server.set_willing(false);", "server.clear_slices();"),
        # A second rule stops the staged case too.
        ("cluster/consensus/quorum.cpp", "status.disks_trusted_at() > config.disks_trusted().signed_at()", "false"),
    ],
    "promise-at-the-ceiling-outbid": [
        ("cluster/consensus/vote.cpp", "promised.value >> kEpochRandomBits < ceiling.value >> kEpochRandomBits", "promised < ceiling"),
    ],
    "disputes-by-the-commits-epoch": [
        ("cluster/consensus/disputes.cpp", "std::pair(news.history_epoch(), commit.epoch()) > std::pair(history_epoch.value, known->epoch())",
         "commit.epoch() > known->epoch()"),
    ],
    "forced-removal-waits": [
        ("cluster/driver/dismissals.cpp", "!may_have_newest || departures_.is_forced(server)", "!may_have_newest"),
    ],
    "removals-crowd-out-commands": [
        ("cluster/driver/pending_commands.cpp", "return is_departure(entry.second.command()) == is_departure(command);", "return true;"),
    ],
    "removed-leader-gets-slices": [
        ("cluster/repair/departures.cpp", "!member.has_departure()) continue;", "!before) continue;"),
    ],
    "trust-disks-undone": [
        ("cluster/catalog/config_check.cpp", "    check_trust(past, next);", ""),
        ("cluster/consensus/quorum.cpp", "status.disks_trusted_at() > config.disks_trusted().signed_at()", "false"),
    ],
    "fork-goes-on": [("cluster/consensus/quorum.cpp", "if (!status.forgotten_member().empty() &&", "if (false &&")],
    "missing-commits-without-an-alert": [
        ("cluster/driver/joins.cpp", "if (!has_changes_missing_from(lead_.config(), node_status))", "if (true)"),
    ],
    "inherited-removal-ignored": [
        ("cluster/repair/departures.cpp", "if (!order) continue;", "if (!order || is_struck) continue;"),
    ],
    "candidate-fetches-no-commits": [("cluster/rejoining.cpp", "if (this->leader() == 0)", "if (false)")],
    "one-machine-is-enough": [("cluster/repair/dependence.cpp", "machines_here.size() == 1", "false")],
    "handover-holds-for-ever": [
        ("cluster/driver/dismissals.cpp", "leader_epoch.winding_down = true;  // If the departure", "//"),
    ],
    "repeated-migration-batch": [
        ("run/local_domain.cpp", "    slice.stepper.forget_arrivals();", ""),
    ],
    "unforeseen-migrants-ignored": [
        ("run/distribution.h", " && unexpected_.empty()", ""),
        ("run/distribution.cpp", "counts_[check(transfer.range())] += transfer.count();", "check(transfer.range());"),
    ],
    "uncommitted-step-shown": [
        ("cluster/commit_follower.cpp", "::accepted() {",
         "::accepted() { if (parts_.publisher.draft().caught_up) { parts_.publisher.take_commit(0, {}); publish(); }"),
    ],
    "pins-ignored": [
        ("cluster/catalog/holds.cpp", "Retention::OfRun& run = retention.runs[hold.run()];",
         "if (hold.reason() == pb::Hold::PIN) continue; Retention::OfRun& run = retention.runs[hold.run()];"),
    ],
    "kept-steps-not-repaired": [
        ("cluster/repair/repair_goals.cpp", "} else if (hold.copies() > 0) {",
         "} else if (hold.copies() > 0 && hold.reason() != Hold::KEPT) {"),
    ],
    "pins-not-repaired": [
        ("cluster/repair/repair_goals.cpp", "if (is_brief(hold) && !epoch", "if (rank_of(hold) >= Rank::pinned && !epoch"),
    ],
    "pin-confirmed-before-its-copies": [
        ("cluster/repair/storage_manager.cpp", "    if (!plan.complete.contains(step)) continue;",
         "    if (awaits_confirmation(hold)) hold.set_copies_seen_ms(inventory_began_ms_);\n"
         "    if (!plan.complete.contains(step)) continue;"),
    ],
    "suspended-run-not-repaired": [
        ("cluster/repair/repair_goals.cpp", "at_rest = run->has_suspended_at() || !is_stepping;",
         "at_rest = !run->has_suspended_at() && !is_stepping;"),
    ],
    "third-copy-ignored": [("cluster/repair/repair_plan.cpp", "machines = std::min<size_t>(wanted.copies,",
                            "machines = std::min<size_t>(2,"),
                           ("cluster/repair/repair_plan.cpp", "labs = std::min<size_t>(wanted.copies,", "labs = std::min<size_t>(2,")],
    "removal-does-not-wait": [("cluster/repair/repair_plan.cpp", "plan_.still_needed.emplace(holder, step);", "continue;")],
    "copies-fetched-again": [
        ("cluster/repair/slice_copies.cpp", "fetches_.contains(name) || context_.store.holds(name.second, name.first)",
         "fetches_.contains(name)"),
    ],
    "needed-copy-dropped": [
        ("cluster/repair/repair_plan.cpp", "rest.machines.size() >= wanted.copies &&", "!rest.machines.empty() &&"),
        ("cluster/repair/repair_plan.cpp", "rest.labs.size() >= labs", "true"),
    ],
    "loss-without-an-alert": [
        ("cluster/repair/lost_steps.cpp", "report.alerts[id] = describe(", "if (loss.steps.size() + 1 == 0) report.alerts[id] = describe("),
    ],
    "lost-steps-not-restored": [("cluster/repair/lost_steps.cpp", "has_waited || was_let_go || is_certain(loss, step)", "((has_waited || was_let_go) && step + 1 == step)")],
    "restored-steps-not-stored": [("cluster/repair/repair_goals.cpp", "if (is_checked && result", "if (!is_checked && is_checked && result")],
    "restoring-never-ends": [("cluster/repair/replay_review.cpp", "found->second < 2)", "found->second < 200)")],
    "absent-servers-called-empty": [("cluster/repair/storage_manager.cpp", "return !trusted.contains(id);", "return id == 0;")],
    "left-out-servers-list-nothing": [("cluster/self_description.cpp", "if (own.lists_holdings()) list_holdings", "if (willing) list_holdings")],
    "every-lost-step-called-kept": [("cluster/repair/lost_steps.cpp", "return kind.second;", "return kKindsOfStep[0].second;")],
    "replay-waits-for-a-lost-source": [
        ("cluster/repair/replay_review.cpp", "const bool is_lost = has_lost_its_start(inputs, run);", "const bool is_lost = false;"),
    ],
    "hang-awaited-until-a-step-is-stored": [
        ("cluster/driver/fault_review.cpp", "return makes_step_0 || stint.sole_holders.contains(server);",
         "return makes_step_0 || server != 0;"),
    ],
    "waypoints-promised": [("cluster/catalog/view.cpp", "if (is_waypoint(hold)) continue;", "")],
    "resting-disk-keeps-its-size": [("cluster/driver/joins.cpp", "if (is_left_out && ", "if (false && is_left_out && ")],
    "dead-records-fill-the-disks": [
        ("cluster/commit_follower.cpp", "if (run.id() != 0 && run.id() == session()", "if (false && run.id() == session()"),
        ("cluster/repair/repair_goals.cpp", "entry.needs_only_one_version = ", "entry.needs_only_one_version = false && "),
        ("store/compaction_schedule.cpp", "if (room_on(space) == DiskRoom::full)", "if (false)"),
        ("store/compaction_schedule.cpp", "(room == DiskRoom::full ? 0 : kMaxTightChanges)", "kMaxTightChanges"),
    ],
    "alerts-never-end": [
        ("cluster/consensus/log_replicator.cpp", "  auto& alerts = *amend()",
         "  if (text.empty()) return false;\n  auto& alerts = *amend()"),
    ],
    "thinning-without-an-alert": [("cluster/retention/retention_policy.cpp", "if (stride <= run.keep_every())", "if (stride)")],
    "thinning-drops-the-oldest": [
        ("cluster/retention/retention_policy.cpp", "  thin_out(slots, fine.first, odd);",
         "  thin_out(slots, fine.first, odd, kAllHalvings);"),
    ],
    "thinning-goes-on-with-room": [
        ("cluster/retention/retention_policy.cpp", "size_t allowed = is_crowded ? 0",
         "size_t allowed = is_crowded || (run.keep_bytes() == 0 && !describe_thinning(retention, run).empty()) ? 0"),
    ],
    "promised-steps-dropped": [
        ("cluster/retention/retention_policy.cpp", "promised.set_expires_ms(inputs.clock_ms + promised.notice_ms());",
         "promised.set_expires_ms(inputs.clock_ms);"),
    ],
    "replaced-before-the-start": [
        ("cluster/catalog/run_list.cpp", "has_advanced(run, history_of(histories, run.id()))", "!histories.empty()"),
    ],
    "replaced-by-a-copied-step": [
        ("cluster/catalog/run_list.cpp", "has_advanced(run, history_of(histories, run.id()))",
         "(history_of(histories, run.id()).end() > Step{run.first_step()})"),
    ],
    "branch-loses-earlier-steps": [("cluster/catalog/run_list.cpp", "? Step{} : end->second;", "? Step{} : Step{};")],
    "deleted-parent-forgotten": [
        ("cluster/catalog/run_list.cpp", "  hide(config, *run);",
         "  hide(config, *run); for (auto& other : *config.mutable_runs()) { if (other.parent() == id) other.clear_parent(); }"),
    ],
    "grandparent-forgotten": [("cluster/catalog/runs.cpp", "(is_gone && !ends.contains(run->id()))", "is_gone")],
    "full-server-cannot-vote": [("cluster/member.cpp", "} catch (const DiskFullError&) {\n    if (session()) session()->fail(failure);",
                                 "} catch (const DiskFullError&) {\n    disk_failed(failure);")],
    "plan-for-an-earlier-incarnation": [
        ("cluster/driver/session.cpp", "contact.incarnation() != context.incarnation;", "false;"),
    ],
    "kick-depends-on-the-split": [
        ("dynamics/leapfrog.cpp", "  Undo& undo = *unfinished_;",
         "  Undo& undo = *unfinished_; if (undo.holes.size() == 3 && undo.stayed < particles_.size())"
         " particles_.velocity[0].back() ^= 1;"),
    ],
    "query-leaves-out-a-failed-holder": [
        ("query/engine/scan.cpp", "if (missing_.empty() ||", "if (rounds_ > 0 || missing_.empty() ||"),
    ],
    "query-mixes-steps": [
        ("query/holder/slice_cache.cpp", "entries_.find(key);",
         "std::find_if(entries_.begin(), entries_.end(), [&](auto& entry) { return entry.first.slice == key.slice &&"
         " entry.first.version.step + 1 == key.version.step; });"),
        ("query/engine/scan.cpp", "scanned != expected", "scanned + 1 == 0"),
    ],
    "latest-from-one-server": [
        ("query/engine/latest.cpp", "return is_majority(", "return votes.servers_size() > 0 || is_majority("),
    ],
    "view-checked-alone": [("query/run_routes.cpp", ">= currency_needed(request)", "<= Currency::steps || currency_needed(request) > Currency::unknown")],
    "refusal-from-an-old-view": [("query/run_routes.cpp", "if (pool.commands.catch_up())", "if (request.path.size())")],
    "gone-from-an-old-view": [("query/run_routes.cpp", " && first.status != 410)", ")")],
    "barrier-not-awaited": [("query/answers/commands.cpp", "view.last_append >= append", "view.caught_up")],
    "barrier-without-a-majority": [
        ("cluster/consensus/read_barriers.cpp", "replicator.when_committed(answer);", "answer();"),
        ("cluster/consensus/read_barriers.cpp", " || replicator.is_appending()", ""),
    ],
    "barrier-without-its-append": [
        ("cluster/consensus/read_barriers.cpp", "replicator.when_committed(answer);", "answer();"),
    ],
    "never-a-final-refusal": [("query/run_routes.cpp", "if (pool.commands.catch_up())", "if (request.path.empty())")],
    "answered-step-not-kept": [
        ("query/answers/commands.cpp", "  const Duration left = std::max(available_for(step), owed);", "  const Duration left = 1h;"),
    ],
    "cached-answer-of-another-step": [
        ("query/answers/cache_key.cpp", "step.value, digest.hex(),", "step.value * 0, digest.hex().empty(),")],
    "removal-leaves-snapshots": [("query/service.cpp", "parts_->snapshots.handover(leaver) & ", "")],
    "removal-leaves-series": [("query/service.cpp", "parts_->series->handover(leaver)", "Handover::safe()")],
    "digests-not-fetched": [("query/digests/digest_log.cpp", "  fill_in(digests, agreed);", "")],
    "repeated-order-acts-again": [
        ("cluster/driver/command_runner.cpp", "outcome_of(lead_.config(), verdict.order)", "outcome_of(lead_.config(), 0)"),
    ],
    "side-runs-not-watched": [("cluster/driver/fault_review.cpp", "pace_of(stint).overdue(now) >= limit", "false")],
    "links-not-judged-by-side-runs": [
        ("cluster/driver/fault_review.cpp", "lead_.has_a_pace()", "lead_.stepping()"),
    ],
    "stragglers-only-in-the-active-run": [
        ("cluster/driver/session.cpp", "stint != 0 && !parts_.step_pace.is_set_by_side_runs()", "stint != 0"),
    ],
    "leader-not-judged-by-side-runs": [
        ("cluster/driver/lead_transfer.cpp", "lead_.has_a_pace()", "lead_.stepping()"),
    ],
    "repair-reserves-no-room": [("cluster/repair/repair_plan.cpp", "ordered_bytes_[target] += bytes_on_disk(slice);", "")],
    "cold-starts-without-a-bound": [("cluster/consensus/cold_starts.cpp", "starts.size() > caps.cold_starts", "false")],
    "guests-saved-as-seeds": [
        ("cluster/catalog/member_notes.cpp", "has_vote(member) && ", ""),
        ("cluster/catalog/member_notes.cpp", "std::ranges::any_of(members_, has_vanished)", "false"),
    ],
    "snapshots-not-scrubbed": [("query/answers/snapshot_folder.cpp", "run_serially([&] { scrub_file(run, path); });", "")],
    "damaged-digests-believed": [
        ("query/digests/digest_file.cpp", "== check_of(run_, first + i, entries[i].digest)", "!= 0"),
    ],
    "a-lab-may-have-half": [("cluster/catalog/lab_votes.cpp", "2 * votes.at(lab) < total", "2 * votes.at(lab) <= total")],
    "series-replays-nothing": [("query/series/frame_walk.cpp", "!replay_ && !others.empty()", "false")],
    "series-fails-for-a-passing-error": [
        ("query/series/frame_walk.cpp", "error.status == 400 || error.status == 409 || error.status == 413", "true"),
    ],
}
# Storms meet these too seldom, so the simulator is told to stage them.
FLAGS = {
    "plan-for-an-earlier-incarnation": "--drill",
    "promise-not-synced": "--staged power-cut-after-a-promise",
    "no-joint-majority": "--staged split-during-a-change",
    "only-the-old-majority": "--staged split-during-a-change",
    "only-one-lab-doubted": "--staged old-disks-in-two-labs",
    "unlisted-seeds-ignored": "--staged restored-founders",
    "promise-without-its-commits": "--staged trusted-empty-disk",
    "trust-disks-undone": "--staged trusted-empty-disk",
    "missing-commits-without-an-alert": "--staged trusted-empty-disk",
    "promise-at-the-ceiling-outbid": "--staged promise-at-the-ceiling",
    "disputes-by-the-commits-epoch": "--staged two-digests",
    "forced-removal-waits": "--staged forced-removal",
    "removals-crowd-out-commands": "--staged repeated-removal",
    "removed-leader-gets-slices": "--staged removed-leader-at-rest",
    "fork-goes-on": "--staged restored-membership",
    "pin-confirmed-before-its-copies": "--staged pin-with-one-copy",
    "pins-not-repaired": "--staged pin-with-one-copy",
    "absent-servers-called-empty": "--staged holders-left-out",
    "branch-loses-earlier-steps": "--staged deleted-ancestors",
    "loss-without-an-alert": "--staged lost-upload",
    "left-out-servers-list-nothing": "--staged holders-left-out",
    "replay-waits-for-a-lost-source": "--staged replay-from-a-lost-step",
    "hang-awaited-until-a-step-is-stored": "--staged hang-at-a-change-of-run",
    "waypoints-promised": "--staged waypoints-give-way",
    "resting-disk-keeps-its-size": "--staged enlarged-while-resting",
    "dead-records-fill-the-disks": "--staged overfilled-after-losses",
    "thinning-goes-on-with-room": "--staged room-again",
    "deleted-parent-forgotten": "--staged deleted-ancestors",
    "grandparent-forgotten": "--staged deleted-ancestors",
    "full-server-cannot-vote": "--staged suddenly-full",
    "gone-from-an-old-view": "--staged replay-just-after-a-cut",
    "view-checked-alone": "--staged no-leader",
    "latest-from-one-server": "--staged latest-across-a-cut",
    "candidate-fetches-no-commits": "--staged leader-dies-as-a-removal-ends",
    "one-machine-is-enough": "--staged removal-with-one-machine-here",
    "handover-holds-for-ever": "--staged removal-of-a-draining-leader",
    "inherited-removal-ignored": "--staged leader-dies-as-a-removal-ends",
    "barrier-without-a-majority": "--staged replaced-leader",
    "barrier-without-its-append": "--staged replaced-leader-at-rest",
    "removal-leaves-snapshots": "--files",
    "removal-leaves-series": "--files",
    "digests-not-fetched": "--small-caps",
    "repeated-order-acts-again": "--retries",
    "side-runs-not-watched": "--staged hang-under-a-side-run",
    "links-not-judged-by-side-runs": "--staged slow-lab-under-a-side-run --servers 8 --particles 200",
    "stragglers-only-in-the-active-run": "--staged straggler-under-a-side-run --servers 8 --particles 200",
    "leader-not-judged-by-side-runs": "--staged slow-leader-under-a-side-run --servers 16 --particles 200",
    "repair-reserves-no-room": "--staged loss-among-crowded-disks --servers 3 --particles 1000",
    "cold-starts-without-a-bound": "--small-caps",
    "guests-saved-as-seeds": "--saved-seeds",
    "snapshots-not-scrubbed": "--file-faults",
    "damaged-digests-believed": "--file-faults",
    "a-lab-may-have-half": "--staged plain-invitations",
    "series-replays-nothing": "--files",
    "series-fails-for-a-passing-error": "--files",
}


class CannotPlant(Exception):
    pass


def edited_sources(edits: list[tuple[str, str, str]]) -> dict[Path, str]:
    """The text of each file with these edits."""
    texts: dict[Path, str] = {}
    for name, old, new in edits:
        source = ROOT / "src" / name
        text = texts.get(source) or (source.read_text() if source.exists() else "")
        if text.count(old) != 1:
            raise CannotPlant(f"src/{name} has {old!r} {text.count(old)} times")
        texts[source] = text.replace(old, new)
    return texts


def with_values(command: list[str], values: dict[str, str]) -> list[str]:
    """The command with other values after these options."""
    return [values.get(before, word) for before, word in zip(["", *command], command)]


class Build:
    """A build of the simulator without bugs, whose libraries every planted copy uses."""

    def __init__(self, folder: Path, cmake_arguments: list[str], jobs: int) -> None:
        self.folder = folder
        self.simulator = folder / "bin" / SIMULATOR
        if cmake_arguments or not (folder / "build.ninja").exists():
            subprocess.run(["cmake", "--preset", "release", "-B", str(folder), *cmake_arguments], cwd=ROOT, check=True,
                           stdout=subprocess.DEVNULL)
        subprocess.run(["ninja", "-C", folder, f"-j{jobs}", SIMULATOR], check=True, stdout=sys.stderr)
        listing = subprocess.check_output(["ninja", "-C", folder, "-t", "commands", SIMULATOR], text=True)
        # The last one links the simulator.
        self.commands = [shlex.split(line.removeprefix(": && ").removesuffix(" && :")) for line in listing.splitlines()]

    def run(self, command: list[str]) -> None:
        result = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if result.returncode != 0:
            print(result.stdout, result.stderr, file=sys.stderr)
            raise CannotPlant("it does not build")

    def plant(self, edits: list[tuple[str, str, str]], folder: Path) -> Path:
        """Builds a simulator with these edits in the folder, and returns its path."""
        objects = []
        for source, text in edited_sources(edits).items():
            edited = folder / source.relative_to(ROOT)
            edited.parent.mkdir(parents=True, exist_ok=True)
            edited.write_text(text)
            objects.append(f"{edited}.o")
            command = next((command for command in self.commands if command[-2:] == ["-c", str(source)]), None)
            if not command:
                raise CannotPlant(f"{source.relative_to(ROOT)} is no part of the simulator")
            self.run(with_values(command, {"-c": str(edited), "-o": objects[-1], "-MF": f"{edited}.d"}) + ["-w"])
        # The linker takes a file from a library only if nothing before has defined its symbols.
        linker, *arguments = with_values(self.commands[-1], {"-o": str(folder / SIMULATOR)})
        self.run([linker, *objects, *arguments])
        return folder / SIMULATOR


def first_failure(simulator: Path, flags: str, first: int, last: int) -> tuple[int, str] | None:
    """The first of these seeds that fails and its error message, or None."""
    command = [str(simulator), *shlex.split(flags), "--seeds", f"{first}..{last}", "--jobs", "1"]
    output = subprocess.run([*command, "--most-failures", "1"], capture_output=True, text=True).stdout
    if not re.search(r"^\d+ seeds", output, re.M):
        raise RuntimeError(f"{command} did not finish")
    failure = re.search(r"^seed (\d+) FAILED: (?:at \S+ s, )?(.*)", output, re.M)
    return (int(failure[1]), failure[2]) if failure else None


@cache
def passes(simulator: Path, flags: str, seed: int) -> bool:
    return not first_failure(simulator, flags, seed, seed)


def catching_seeds(build: Build, planted: Path, flags: str, spans: list[range], enough: int) -> dict[int, str]:
    """The error messages of the first seeds in these spans that fail only with the bug, by seed."""
    errors: dict[int, str] = {}
    for span in spans:
        while span and len(errors) < enough and (failure := first_failure(planted, flags, span[0], span[-1])):
            seed, error = failure
            span = range(seed + 1, span.stop)
            if passes(build.simulator, flags, seed):
                errors[seed] = error
            else:
                print(f"seed {seed} {flags} fails without a bug too, and does not count", file=sys.stderr)
    return errors


def try_bug(name: str, build: Build, arguments: argparse.Namespace) -> tuple[bool, str]:
    """Returns whether the bug was caught, and its row of the table."""
    flags = FLAGS.get(name, "")
    folder = build.folder / "planted" / name  # Always the same, for the sake of the compiler cache.
    folder.mkdir(parents=True, exist_ok=True)
    memory = folder.with_suffix(".json")
    remembered = json.loads(memory.read_text()) if memory.exists() else []
    spans = [range(seed, seed + 1) for seed in remembered] + [range(1, arguments.seeds + 1)]
    try:
        errors = catching_seeds(build, build.plant(BUGS[name], folder), flags, spans, arguments.failures)
        error = re.sub(r"\d+(\.\d+)?", "#", errors[min(errors)].split(":")[0]) if errors else "NOT CAUGHT"
    except CannotPlant as reason:
        errors, error = {}, f"NOT PLANTED: {reason}"
    finally:
        shutil.rmtree(folder)
    if errors:
        memory.write_text(json.dumps(list(errors)))
    seeds = ", ".join(map(str, errors)) or "none"
    print(f"{name} is caught by the seeds: {seeds}", file=sys.stderr)
    return bool(errors), f"| `{name}` | {f'`{flags}` ' if flags else ''}{seeds} | {error} |"


def check_texts(names: list[str]) -> int:
    """Prints each bug that no longer fits the source, and returns how many there are."""
    faults = [f"{name} has flags, but is no bug" for name in FLAGS if name not in BUGS]
    for name in names:
        try:
            edited_sources(BUGS[name])
        except CannotPlant as reason:
            faults.append(f"{name} cannot be planted: {reason}")
    print("\n".join(faults) or f"All {len(names)} bugs fit the source.")
    return len(faults)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(BUGS), help="the bugs to plant (default: all)")
    parser.add_argument("--check", action="store_true", help="only check that each bug's text fits the source")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the build folder, which is made if need be")
    parser.add_argument("--cmake", action="append", default=[], metavar="ARGUMENT",
                        help="configure the build with this too, as in --cmake=-DCMAKE_CXX_COMPILER=clang++")
    parser.add_argument("--seeds", type=int, default=2000, help="the last seed to try")
    parser.add_argument("--failures", type=int, default=1, help="stop when so many seeds have caught a bug")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="how many bugs to try at once")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(BUGS):
        parser.error(f"there is no such bug: {', '.join(sorted(unknown))}")
    if arguments.check:
        return int(check_texts(arguments.names) > 0)

    build = Build(arguments.build.resolve(), arguments.cmake, arguments.jobs)
    print("| Bug | Seeds that catch it | First error |\n|---|---|---|")
    caught = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for is_caught, row in pool.map(lambda name: try_bug(name, build, arguments), arguments.names):
            caught += is_caught
            print(row, flush=True)
    print(f"\n{caught} of {len(arguments.names)} bugs were caught.")
    return int(caught < len(arguments.names))


if __name__ == "__main__":
    sys.exit(main())
