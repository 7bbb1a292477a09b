#include "cluster/leader/lost_steps.h"

#include <algorithm>

#include "cluster/leader/alert_text.h"
#include "cluster/state/replays.h"
#include "cluster/state/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// A step that several holds cover is called after the first of these.
constexpr std::array<std::pair<Hold::Reason, const char*>, 7> kKindsOfStep{{{Hold::KEPT, "Kept step"},
                                                                            {Hold::INITIAL, "First step"},
                                                                            {Hold::RECENT, "Last step"},
                                                                            {Hold::PIN, "Pinned step"},
                                                                            {Hold::CHECKPOINT, "Checkpoint step"},
                                                                            {Hold::TRUSTED, "Trusted step"},
                                                                            {Hold::BRANCH, "Step"}}};

// What one run cannot read of the steps that must come back.
struct RunLoss {
  const pb::Run* run = nullptr;
  std::map<Step, const char*> steps;  // With what an alert calls each, or null if it was never promised to last.
  bool can_be_recomputed = false;
};

// The run that waits to be copied from this step, if the hold is for one. A replay does not wait, but starts elsewhere.
const pb::Run* waiting_branch(const pb::ClusterConfig& config, const Hold& hold) {
  const pb::Run* branch = hold.reason() == Hold::BRANCH ? find_run(config, hold.branch()) : nullptr;
  return branch && !branch->hidden() ? branch : nullptr;
}

// Whether the step is held for a client that wants it now. Nothing may have been promised, as when the copies of a pin
// were lost before it could be confirmed. But such a hold can last or be renewed, so the step must come back.
bool is_wanted_by_a_client(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  if (is_deleted(run) && !is_in_use(config, run, step)) return false;
  return std::ranges::any_of(config.retention().holds(), [&](const Hold& hold) {
    const bool is_on_it = hold.reason() == Hold::PIN && hold.run() == run.id() && hold.first() == step.value;
    return is_on_it && (is_clients_pin(hold) || !hold.charged_to().empty());
  });
}

// What an alert calls the step, or null if nobody was promised that it would last.
const char* kind_of(const RetentionInputs& inputs, const pb::Run& run, Step step) {
  const pb::ClusterConfig& config = inputs.config;
  const History& history = history_of(inputs.histories, run.id());
  const bool is_in_use_here = !is_deleted(run) || is_in_use(config, run, step);
  for (const auto& kind : kKindsOfStep) {
    const auto keeps_it = [&](const Hold& hold) {
      if (hold.reason() != kind.first || hold.run() != run.id() || !range_of(hold).contains(step)) return false;
      if (hold.reason() == Hold::RECENT && step != newest_or_first(run, history)) return false;
      return (is_in_use_here || hold.reason() == Hold::BRANCH) && is_promised(config, history, run, hold);
    };
    if (std::ranges::any_of(config.retention().holds(), keeps_it)) return kind.second;
  }
  return nullptr;
}

std::vector<RunLoss> find_losses(const RetentionInputs& inputs) {
  std::vector<RunLoss> losses;
  for (const pb::Run& run : inputs.config.runs()) {
    RunLoss loss{&run};
    const std::set<RunStep>& unreadable = *inputs.unreadable;
    for (auto at = unreadable.lower_bound({run.id(), {}}); at != unreadable.end() && at->first == run.id(); ++at) {
      const char* kind = kind_of(inputs, run, at->second);
      if (kind || is_wanted_by_a_client(inputs.config, run, at->second)) loss.steps[at->second] = kind;
    }
    if (loss.steps.empty()) continue;
    loss.can_be_recomputed = can_be_recomputed(inputs, run);
    losses.push_back(std::move(loss));
  }
  return losses;
}

// The active run recomputes its newest step by itself (recovery_point.h), and stores other lost steps on the way.
bool is_recovering(const RetentionInputs& inputs, const pb::Run& run) {
  if (run.has_suspended_at() || run.state() == pb::Run::FAILED) return false;
  const Step newest = newest_or_first(run, history_of(inputs.histories, run.id()));
  if (inputs.recovery_step) return *inputs.recovery_step < newest;
  return !run.model().empty() && is_unreadable(inputs, run.id(), newest);
}

// Whether a branch, or the run itself, cannot go on without the step.
bool is_awaited(const RetentionInputs& inputs, const pb::Run& run, Step step) {
  const History& history = history_of(inputs.histories, run.id());
  if (step == newest_or_first(run, history) && wants_steps(run, history)) return true;
  return std::ranges::any_of(inputs.config.retention().holds(), [&](const Hold& hold) {
    return hold.run() == run.id() && hold.first() == step.value && waiting_branch(inputs.config, hold);
  });
}

// Begins one replay for those of the run's lost steps that pass the test, unless `most` are under way.
template <class Test>
void restore_some(const Amend& amend, const RetentionInputs& inputs, const RunLoss& loss, int most, Test is_due) {
  if (!may_begin_restoring(inputs.config, most) || is_recovering(inputs, *loss.run)) return;
  std::set<Step> due;
  for (const auto& entry : loss.steps) {
    if (!find_restoring_replay(inputs.config, loss.run->id(), entry.first) && is_due(entry.first))
      due.insert(entry.first);
  }
  if (const auto route = route_to_lost_steps(inputs, *loss.run, due, Sources::lasting)) {
    begin_restoring(amend(), inputs, *route, loss.run->id());
  }
}

// A replay stores its steps only when it has reached the last, and it may have begun before anything waited for this
// one. The step then gets a replay of its own, if that is done sooner.
void restore_apart(const Amend& amend, const RetentionInputs& inputs, const pb::Run& holder, Step step) {
  const pb::Run* replay = find_restoring_replay(inputs.config, holder.id(), step);
  if (!replay || replay->replay().stage() != pb::Replay::COMPUTING || replay->replay().lost_steps_size() == 1) return;
  if (!may_begin_restoring(inputs.config, kMaxRestoringReplays) || is_recovering(inputs, holder)) return;
  const std::optional<ReplayRoute> route = route_to_lost_steps(inputs, holder, {step}, Sources::lasting);
  const uint64_t left = steps_left(*replay, inputs.histories);
  if (!route || route->length() >= left) return;
  const double saved_share = 1 - static_cast<double>(route->length()) / static_cast<double>(left);
  if (saved_share * seconds_left(*replay, inputs.histories) < seconds(kTimeToBeginAReplay)) return;
  forget_lost_step(amend(), replay->id(), step);
  begin_restoring(amend(), inputs, *route, holder.id());
}

// Why the step will not come back unless a disk does, or nothing.
std::string why_hopeless(const pb::ClusterConfig& config, const RunLoss& loss, Step step) {
  const pb::Run* replay = find_restoring_replay(config, loss.run->id(), step);
  if (!replay) return loss.can_be_recomputed ? "" : "no step is left from which to recompute it";
  return replay->replay().stage() == pb::Replay::FAILED ? "its replay failed: " + replay->failure() : "";
}

// Returns the branches. The runs that they were to replace stay as they are.
std::vector<RunId> fail_branches(const Amend& amend, const RetentionInputs& inputs, const RunLoss& loss, Step step) {
  std::vector<RunId> failed;
  const std::string why = why_hopeless(inputs.config, loss, step);
  for (const Hold& hold : inputs.config.retention().holds()) {
    const pb::Run* branch = waiting_branch(inputs.config, hold);
    if (why.empty() || !branch || hold.run() != loss.run->id() || hold.first() != step.value) continue;
    failed.push_back(branch->id());
  }
  for (const RunId id : failed) {
    pb::Run& branch = *find_run(amend(), id);
    branch.set_state(pb::Run::FAILED);
    branch.set_failure(fmt::format("run {} cannot start: step {} of run {} is lost, and {}", branch.name(), step.value,
                                   branch.parent_name(), why));
    erase_holds(*amend().mutable_retention(), [&](const Hold& hold) { return hold.branch() == id; });
  }
  return failed;
}

// It says "lost" only if every member has said so. `loss` has only the missing steps.
std::string describe(const RetentionInputs& inputs, const RunLoss& loss, const std::vector<std::string>& silent) {
  const pb::ClusterConfig& config = inputs.config;
  const pb::Run* named = loss.run->has_replay() ? find_run(config, loss.run->replay().run()) : loss.run;
  const auto& [first, kind] = *loss.steps.begin();
  std::vector<uint64_t> others;
  for (auto step = std::next(loss.steps.begin()); step != loss.steps.end(); ++step) others.push_back(step->first.value);

  std::string text = fmt::format("{} {} of run {} {}", kind, first.value, (named ? named : loss.run)->name(),
                                 silent.empty() ? "is lost" : "cannot be read");
  if (!others.empty()) text += fmt::format(", like step{} {}", others.size() > 1 ? "s" : "", list_some(others));
  text += silent.empty() ? ": no server has some of its slices."
                         : fmt::format(": absent servers may have its missing slices ({}).", list_some(silent));
  if (const std::string why = why_hopeless(config, loss, first); !why.empty()) {
    return fmt::format("{} Only the return of a disk can help, as {}.", text, why);
  }
  if (inputs.disks.full) return text + " It will be recomputed when the disks have room.";
  return text + (silent.empty() ? " It is being recomputed." : " Unless they return, it will be recomputed.");
}

}  // namespace

std::set<RunStep> unreadable_lasting_steps(const RetentionInputs& inputs) {
  std::set<RunStep> steps;
  for (const RunLoss& loss : find_losses(inputs)) {
    for (const auto& entry : loss.steps) steps.insert({loss.run->id(), entry.first});
  }
  return steps;
}

LossReport review_lost_steps(const Amend& amend, const RetentionInputs& inputs, const LossSurvey& survey) {
  const pb::ClusterConfig& config = inputs.config;
  const std::vector<RunLoss> losses = find_losses(inputs);
  LossReport report;
  if (losses.empty()) return report;
  const auto is_certain = [&](const RunLoss& loss, Step step) {
    return survey.silent.empty() && survey.missing.contains({loss.run->id(), step});
  };

  // Servers that are absent or left out probably still have their copies, and a replay interrupts the live run.
  const pb::Losses& before = config.retention().losses();
  const uint64_t since_ms = before.has_since_ms() ? before.since_ms() : inputs.clock_ms;
  const std::chrono::milliseconds waited(inputs.clock_ms - std::min(inputs.clock_ms, since_ms));
  const bool has_waited = waited >= kWaitsBeforeRestoring * inputs.timing.wait_for_holders;
  const auto is_due = [&](const RunLoss& loss, Step step) { return has_waited || is_certain(loss, step); };
  if (!inputs.disks.full) {
    for (const RunLoss& loss : losses) {
      for (const auto& entry : loss.steps) {
        if (is_awaited(inputs, *loss.run, entry.first)) restore_apart(amend, inputs, *loss.run, entry.first);
      }
      restore_some(amend, inputs, loss, kMaxRestoringReplays,
                   [&](Step step) { return is_awaited(inputs, *loss.run, step); });
    }
    for (const RunLoss& loss : losses) {
      const auto is_read = [&](Step step) {
        return is_wanted_by_a_client(config, *loss.run, step) && is_due(loss, step);
      };
      restore_some(amend, inputs, loss, kMaxRestoringReplaysForClients, is_read);
    }
    for (const RunLoss& loss : losses) {
      // One at a time for each run, so that the next can start from what this one restores.
      const auto is_its = [&](const pb::Run& other) { return other.replay().restores() == loss.run->id(); };
      if (std::ranges::any_of(config.runs(), is_its)) continue;
      restore_some(amend, inputs, loss, kMaxUnawaitedRestoringReplays, [&](Step step) { return is_due(loss, step); });
    }
  }

  report.losses.set_are_certain(true);
  for (RunLoss loss : losses) {
    const RunId id = loss.run->id();
    if (loss.can_be_recomputed) report.losses.set_since_ms(since_ms);
    std::erase_if(loss.steps, [](const auto& entry) { return entry.second == nullptr; });
    const Step newest = newest_or_first(*loss.run, history_of(inputs.histories, id));
    if (loss.steps.contains(newest) && !why_hopeless(config, loss, newest).empty()) report.losses.add_blocked_runs(id);
    for (const auto& entry : loss.steps) {
      if (is_certain(loss, entry.first)) {
        std::ranges::copy(fail_branches(amend, inputs, loss, entry.first), std::back_inserter(report.failed_branches));
      } else {
        report.losses.set_are_certain(false);
      }
    }
    // Clients can read a step from servers that are left out.
    std::erase_if(loss.steps, [&](const auto& entry) { return !survey.missing.contains({id, entry.first}); });
    report.unreadable_steps += loss.steps.size();
    if (!loss.steps.empty()) report.alerts[id] = describe(inputs, loss, survey.silent);
  }
  return report;
}

}  // namespace driftwell
