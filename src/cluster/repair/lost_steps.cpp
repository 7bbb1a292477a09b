#include "cluster/repair/lost_steps.h"

#include <algorithm>
#include <deque>

#include "cluster/catalog/replay_queue.h"
#include "cluster/catalog/replays.h"
#include "cluster/consensus/log_text.h"
#include "cluster/retention/storage_params.h"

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

// One run's holds, of which there may be thousands, by the steps that they cover.
class HoldsByStep {
 public:
  HoldsByStep(const pb::Retention& retention, const pb::Run& run) : all_(wanted(retention, run)) {
    for (const Hold& hold : all_) {
      if (hold.has_last() && hold.last() == hold.first()) {
        on_one_step_.emplace(Step{hold.first()}, &hold);
      } else {
        on_ranges_.push_back(&hold);
      }
    }
  }

  Wanted::Holds on(Step step) const {
    Wanted::Holds holds;
    const auto add = [&](const Hold& hold) {
      if (range_of(hold).contains(step)) holds.emplace_back(hold);
    };
    for (const Hold* hold : on_ranges_) add(*hold);
    for (auto [at, end] = on_one_step_.equal_range(step); at != end; ++at) add(*at->second);
    return holds;
  }

 private:
  const Wanted all_;
  std::multimap<Step, const Hold*> on_one_step_;
  std::vector<const Hold*> on_ranges_;
};

// The steps without which the run or a branch cannot go on.
std::set<Step> awaited_steps(const RetentionInputs& inputs, const pb::Run& run) {
  std::set<Step> steps{newest_or_first(run, history_of(inputs.histories, run.id()))};
  for (const Hold& hold : inputs.config.retention().holds()) {
    if (hold.reason() == Hold::BRANCH && hold.run() == run.id()) steps.insert({hold.first()});
  }
  std::erase_if(steps, [&](Step step) { return !is_awaited(inputs.config, inputs.histories, run, step); });
  return steps;
}

// Whether the step is held for a client that wants it now. Nothing may have been promised, as when the copies of a pin
// were lost before it could be confirmed. But such a hold can last or be renewed, so the step must come back.
bool is_wanted_by_a_client(const pb::ClusterConfig& config, const pb::Run& run, Step step, const Wanted::Holds& on_it) {
  if (is_deleted(run) && !is_in_use(config, run, step)) return false;
  return std::ranges::any_of(on_it, [&](const Hold& hold) {
    return hold.reason() == Hold::PIN && (is_clients_pin(hold) || !hold.charged_to().empty());
  });
}

// What an alert calls the step, or null if nobody was promised that it would last.
const char* kind_of(const RetentionInputs& inputs, const pb::Run& run, Step step, const Wanted::Holds& on_it) {
  const pb::ClusterConfig& config = inputs.config;
  const History& history = history_of(inputs.histories, run.id());
  const bool is_in_use_here = !is_deleted(run) || is_in_use(config, run, step);
  for (const auto& kind : kKindsOfStep) {
    const auto keeps_it = [&](const Hold& hold) {
      if (hold.reason() != kind.first) return false;
      if (hold.reason() == Hold::RECENT && step != newest_or_first(run, history)) return false;
      return (is_in_use_here || hold.reason() == Hold::BRANCH) && is_promised(config, history, run, hold);
    };
    if (std::ranges::any_of(on_it, keeps_it)) return kind.second;
  }
  return nullptr;
}

std::vector<RunLoss> find_losses(const RetentionInputs& inputs) {
  std::vector<RunLoss> losses;
  for (const pb::Run& run : inputs.config.runs()) {
    RunLoss loss{&run};
    const std::set<RunStep>& unreadable = *inputs.unreadable;
    auto at = unreadable.lower_bound({run.id(), {}});
    if (at == unreadable.end() || at->first != run.id()) continue;
    const HoldsByStep holds(inputs.config.retention(), run);
    for (; at != unreadable.end() && at->first == run.id(); ++at) {
      const Wanted::Holds on_it = holds.on(at->second);
      const char* kind = kind_of(inputs, run, at->second, on_it);
      if (kind || is_wanted_by_a_client(inputs.config, run, at->second, on_it)) loss.steps[at->second] = kind;
    }
    if (loss.steps.empty()) continue;
    loss.can_be_recomputed = can_be_recomputed(inputs, run);
    losses.push_back(std::move(loss));
  }
  return losses;
}

// A run that is not suspended recomputes its newest step by itself (recovery_point.h), and stores other lost steps on
// the way.
bool is_recovering(const RetentionInputs& inputs, const pb::Run& run) {
  if (run.has_suspended_at() || run.state() == pb::Run::FAILED) return false;
  const Step newest = newest_or_first(run, history_of(inputs.histories, run.id()));
  if (const std::optional<Step> whole = inputs.of(run).recovery_step) return *whole < newest;
  return !run.model().empty() && is_unreadable(inputs, run.id(), newest);
}

bool may_give_up_steps(const pb::Run& replay) {
  return replay.replay().stage() == pb::Replay::COMPUTING && !is_from_other_side(replay);
}

// Shares the lost steps out among restoring replays, so that no stretch of a run is computed twice. Each step belongs
// to the replay that will reach it first, and a new replay begins only where none is ahead of it.
class Restorer {
 public:
  Restorer(const Amend& amend, const RetentionInputs& inputs, std::set<RunStep> in_demand)
      : amend_(amend), inputs_(inputs), config_(inputs.config), in_demand_(std::move(in_demand)) {}

  // `due`: the steps of the run that are to be restored now.
  void add(const pb::Run& holder, const std::set<Step>& due) {
    if (due.empty() || is_recovering(inputs_, holder)) return;
    const Work& work = work_.emplace_back(Work{holder, due, {inputs_, holder, Sources::lasting}});
    for (const pb::Run& run : config_.runs()) {
      if (run.replay().restores() == holder.id()) take_along(work, run);
    }
    const std::set<Step> awaited = awaited_steps(inputs_, holder);
    for (const Step step : due) {
      const bool is_for_a_run = awaited.contains(step);
      if (is_for_a_run) in_demand_.emplace(holder.id(), step);
      const int places = is_for_a_run                               ? kMaxRestoringReplays
                         : in_demand_.contains({holder.id(), step}) ? kMaxRestoringReplaysForClients
                                                                    : kMaxUnawaitedRestoringReplays;
      if (auto route = work.routes.to(step)) candidates_.push_back({places, std::move(*route), &work});
    }
  }

  // The most urgent steps come first, and among those the nearest.
  void begin_replays() {
    std::ranges::stable_sort(candidates_, {},
                             [](const Candidate& c) { return std::pair(-c.places, c.route.length()); });
    std::set<const pb::Run*> without_a_place;
    for (const auto& [places, route, work] : candidates_) {
      if (without_a_place.contains(route.run)) continue;
      // Each replay stores a step or two of its own.
      if (!may_begin_restoring(inputs_, *route.run, inputs_.disks.tight ? places / 2 : places)) {
        without_a_place.insert(route.run);
        continue;
      }
      const RunId holder = work->holder.id();
      const Step step = route.steps.front();
      const pb::Run* other = find_restoring_replay(config_, holder, step);
      if (other && !(in_demand_.contains({holder, step}) && is_much_sooner(route, *other))) continue;
      if (is_behind_another(route, holder)) continue;
      if (other) forget_lost_step(amend_(), other->id(), step);
      begin_restoring(amend_(), inputs_, route, holder);
      take_along(*work, *find_restoring_replay(config_, holder, step));
    }
  }

 private:
  struct Work {
    const pb::Run& holder;
    std::set<Step> due;
    LostStepRoutes routes;
  };
  struct Candidate {
    int places;  // It begins only while fewer replays are under way.
    ReplayRoute route;
    const Work* work;
  };

  bool is_much_sooner(const ReplayRoute& route, const pb::Run& other) const {
    const uint64_t steps = steps_to_reach(other, inputs_.histories, route.steps.front());
    return may_give_up_steps(other) && route.length() < steps &&
           seconds_for_steps(other, inputs_.histories, steps - route.length()) >= seconds(kTimeToBeginAReplay);
  }

  // Whether a replay will restore a step on the route no later than the route would pass it.
  bool is_behind_another(const ReplayRoute& route, RunId holder) const {
    const Step to = route.steps.front();
    return std::ranges::any_of(config_.runs(), [&](const pb::Run& other) {
      const pb::Replay& replay = other.replay();
      if (replay.restores() != holder || holder != route.run->id() || replay.stage() == pb::Replay::FAILED)
        return false;
      return std::ranges::any_of(replay.lost_steps(), [&](uint64_t number) {
        const Step step{number};
        return std::min(route.from, to) < step && step < std::max(route.from, to) &&
               steps_to_reach(other, inputs_.histories, step) <= steps_between(route.from, step);
      });
    });
  }

  // Gives the replay the lost steps that lie ahead of it, as far as that is the shortest way to them.
  void take_along(const Work& work, const pb::Run& run) const {
    const Histories& histories = inputs_.histories;
    const pb::Replay& replay = run.replay();
    const RunId holder = work.holder.id();
    if (replay.run() != holder || replay.stage() != pb::Replay::COMPUTING || replay.lost_steps().empty()) return;
    const Step from{replay.from_step()};
    std::vector<Step> ahead(work.due.upper_bound(from), work.due.end());
    if (run.physics().dt() != work.holder.physics().dt() || Step{*replay.lost_steps().rbegin()} < from) {
      ahead.assign(std::make_reverse_iterator(work.due.lower_bound(from)), work.due.rend());
    }
    const auto is_in_demand = [&](Step step) { return in_demand_.contains({holder, step}); };
    const auto end_of_demand = std::find_if(ahead.rbegin(), ahead.rend(), is_in_demand).base();

    for (auto next = ahead.begin(); next != ahead.end(); ++next) {
      if (std::cmp_greater_equal(replay.lost_steps_size(), work.routes.most_steps())) return;
      const uint64_t steps = steps_to_reach(run, histories, *next);
      const pb::Run* other = steps == 0 ? &run : find_restoring_replay(config_, holder, *next);
      if (other == &run) continue;
      const bool is_free = !other || (may_give_up_steps(*other) && steps < steps_to_reach(*other, histories, *next));
      if (step_in_replay(run, *next).value > run.last_step()) {
        const bool is_near = next < end_of_demand || work.routes.is_within_a_stretch(steps);
        if (is_from_other_side(run)) return;  // A spoiled step lies beyond its last.
        if (!is_free || !is_near || !work.routes.is_worth_going_on({*replay.lost_steps().rbegin()}, *next)) return;
      }
      if (!is_free) continue;
      if (other) forget_lost_step(amend_(), other->id(), *next);
      add_lost_step(amend_(), run.id(), *next);
    }
  }

  const Amend& amend_;
  const RetentionInputs& inputs_;
  const pb::ClusterConfig& config_;
  std::set<RunStep> in_demand_;
  std::deque<Work> work_;
  std::vector<Candidate> candidates_;
};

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

// Names the first step, says `what` of it, and lists the others.
std::string name_steps(const pb::ClusterConfig& config, const RunLoss& loss, const char* what) {
  const pb::Run* named = loss.run->has_replay() ? find_run(config, loss.run->replay().run()) : loss.run;
  const auto& [first, kind] = *loss.steps.begin();
  std::vector<uint64_t> others;
  for (auto step = std::next(loss.steps.begin()); step != loss.steps.end(); ++step) others.push_back(step->first.value);

  std::string text = fmt::format("{} {} of run {} {}", kind, first.value, (named ? named : loss.run)->name(), what);
  if (!others.empty()) text += fmt::format(", like step{} {}", others.size() > 1 ? "s" : "", list_some(others));
  return text;
}

std::string prospect_of(const RetentionInputs& inputs, const RunLoss& loss, const char* if_all_goes_well) {
  if (const std::string why = why_hopeless(inputs.config, loss, loss.steps.begin()->first); !why.empty()) {
    return fmt::format("Only the return of a disk can help, as {}.", why);
  }
  return inputs.disks.full ? "It will be recomputed when the disks have room." : if_all_goes_well;
}

// It says "lost" only if every member has said so.
std::string describe_lost(const RetentionInputs& inputs, const RunLoss& loss, const std::vector<std::string>& silent) {
  if (silent.empty()) {
    return fmt::format("{}: no server has some of its slices. {}", name_steps(inputs.config, loss, "is lost"),
                       prospect_of(inputs, loss, "It is being recomputed."));
  }
  return fmt::format("{}: absent servers may have its missing slices ({}). {}",
                     name_steps(inputs.config, loss, "cannot be read"), list_some(silent),
                     prospect_of(inputs, loss, "Unless they return, it will be recomputed."));
}

// `missing` has only the missing steps. Those that the pool had let go are told apart from those that it has lost.
std::string describe(const RetentionInputs& inputs, const RunLoss& missing, const std::vector<std::string>& silent) {
  RunLoss lost{missing.run, {}, missing.can_be_recomputed};
  RunLoss let_go = lost;
  for (const auto& entry : missing.steps) {
    (is_kept_again(inputs.config.retention(), missing.run->id(), entry.first) ? let_go : lost).steps.insert(entry);
  }
  std::string text = lost.steps.empty() ? "" : describe_lost(inputs, lost, silent);
  if (let_go.steps.empty()) return text;
  return fmt::format("{}{}{}: it had been let go, and is now to be kept again. {}", text, text.empty() ? "" : " ",
                     name_steps(inputs.config, let_go, "is not back yet"),
                     prospect_of(inputs, let_go, "It will be recomputed."));
}

}  // namespace

std::set<RunStep> unreadable_lasting_steps(const RetentionInputs& inputs) {
  std::set<RunStep> steps;
  for (const RunLoss& loss : find_losses(inputs)) {
    for (const auto& entry : loss.steps) steps.insert({loss.run->id(), entry.first});
  }
  return steps;
}

// A client that has asked for the step itself is following the replay's progress.
bool is_left_to_its_run(const RetentionInputs& inputs, const pb::Run& replay, Step step) {
  const pb::Run* run = find_run(inputs.config, replay.replay().restores());
  if (!run || run->has_replay() || !may_give_up_steps(replay) || !is_recovering(inputs, *run)) return false;
  const auto is_asked_for = [&](const Hold& hold) {
    return hold.run() == run->id() && hold.first() == step.value && awaits_confirmation(hold);
  };
  const std::optional<Step> whole = inputs.of(*run).recovery_step;
  return whole && *whole < step && can_work(inputs.config, inputs.histories, *run) &&
         std::ranges::none_of(inputs.config.retention().holds(), is_asked_for);
}

void note_steps_that_are_back(const Amend& amend, const pb::ClusterConfig& config,
                              const std::map<RunStep, size_t>& copies) {
  for (int i = config.retention().kept_again_size() - 1; i >= 0; --i) {
    const RunId run = config.retention().kept_again(i).run();
    const auto is_settled = [&](uint64_t step) {
      return copies.contains({run, {step}}) || !is_held(config, run, {step});
    };
    if (std::ranges::none_of(config.retention().kept_again(i).steps(), is_settled)) continue;
    auto& all = *amend().mutable_retention()->mutable_kept_again();
    auto& steps = *all[i].mutable_steps();
    steps.erase(std::remove_if(steps.begin(), steps.end(), is_settled), steps.end());
    if (steps.empty()) all.erase(all.begin() + i);
  }
}

LossReport review_lost_steps(const Amend& amend, const RetentionInputs& inputs, const LossSurvey& survey) {
  const pb::ClusterConfig& config = inputs.config;
  const std::vector<RunLoss> losses = find_losses(inputs);
  LossReport report;
  if (losses.empty()) return report;
  const auto is_certain = [&](const RunLoss& loss, Step step) {
    return survey.silent.empty() && survey.missing.contains({loss.run->id(), step});
  };

  // Servers that are absent or left out probably still have their copies, and a replay slows the live run.
  const pb::Losses& before = config.retention().losses();
  const uint64_t since_ms = before.has_since_ms() ? before.since_ms() : inputs.clock_ms;
  const std::chrono::milliseconds waited(inputs.clock_ms - std::min(inputs.clock_ms, since_ms));
  const bool has_waited = waited >= kWaitsBeforeRestoring * inputs.timing.wait_for_holders;
  if (!inputs.disks.full) {
    Restorer restorer(amend, inputs, steps_in_demand(config, inputs.histories, *inputs.unreadable));
    for (const RunLoss& loss : losses) {
      const std::set<Step> awaited = awaited_steps(inputs, *loss.run);
      std::set<Step> due;
      for (const auto& entry : loss.steps) {
        const Step step = entry.first;
        const bool was_let_go =
            survey.missing.contains({loss.run->id(), step}) && is_kept_again(config.retention(), loss.run->id(), step);
        if (has_waited || was_let_go || is_certain(loss, step) || awaited.contains(step)) due.insert(step);
      }
      restorer.add(*loss.run, due);
    }
    restorer.begin_replays();
  }

  report.losses.set_are_certain(true);
  for (RunLoss loss : losses) {
    const RunId id = loss.run->id();
    if (loss.can_be_recomputed) report.losses.set_since_ms(since_ms);
    std::erase_if(loss.steps, [](const auto& entry) { return entry.second == nullptr; });
    const Step newest = newest_or_first(*loss.run, history_of(inputs.histories, id));
    if (loss.steps.contains(newest) && !why_hopeless(config, loss, newest).empty()) report.losses.add_blocked_runs(id);
    const std::set<Step> awaited = awaited_steps(inputs, *loss.run);
    for (const auto& entry : loss.steps) {
      if (!is_certain(loss, entry.first)) {
        report.losses.set_are_certain(false);
      } else if (awaited.contains(entry.first)) {
        std::ranges::copy(fail_branches(amend, inputs, loss, entry.first), std::back_inserter(report.failed_branches));
      }
    }
    // Clients can read a step from servers that are left out.
    std::erase_if(loss.steps, [&](const auto& entry) { return !survey.missing.contains({id, entry.first}); });
    report.unreadable_steps += loss.steps.size();
    if (loss.steps.empty()) continue;
    report.alerts[id] = describe(inputs, loss, survey.silent);
    const auto was_let_go = [&](const auto& entry) { return is_kept_again(config.retention(), id, entry.first); };
    if (std::ranges::all_of(loss.steps, was_let_go)) report.runs_without_a_loss.insert(id);
  }
  return report;
}

RetentionInputs after_waiting(const RetentionInputs& inputs) {
  const pb::ClusterConfig& config = inputs.config;
  RetentionInputs later = inputs;
  later.unreadable = nullptr;
  if (!inputs.unreadable || !config.retention().losses().are_certain()) return later;
  std::set<RunStep> beyond_help = *inputs.unreadable;
  std::map<RunId, LostStepRoutes> routes;
  for (const auto& [id, step] : unreadable_lasting_steps(inputs)) {
    const LostStepRoutes& of_run =
        routes.try_emplace(id, inputs, *find_run(config, id), Sources::lasting).first->second;
    const bool has_a_replay = find_restoring_replay(config, id, step) != nullptr;
    if (has_a_replay ? is_being_restored(config, id, step) : of_run.to(step).has_value()) beyond_help.erase({id, step});
  }
  later.unreadable = std::make_shared<const std::set<RunStep>>(std::move(beyond_help));
  return later;
}

}  // namespace driftwell
