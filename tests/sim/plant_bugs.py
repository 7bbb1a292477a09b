#!/usr/bin/python3
"""Shows that the simulator can fail: plants one bug at a time in a scratch copy of the tree, and runs it.

Usage: plant_bugs.py [--seeds N] [--jobs J] [NAME...]
Prints a Markdown table, and exits with status 1 if a bug went unnoticed.
"""
import argparse
import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SCRATCH = ROOT / "build" / "planted"

# Each edit is a file under src/, a text that occurs in it, and what replaces the first occurrence.
BUGS = {
    "slices-not-synced": [("store/slice_file.cpp", "file_->sync();", "")],
    "journal-not-synced": [("store/journal.cpp", "\n  file->sync();", "")],
    "compaction-drops-last-kicks": [("store/store.cpp", "slice.last_kicks", "{}")],
    "commit-on-one-copy": [
        ("run/step_runner.cpp", "is_durable = [&](SliceId slice) {",
         "is_durable = [&](SliceId slice) { if (layout.find(slice)->owner != context_.self) return true;"),
    ],
    "copies-on-one-machine": [
        ("balance/draft.cpp", "workers[holder].machine == workers[worker].machine", "holder == worker"),
    ],
    "no-epoch-fence": [
        ("cluster/member.cpp", "if (epoch == session_->epoch())", "if (epoch <= session_->epoch())"),
        ("net/channel.cpp", "DW_CHECK(head.channel() == number_);", ""),
    ],
    "no-majority-rule": [
        ("cluster/common/quorum.cpp", "return 2 * present > members.size();", "return present > 0;"),
        ("cluster/common/quorum.cpp", "return answered == members.size() ||", "return answered > 0 ||"),
    ],
    "no-catch-up-rule": [("cluster/common/quorum.cpp", "if (!node_status.caught_up())", "if (false)")],
    "repeated-migration-batch": [
        ("run/local_domain.cpp", "    slice.stepper.forget_arrivals();", ""),
    ],
    "unforeseen-migrants-ignored": [
        ("run/distribution.cpp", " && entry.second.unexpected().empty()", ""),
        ("run/distribution.cpp", "counts_[check(transfer.range())] += transfer.count();", "check(transfer.range());"),
    ],
    "uncommitted-step-shown": [
        ("cluster/member.cpp", "void Member::accepted() {",
         "void Member::accepted() { if (publisher_.draft().caught_up) { publisher_.take_commit(0, metadata_.history().end()); publish(); }"),
    ],
    "pins-ignored": [("cluster/state/holds.cpp", "holds()) retention.runs[", "holds()) if (hold.reason() != pb::Hold::PIN) retention.runs[")],
    "kept-steps-not-repaired": [
        ("cluster/leader/storage_manager.cpp", "} else if (hold.copies() > 0) {",
         "} else if (hold.copies() > 0 && hold.reason() != Hold::KEPT) {"),
    ],
    "pins-not-repaired": [("cluster/state/holds.h", "rank_of(hold) == Rank::served;", "rank_of(hold) >= Rank::pinned;")],
    "suspended-run-not-repaired": [
        ("cluster/leader/storage_manager.cpp", "at_rest = run->has_suspended_at() || !stepping_;",
         "at_rest = !run->has_suspended_at() && !stepping_;"),
    ],
    "third-copy-ignored": [("cluster/leader/repair_plan.cpp", "machines = std::min<size_t>(wanted.copies,",
                            "machines = std::min<size_t>(2,"),
                           ("cluster/leader/repair_plan.cpp", "labs = std::min<size_t>(wanted.copies,", "labs = std::min<size_t>(2,")],
    "removal-does-not-wait": [("cluster/leader/repair_plan.cpp", "plan_.still_needed.emplace(holder, step);", "continue;")],
    "copies-fetched-again": [
        ("cluster/server/slice_copies.cpp", "fetches_.contains(name) || context_.store.holds(name.second, name.first)",
         "fetches_.contains(name)"),
    ],
    "needed-copy-dropped": [
        ("cluster/leader/repair_plan.cpp", "rest.machines.size() >= wanted.copies &&", "!rest.machines.empty() &&"),
        ("cluster/leader/repair_plan.cpp", "rest.labs.size() >= labs", "true"),
    ],
    "loss-without-an-alert": [
        ("cluster/leader/lost_steps.cpp", "if (!loss.steps.empty()) report.alerts", "if (loss.steps.size() + 1 == 0) report.alerts"),
    ],
    "lost-steps-not-restored": [("cluster/leader/lost_steps.cpp", "has_waited || is_certain(loss, step)", "has_waited && step + 1 == step")],
    "restored-steps-not-stored": [("cluster/leader/storage_manager.cpp", "if (is_checked && result", "if (!is_checked && is_checked && result")],
    "restoring-never-ends": [("cluster/leader/replay_list.cpp", "found->second < 2)", "found->second < 200)")],
    "absent-servers-called-empty": [("cluster/leader/storage_manager.cpp", "return !trusted.contains(id);", "return id == 0;")],
    "left-out-servers-list-nothing": [("cluster/member.cpp", "if (own.lists_holdings()) list_holdings", "if (willing) list_holdings")],
    "every-lost-step-called-kept": [("cluster/leader/lost_steps.cpp", "return kind.second;", "return kKindsOfStep[0].second;")],
    "replay-waits-for-a-lost-source": [
        ("cluster/leader/replay_list.cpp", "const bool is_lost = has_lost_its_start(inputs, run);", "const bool is_lost = false;"),
    ],
    "alerts-never-end": [
        ("cluster/leader/log_replicator.cpp", "  auto& alerts = *amend()",
         "  if (text.empty()) return false;\n  auto& alerts = *amend()"),
    ],
    "thinning-without-an-alert": [("cluster/leader/retention_policy.cpp", "if (stride <= run.keep_every())", "if (stride)")],
    "thinning-drops-the-oldest": [
        ("cluster/leader/retention_policy.cpp", "  const std::vector<Step> steps = steps_of(fine, end);",
         "  for (Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) { hold->set_first(hold->first() + 1); }"
         " if (end.value > 0) { return; } const std::vector<Step> steps = steps_of(fine, end);"),
    ],
    "promised-steps-dropped": [
        ("cluster/leader/retention_policy.cpp", "promised.set_expires_ms(inputs.clock_ms + window.notice_ms());",
         "promised.set_expires_ms(inputs.clock_ms);"),
    ],
    "replaced-before-the-start": [
        ("cluster/leader/run_list.cpp", "has_advanced(run, history_of(histories, run.id()))", "!histories.empty()"),
    ],
    "replaced-by-a-copied-step": [("cluster/state/runs.h", "Step{run.first_step() + 1};", "Step{run.first_step()};")],
    "branch-loses-earlier-steps": [("cluster/leader/run_list.cpp", "? Step{} : end->second;", "? Step{} : Step{};")],
    "deleted-parent-forgotten": [
        ("cluster/leader/run_list.cpp", "  hide(config, *run);",
         "  hide(config, *run); for (auto& other : *config.mutable_runs()) { if (other.parent() == id) other.clear_parent(); }"),
    ],
    "grandparent-forgotten": [("cluster/state/runs.cpp", "(run->hidden() && !ends.contains(run->id()))", "run->hidden()")],
    "full-server-cannot-vote": [("cluster/member.cpp", "} catch (const DiskFullError&) {\n    if (session_) session_->fail(failure);",
                                 "} catch (const DiskFullError&) {\n    disk_failed(failure);")],
    "plan-for-an-earlier-incarnation": [
        ("cluster/epoch/session.cpp", "contact.incarnation() != context.incarnation;", "false;"),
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
        ("query/engine/scan.cpp", "scanned != expected_particles_", "scanned + 1 == 0"),
    ],
    "latest-from-one-server": [
        ("query/engine/latest.cpp", "if (is_majority(", "if (votes.servers_size() > 0 || is_majority("),
    ],
    "refusal-from-an-old-view": [("query/run_routes.cpp", "if (pool.commands.catch_up())", "if (request.path.size())")],
    "gone-from-an-old-view": [("query/run_routes.cpp", " && first.status != 410)", ")")],
    "barrier-not-awaited": [("query/answers/commands.cpp", "view.last_append >= append", "view.caught_up")],
    "never-a-final-refusal": [("query/run_routes.cpp", "if (pool.commands.catch_up())", "if (request.path.empty())")],
    "answered-step-not-kept": [
        ("query/answers/commands.cpp", "  const Duration left = available_for(step);", "  const Duration left = 1h;"),
    ],
    "cached-answer-of-another-step": [("query/service.cpp", "  key.put(reader.step());", "")],
}
# Storms meet these too seldom, so the drill stages them.
DRILLED = {"plan-for-an-earlier-incarnation"}


def copy_tree():
    SCRATCH.mkdir(parents=True, exist_ok=True)
    for entry in ROOT.iterdir():
        if entry.name in ("build", "dist", ".git"):
            continue
        if entry.is_dir():
            shutil.rmtree(SCRATCH / entry.name, ignore_errors=True)
            shutil.copytree(entry, SCRATCH / entry.name, copy_function=shutil.copy)
        else:
            shutil.copy(entry, SCRATCH)
    subprocess.run(["cmake", "--preset", "release"], cwd=SCRATCH, check=True, stdout=subprocess.DEVNULL)


def failures_with(edits, seeds, jobs, flags):
    """The simulator's error messages, by seed."""
    try:
        for name, old, new in edits:
            path = SCRATCH / "src" / name
            if old not in path.read_text():
                sys.exit(f"src/{name} no longer holds {old!r}: the bug must be planted anew")
            path.write_text(path.read_text().replace(old, new, 1))
        build = subprocess.run(["ninja", "-C", SCRATCH / "build", f"-j{jobs}", "driftwell_sim"], capture_output=True, text=True)
        if build.returncode != 0:
            sys.exit(build.stdout)
        command = [SCRATCH / "build/bin/driftwell_sim", "--seeds", f"1..{seeds}", "--jobs", str(jobs), "--most-failures", "20"]
        output = subprocess.run(command + flags, capture_output=True, text=True).stdout
    finally:
        for name, _, _ in edits:
            shutil.copy(ROOT / "src" / name, SCRATCH / "src" / name)
    failures = {int(seed): why for seed, why in re.findall(r"^seed (\d+) FAILED: (?:at \S+ s, )?(.*)", output, re.M)}
    return failures, int(re.search(r"^(\d+) seeds", output, re.M)[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS))
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()

    copy_tree()
    print("| Bug | First seed to fail | Seeds that fail | Usual error |\n|---|---|---|---|")
    missed = False
    for name in arguments.names:
        flags = ["--drill"] if name in DRILLED else []
        failures, tried = failures_with(BUGS[name], arguments.seeds, arguments.jobs, flags)
        missed |= not failures
        kinds = Counter(re.sub(r"\d+", "#", why.split(":")[0]) for why in failures.values())
        usual = kinds.most_common(1)[0][0] if failures else "NOT CAUGHT"
        print(f"| `{name}` | {min(failures, default='none')} | {len(failures)} of {tried} | {usual} |", flush=True)
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
