#include "cli/admin/false_commits.h"

#include <thread>

#include "api/client.h"
#include "cli/admin/branch.h"
#include "cli/admin/replaced_runs.h"
#include "cli/admin/second_opinion.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "platform/proto_json.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kTimeToRecompute(30);
constexpr std::chrono::milliseconds kLookAgainAfter(500);

using Deadline = std::optional<std::chrono::steady_clock::time_point>;

// The steps whose commits the pool still has, from the run's first on.
std::vector<Step> committed_steps(RemotePool& pool, const pb::Run& run) {
  std::vector<Step> steps;
  for (Step from{run.first_step()};; from = steps.back() + 1) {
    const std::string target =
        fmt::format("{}/history?format=protobuf&from={}", run_path(run_id_text(run.id())), from.value);
    const auto page = parse<pb::HistoryPage>(pool.request("GET", target).body);
    for (const pb::Commit& commit : page.commits()) steps.push_back({commit.step()});
    constexpr int kFewCommits = 1000;  // Fewer than a full page, and more than a run commits between two requests.
    if (page.commits_size() <= kFewCommits) return steps;
  }
}

bool has_a_later_step(const pb::Run& run, const std::vector<Step>& committed) {
  return !committed.empty() && committed.back().value != run.first_step();
}

// Bisects, since the true steps come first. The first of `steps` is taken to be readable.
Step last_readable(RemotePool& pool, RunId run, const std::vector<Step>& steps) {
  return *std::prev(
      std::partition_point(steps.begin() + 1, steps.end(), [&](Step step) { return can_be_read(pool, run, step); }));
}

// The stores may have let the true recent steps go, so the lasting ones are searched apart from those.
Step step_to_go_on_from(RemotePool& pool, const pb::ClusterConfig& config, const pb::Run& run,
                        const std::vector<Step>& committed) {
  std::set<Step> lasting = lasting_steps(config, run.id(), committed.back());
  lasting.insert({run.first_step()});
  const Step sound = last_readable(pool, run.id(), {lasting.begin(), lasting.end()});
  std::vector<Step> recent;
  std::ranges::copy_if(committed, std::back_inserter(recent),
                       [&](Step step) { return step > sound && is_held(config, run.id(), step); });
  return recent.empty() || !can_be_read(pool, run.id(), recent.front()) ? sound : last_readable(pool, run.id(), recent);
}

// Its state may be FAILED by now, which no operator has asked for.
bool is_meant_to_advance(const pb::Run& run) {
  if (run.state() != pb::Run::FAILED) return run.state() == pb::Run::RUNNING;
  if (!run.has_state_order()) return true;
  const auto order = from_json<pb::Command>(run.state_order().body());
  return order.has_set_state() && order.set_state() == pb::Run::RUNNING;
}

// How far the steps from `from` on may be true: up to the first that has neither a commit nor a recorded digest. The
// commits alone do not tell, since false ones can make the servers thin out the true ones.
Step end_of_true_steps(RemotePool& pool, RunId run, const std::vector<Step>& committed, Step from) {
  const auto gap = std::adjacent_find(std::ranges::lower_bound(committed, from), committed.end(),
                                      [](Step before, Step after) { return after != before + 1; });
  if (gap == committed.end()) return from;
  for (Step next = *gap + 1; next < committed.back(); next = next + 1) {
    if (!std::ranges::binary_search(committed, next) && recorded_digest(pool, run, next).value_or("").empty())
      return next - 1;
  }
  return *gap;
}

// A server that abridges a history keeps the digests of the commits that it drops.
bool skips_a_step(RemotePool& pool, RunId run, const std::vector<Step>& committed) {
  const auto has_no_digest = [&](Step step) { return recorded_digest(pool, run, step) == ""; };
  return has_impossible_gap(committed) || std::ranges::any_of(steps_missing_from(committed), has_no_digest);
}

// The branch takes over the name, which only a replacement can. An interrupted command may have submitted it already.
void go_on_from(RemotePool& pool, const pb::ClusterConfig& config, const pb::Run& run, Step step, Step true_end) {
  const auto is_successor = [&](const pb::Run& other) {
    return other.replaces() == run.id() && other.parent() == run.id() && other.name() == run.name();
  };
  if (std::ranges::none_of(config.runs(), is_successor)) {
    pb::Command command;
    command.set_run(run.id());
    pb::Command::Submit& submit = *command.mutable_submit();
    submit.set_replace(true);
    submit.set_is_reversible(true);
    pb::Run& branch = *submit.mutable_run() = branch_in_place(run, {}, branch_settings(run, step)).value();
    pool.choose_id(branch);
    *branch.mutable_physics() = run.physics();
    branch.set_name(run.name());
    (*branch.mutable_labels())[kMendsLabel] = run_id_text(run.id());
    branch.set_state(is_meant_to_advance(run) ? pb::Run::RUNNING : pb::Run::PAUSED);
    if (run.has_last_step()) branch.set_last_step(std::max(run.last_step(), step.value));
    if (!is_meant_to_advance(run) && true_end > step) {
      branch.set_state(pb::Run::RUNNING);
      branch.set_last_step(true_end.value);
      fmt::print("The run {} computes its steps up to {} again, and ends there.\n", run.name(), true_end.value);
    }
    submit.set_first_digest(recorded_digest(pool, run.id(), step).value_or(""));
    pool.command(command);
  }
  // Snapshots of false steps may be due. Those that the branch shares are written all the same.
  delete_for_good(pool, run.id(), 0, /*force=*/true);
}

// Returns the newest step that is left of the run, or nothing if it has no commit or the pool has yet to find out.
std::optional<Step> review_commits(RemotePool& pool, RunId id, Deadline deadline, std::chrono::seconds check_for) {
  for (;; std::this_thread::sleep_for(kLookAgainAfter)) {
    const pb::ClusterConfig config = pool.config();
    const pb::Run* run = find_run(config, id);
    if (!run || run->hidden()) return std::nullopt;
    const std::vector<Step> committed = committed_steps(pool, *run);
    if (!has_a_later_step(*run, committed)) return Step{run->first_step()};
    if (can_be_read(pool, id, committed.back())) return committed.back();
    const bool is_proven = skips_a_step(pool, id, committed);
    if (is_proven || is_refuted(config, *run, committed.back())) {
      const Step step = step_to_go_on_from(pool, config, *run, committed);
      using Verdict = SecondOpinion::Verdict;
      const SecondOpinion opinion =
          is_proven ? SecondOpinion{Verdict::commits_are_false, end_of_true_steps(pool, id, committed, step)}
                    : recompute_here(pool, config, *run, step, committed.back(), check_for);
      if (opinion.verdict == Verdict::commits_are_true) {
        fmt::print(
            "The commits of run {} are true, as this machine has found. So a server computed wrongly when the pool "
            "recomputed step {}: find and remove it, and then give `driftwell resume --run {}`.\n",
            run->name(), committed.back().value, run_id_text(id));
        return committed.back();
      }
      if (opinion.verdict == Verdict::undecided) {
        fmt::print(
            "Step {0} of run {1} cannot be recomputed as it was committed. Either its commits are false, or a server "
            "computes wrongly now. If they are false, give `driftwell submit --run {2} --branch {3} --replace --name "
            "{1}`.\n",
            committed.back().value, run->name(), run_id_text(id), step.value);
        return step;
      }
      try {
        go_on_from(pool, config, *run, step, opinion.last_true);
      } catch (const InputError& error) {
        fmt::print(
            "The run {} has false commits after step {}, and its branch was refused, so give this command again: {}\n",
            run->name(), step.value, error.what());
        return std::nullopt;
      }
      fmt::print(
          "The run {} had false commits, up to step {}. It goes on from step {}, as a branch with the same name.\n",
          run->name(), committed.back().value, step.value);
      return step;
    }
    if (!deadline) return std::nullopt;
    if (std::chrono::steady_clock::now() < *deadline) continue;
    fmt::print(
        "Step {} of run {} cannot be read, so it may be false. If the pool fails to recompute it, give this command "
        "again.\n",
        committed.back().value, run->name());
    return std::nullopt;
  }
}

// Most runs have nothing to review. Fetching the configuration anew for each of thousands would take hours.
bool needs_review(RemotePool& pool, const pb::ClusterConfig& config, const pb::Run& run) try {
  const std::vector<Step> committed = committed_steps(pool, run);
  if (has_a_later_step(run, committed)) return !can_be_read(pool, run.id(), committed.back());
  return run.replaces() != 0 || std::ranges::count(config.runs(), run.id(), &pb::Run::replaced_by) > 0;
} catch (const Error&) {
  return true;  // It may have been deleted since.
}

void review_runs(RemotePool& pool, Deadline deadline, std::chrono::seconds check_for) {
  std::set<RunId> reviewed;
  // A run that is brought back may have false commits too.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    const pb::ClusterConfig config = pool.config();
    for (const pb::Run& run : config.runs()) {
      if (run.hidden() || !reviewed.insert(run.id()).second || !needs_review(pool, config, run)) continue;
      if (review_commits(pool, run.id(), deadline, check_for) != Step{run.first_step()}) continue;
      const pb::ClusterConfig now = pool.config();
      for (const pb::Run& old : now.runs()) {
        if (!is_recoverable(old) || old.replaced_by() != run.id()) continue;
        bring_back(pool, old);
        has_changed = true;
        fmt::print("The run {} was deleted although no step of its replacement holds up. It is back, and stopped.\n",
                   old.name());
      }
    }
  }
}

}  // namespace

void end_refuted_commits(RemotePool& pool, std::chrono::seconds check_for) {
  review_runs(pool, std::nullopt, check_for);
}

void end_false_commits(RemotePool& pool, std::chrono::seconds check_for) {
  review_runs(pool, std::chrono::steady_clock::now() + kTimeToRecompute, check_for);
  const pb::ClusterConfig config = pool.config();
  for (const pb::Run& run : config.runs()) {
    if (!is_recoverable(run)) continue;
    fmt::print("If you doubt the replacement of run {}, `driftwell resume --run {}` brings it back.\n", run.name(),
               run_id_text(run.id()));
  }
}

}  // namespace driftwell
