#include "cluster/catalog/run_list.h"

#include <algorithm>

#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_order.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/catalog/standing.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/retention/disk_budget.h"
#include "cluster/retention/hold_restoration.h"
#include "cluster/retention/storage_params.h"
#include "dynamics/model.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// Every server keeps the history of each run in memory, which takes a few megabytes at most. The second limit also
// counts the deleted runs that stay as the ancestors of a branch.
constexpr size_t kMaxRuns = 100;
constexpr int kMaxRunsWithAncestors = 500;

std::vector<const pb::Run*> visible_runs(const pb::ClusterConfig& config) {
  std::vector<const pb::Run*> runs;
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden()) runs.push_back(&run);
  }
  return runs;
}

template <class Test>
bool any_hold(const pb::ClusterConfig& config, Test test) {
  return std::ranges::any_of(config.retention().holds(), test);
}

// How an operator can name the run in a command. While it replaces a run of the same name, the name means that one.
std::string name_or_id(const pb::ClusterConfig& config, const pb::Run& run) {
  return find_run(config, run.name()) == &run ? run.name() : run_id_text(run.id());
}

// The number of the run's steps from `from` to before `end` that are held for this reason.
size_t count_held(const pb::ClusterConfig& config, RunId run, Hold::Reason reason, Step from, Step end) {
  const std::set<Step> steps = steps_held_for(config, run, {reason}, end);
  return std::distance(steps.lower_bound(from), steps.end());
}

// Says what goes with a run and what stays, in words that follow "deleted". It is hidden in `config` already.
std::string describe_deletion(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  std::map<RunId, Step> shared = shared_ends(config);
  size_t kept = 0;
  size_t pinned = 0;
  for (const pb::Run* source : lineage_of(config, run)) {
    if (!source->hidden()) continue;
    const Step end = history_of(histories, source->id()).end();
    kept += count_held(config, source->id(), Hold::KEPT, shared[source->id()], end);
    pinned += count_held(config, source->id(), Hold::PIN, shared[source->id()], end);
  }
  const History& history = history_of(histories, run.id());
  std::string text =
      fmt::format("with {}, {} kept steps and {} pinned ones.",
                  history.empty() ? "no committed step" : fmt::format("its newest step ({})", history.newest().step()),
                  kept, pinned);
  for (const pb::Run* branch : visible_runs(config)) {
    const std::vector<const pb::Run*> lineage = lineage_of(config, *branch);
    const auto found = std::ranges::find(lineage, &run);
    if (found == lineage.end()) continue;
    const pb::Run* parting = *std::ranges::min_element(found + 1, lineage.end(), {}, &pb::Run::first_step);
    text += fmt::format(" Its kept steps up to {} stay, as part of run {}.", parting->first_step(), branch->name());
  }
  return text;
}

// Why the run is senseless, or nothing.
std::string flaw_of(const pb::Run& run) {
  try {
    require_physics_version(from_wire(run.physics()).version);
    if (!run.model().empty()) Model::parse(run.model());
  } catch (const Error& error) {
    return error.what();
  }
  // Its replays repeat these, and servers refuse a replay that is large.
  constexpr size_t kMaxModelBytes = 8 << 10;
  if (run.model().size() + run.physics().ByteSizeLong() > kMaxModelBytes) return "the model's text is too long";
  if (std::string why = flaw_of_name(run.name()); !why.empty()) return why;
  const bool has_source = run.model().empty() ? run.has_initial() || run.parent() != 0 : !run.has_initial();
  if (run.id() == 0 || !has_source) return "a run needs an ID, and a model, uploaded slices or a parent";
  if (!run.model().empty() && (run.parent() != 0 || run.first_step() != 0)) return "a model starts at step 0";
  if (run.has_last_step() && run.last_step() < run.first_step()) {
    return fmt::format("the last step, {}, lies before the first, {}", run.last_step(), run.first_step());
  }
  return "";
}

// Checks where the run's first step comes from, and for a copy of the parent's fills in its tally.
std::string find_first_step(const pb::ClusterConfig& config, const Histories& histories, pb::Run& run) {
  const pb::Run* parent = find_run(config, run.parent());
  if (run.parent() != 0 && (!parent || parent->hidden())) return "the run to branch from has been deleted";
  if (run.has_initial()) {
    const auto is_its_upload = [&](const Hold& hold) {
      return hold.reason() == Hold::UPLOAD && hold.run() == run.id();
    };
    return any_hold(config, is_its_upload) ? "" : "the pool no longer has this run's uploaded particles; submit again";
  }
  if (!parent) return "";
  const Step step{run.first_step()};
  const pb::Run& source = run_with_step(config, *parent, step);
  const History& history = history_of(histories, source.id());
  if (step >= history.end() && step.value >= source.first_step()) {
    return fmt::format("step {} is not committed yet", step.value);
  }
  const RunId storing = run_storing(config, source, step).id();
  const pb::Commit* commit = history_of(histories, storing).find(step);
  if (!commit || !is_held(config, storing, step)) {
    return fmt::format("step {} is no longer kept; `driftwell query replay --step {}` brings it back", step.value,
                       step.value);
  }
  const Grid ours = from_wire(run.physics()).grid;
  if (!(ours == from_wire(source.physics()).grid))
    return "a branch that is copied in place must keep its parent's grid";
  *run.mutable_initial() = commit->tally();
  return "";
}

uint64_t particles_of(const pb::Run& run) {
  return run.model().empty() ? run.initial().count() : Model::parse(run.model())->count();
}

bool has_false_commits(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  std::vector<Step> committed;
  for (const pb::Commit* commit : history_of(histories, run.id()).since({})) committed.push_back({commit->step()});
  return !committed.empty() && (has_impossible_gap(committed) || is_refuted(config, run, committed.back()));
}

void hide(pb::ClusterConfig& config, pb::Run& run) {
  run.set_hidden(true);
  run.clear_replaces();
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) { return hold.branch() == run.id(); });
  auto& alerts = *config.mutable_alerts();
  const auto is_about_it = [&](const pb::Alert& alert) { return alert.run() == run.id(); };
  alerts.erase(std::remove_if(alerts.begin(), alerts.end(), is_about_it), alerts.end());
}

// A step that was under way when the operator asked for none does not count, as the other servers cannot tell it from a
// lie.
bool has_replaced(const pb::ClusterConfig& config, const pb::Run& run, const Histories& histories) {
  if (run.replaces() == 0 || !has_advanced(run, history_of(histories, run.id()))) return false;
  if (run.has_last_step() && run.last_step() <= run.first_step()) return false;
  return !is_replacement_withdrawn(config, run);
}

// What is left to remove of the deleted runs that are no longer active.
class Leftovers {
 public:
  explicit Leftovers(const pb::ClusterConfig& config) {
    const std::map<RunId, Step> shared = needed_ends(config);
    for (const pb::Run& run : config.runs()) {
      if (!is_deleted(run) || !run.has_suspended_at()) continue;
      const auto end = shared.find(run.id());
      ends_[run.id()] = end == shared.end() ? Step{} : end->second;
      if (end == shared.end()) unneeded_.insert(run.id());
      // A branch that shares no step with the run may still list its snapshot of the step at which they part.
      const Step first{run.first_step()};
      if (ends_[run.id()] == first && writes_first_step(run) && is_writer_for_a_living_run(config, run, first)) {
        ends_[run.id()] = first + 1;
      }
    }
    for (const Hold& hold : config.retention().holds()) {
      if (hold.reason() == Hold::BRANCH) unneeded_.erase(hold.run());
    }
  }

  // The step before which the hold must end, if it reaches further now. A step that is being copied stays held.
  std::optional<Step> limit_of(const Hold& hold) const {
    const auto end = ends_.find(hold.run());
    if (end == ends_.end() || hold.reason() == Hold::BRANCH || range_of(hold).last < end->second) return std::nullopt;
    return end->second;
  }
  bool is_unneeded(const pb::Run& run) const { return unneeded_.contains(run.id()); }

 private:
  std::map<RunId, Step> ends_;
  std::set<RunId> unneeded_;
};

std::string describe_replacement(pb::ClusterConfig config, const Histories& histories, RunId replacement) {
  const pb::Run& run = *find_run(config, replacement);
  pb::Run& old = *find_run(config, run.replaces());
  std::string text = fmt::format(" Run {} is stopped.", old.name());
  if (run.has_last_step() && run.last_step() == run.first_step()) {
    text +=
        fmt::format(" It stays for now, since the new run asks for no step beyond its first ({}).", run.first_step());
  }
  hide(config, old);
  return text + fmt::format(" When the new run has computed and committed step {}, it will be deleted {}",
                            run.first_step() + 1, describe_deletion(config, histories, old));
}

bool can_work(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const History& history = history_of(histories, run.id());
  return wants_steps(run, history) && !is_being_branched(config, run.id()) &&
         !is_being_restored(config, run.id(), newest_or_first(run, history));
}

// The run that would have the pool if there were no replays, or 0. `current` is the one that had it last.
RunId choose_ordinary_run(const pb::ClusterConfig& config, const Histories& histories, RunId current, bool blocked) {
  std::vector<RunId> queue;
  for (const pb::Run* run : runs_in_order(config)) {
    if (!run->has_replay() && can_work(config, histories, *run)) queue.push_back(run->id());
  }
  auto next = std::ranges::find(queue, current);
  // After a blocked run the search starts behind it, so that two blocked runs cannot keep a third waiting.
  if (next != queue.end() && blocked) ++next;
  return next != queue.end() ? *next : queue.empty() ? 0 : queue.front();
}

// Whether the replay has yet to reach a step without which a run or a branch cannot go on.
bool holds_up_a_run(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& replay) {
  const pb::Run* holder = is_restoring(replay) ? find_run(config, replay.replay().restores()) : nullptr;
  return holder && std::ranges::any_of(replay.replay().lost_steps(), [&](uint64_t step) {
           return !has_reached(replay, histories, {step}) && is_awaited(config, histories, *holder, {step});
         });
}

bool can_restore(const pb::ClusterConfig& config, const Histories& histories) {
  return std::ranges::any_of(config.runs(),
                             [&](const pb::Run& run) { return is_restoring(run) && can_work(config, histories, run); });
}

std::set<std::pair<RunId, Step>> steps_being_restored(const pb::ClusterConfig& config) {
  std::set<std::pair<RunId, Step>> steps;
  for (const pb::Run& run : config.runs()) {
    if (run.replay().stage() == pb::Replay::FAILED) continue;
    for (const uint64_t step : run.replay().lost_steps()) steps.emplace(run.replay().restores(), Step{step});
  }
  return steps;
}

// A replay does not compute a stretch that is being restored anyway. It starts again from the restored step.
bool waits_for_a_better_start(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                              const std::set<std::pair<RunId, Step>>& being_restored) {
  const std::optional<Step> start = better_start(run, histories, being_restored);
  const pb::Run* restoring = start ? find_restoring_replay(config, run.replay().run(), *start) : nullptr;
  return restoring &&
         steps_to_reach(*restoring, histories, *start) <= steps_between({run.replay().from_step()}, *start);
}

// The one that can finish soonest, or 0. One that holds up a run comes first, and a blocked one last. Those that
// restore lost steps and those of clients have the turns alternately, since either kind could otherwise hold back the
// other for ever. For the same reason, the time that a replay still needs is measured against its age
// ("highest response ratio next"). Steps that are in demand are restored before the others.
RunId choose_replay(const pb::ClusterConfig& config, const Histories& histories, RunId blocked, uint64_t clock_ms) {
  const auto being_restored = steps_being_restored(config);
  const auto in_demand = steps_in_demand(config, histories, being_restored);
  std::optional<std::tuple<bool, bool, bool, bool, double, uint64_t, RunId>> best;
  for (const pb::Run& run : config.runs()) {
    if (!run.has_replay() || !can_work(config, histories, run)) continue;
    if (waits_for_a_better_start(config, histories, run, being_restored)) continue;
    const auto& lost = run.replay().lost_steps();
    const auto wanted = std::ranges::find_if(lost, [&](uint64_t step) {
      return in_demand.contains({run.replay().restores(), {step}}) && !has_reached(run, histories, {step});
    });
    const uint64_t steps =
        wanted != lost.end() ? steps_to_reach(run, histories, {*wanted}) : steps_left(run, histories);
    const bool has_had_its_turn = is_restoring(run) == config.turn().last_replay_restored();
    const uint64_t waited_ms = clock_ms - std::min(clock_ms, run.replay().stage_began_ms());
    const double need = seconds_for_steps(run, histories, steps) / static_cast<double>(waited_ms + 1);
    const std::tuple rank(run.id() == blocked, has_had_its_turn, !holds_up_a_run(config, histories, run),
                          wanted == lost.end(), need, steps, run.id());
    if (!best || rank < *best) best = rank;
  }
  return best ? std::get<6>(*best) : 0;
}

uint64_t age_ms(const pb::Turn& turn, uint64_t clock_ms) { return clock_ms - std::min(clock_ms, turn.began_ms()); }

constexpr uint64_t kLongestReplayTurnMs = std::chrono::milliseconds(kLongestReplayTurn).count();
// A short turn allows for steps that take longer than the median by this share.
constexpr double kStepTimeMargin = 0.15;

// How long a short turn may be, if it begins now. The run's own turn shows what it takes to change back to the run.
// That counts twice, since it varies.
uint64_t short_turn_ms(const pb::ClusterConfig& config, const Histories& histories, uint64_t clock_ms) {
  const History& history = history_of(histories, active_run(config).id());
  const uint64_t steps = history.end().value - std::min(history.end().value, config.turn().history_end());
  const double step_s = seconds_a_step(history);
  const pb::Commit* first = history.find({config.turn().history_end()});
  const double change_s =
      std::max({0.0, first ? first->interval_s() - step_s : 0,
                static_cast<double>(age_ms(config.turn(), clock_ms)) / 1000 - static_cast<double>(steps) * step_s});
  return static_cast<uint64_t>(1000 * std::max(0.0, seconds(kPauseForAShortTurn) - 2 * change_s));
}

// A replay that nobody has asked for must not make a gap that looks like a fault. But while a client's long replay
// makes such gaps anyway, lost steps get long turns too, or they would have only a small share of the time.
bool has_short_turns(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  if (!is_restoring(run)) return run.has_replay() && !is_asked_for(run);
  return std::ranges::none_of(config.runs(), [&](const pb::Run& other) {
    return is_asked_for(other) && other.replay().stage() == pb::Replay::COMPUTING &&
           seconds_left(other, histories) > seconds(kTimeToBeginAReplay);
  });
}

}  // namespace

pb::Reply accept(std::string message) {
  pb::Reply reply;
  reply.set_message(std::move(message));
  return reply;
}

pb::Reply refuse(std::string why) {
  pb::Reply reply = accept(std::move(why));
  reply.set_outcome(pb::Reply::REFUSED);
  return reply;
}

pb::Reply submit_run(pb::ClusterConfig& config, const RetentionInputs& inputs, const pb::Command& command) {
  pb::Run run = command.submit().run();
  if (const pb::Run* known = find_run(config, run.id())) return accept(fmt::format("Run {} is added.", known->name()));
  if (std::string why = flaw_of(run); !why.empty()) return refuse(why);
  const bool is_copied = run.model().empty() && !run.has_initial();
  if (std::string why = find_first_step(config, inputs.histories, run); !why.empty()) return refuse(why);

  const std::vector<const pb::Run*> runs = visible_runs(config);
  pb::Run* old = nullptr;
  if (command.submit().replace() && !runs.empty()) {
    if (command.run() == 0) return refuse("name the run to replace");  // Its signature must not fit any other.
    old = find_run(config, command.run());
    if (!old || old->hidden()) return refuse("the run to replace has been deleted");
  }
  if (runs.size() - (old ? 1 : 0) >= kMaxRuns) {
    return refuse(fmt::format("the pool has {} runs, which is the most", kMaxRuns));
  }
  if (config.runs_size() - std::ranges::count_if(config.runs(), &pb::Run::has_replay) >= kMaxRunsWithAncestors) {
    return refuse(
        fmt::format("the pool has {} runs with the deleted ancestors of its branches, which is the most; export a "
                    "step of the branch with the most ancestors, delete that branch, and submit the file, or delete "
                    "the replaced runs that `driftwell runs` lists",
                    kMaxRunsWithAncestors));
  }
  const auto is_taken = [&](const std::string& name) {
    return std::ranges::any_of(runs, [&](const pb::Run* other) { return other->name() == name && other != old; });
  };
  // Such a run cannot go on, so the branch needs neither a name nor room of its own.
  const bool takes_over = old && run.parent() == old->id() && run.name() == old->name() &&
                          has_false_commits(config, inputs.histories, *old);
  if (!takes_over && is_taken(run.name()))
    return refuse(fmt::format("the pool has a run named {} already", run.name()));
  pb::Retention& retention = *config.mutable_retention();
  if (std::string why = takes_over ? "" : admit_run(retention, inputs, run, particles_of(run)); !why.empty())
    return refuse(why);
  retention.clear_for_refused_run();
  config.set_runs_submitted(config.runs_submitted() + 1);
  for (uint64_t number = config.runs_submitted(); run.name().empty(); ++number) {
    if (const std::string name = fmt::format("run-{}", number); !find_run(config, name)) run.set_name(name);
  }

  run.set_number(config.runs_submitted());
  run.set_suspended_at(0);
  run.set_replaces(old ? old->id() : 0);
  run.clear_hidden();
  run.clear_replaced_by();
  run.clear_replay();
  run.clear_accuracy_marks();
  run.clear_joined_after();
  run.clear_doubt();
  run.clear_findings();
  run.clear_recheck();
  *run.mutable_submission() = command.signed_request();
  run.clear_state_order();
  run.clear_last_step_order();
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id(); });
  if (const pb::Run* parent = find_run(config, run.parent())) {
    run.set_parent_name(parent->name());
    // Whenever a server joined the parent, it may work on all of the branch's own steps.
    for (const auto& joined : parent->joined_after())
      (*run.mutable_joined_after())[joined.first] = std::min(joined.second, run.first_step());
    inherit_doubts(run, *parent);
    const Step step{run.first_step()};
    const pb::Run& source = run_storing(config, run_with_step(config, *parent, step), step);
    if (is_copied) {
      Hold& hold = *retention.add_holds() =
          hold_on_step(Hold::BRANCH, source.id(), step, copies_for_clients(config, source));
      hold.set_branch(run.id());
    }
  }
  add_first_holds(config, run, particles_of(run));

  std::string message = fmt::format("Run {} is added.", run.name());
  RetentionInputs sure = inputs;
  if (inputs.reachable_bytes) sure.disks.usable_bytes = inputs.reachable_bytes(run, particles_of(run));
  const uint64_t fit = kept_steps_that_fit(retention, sure, run, particles_of(run));
  message +=
      fmt::format(" There is room for {} kept {}{}{}.", fit, fit == 1 ? "step" : "steps",
                  old && run.parent() == 0 ? " until the old run is gone" : "",
                  run.keep_every() > 0 ? "; beyond that they are thinned out evenly" : ", and none was asked for");
  if (old) {
    if (old->state() != pb::Run::FAILED) old->set_state(pb::Run::STOPPED);
    *old->mutable_state_order() = command.signed_request();
  }
  const RunId id = (*config.add_runs() = std::move(run)).id();
  return accept(old ? message + describe_replacement(config, inputs.histories, id) : message);
}

pb::Reply delete_run(pb::ClusterConfig& config, const Histories& histories, RunId id,
                     const pb::Command::SignedRequest& order) {
  pb::Run* run = find_run(config, id);
  // This also makes void a submission that was refused, which some member may have kept.
  if (!run && !order.authorization().empty()) config.mutable_deletions()->insert({id, order});
  if (run && is_recoverable(*run)) {
    (*config.mutable_deletions())[id] = order;
    run->clear_replaced_by();
    return accept(fmt::format("The replaced run {} is deleted for good.", run->name()));
  }
  if (!run || run->hidden()) return accept("The run is deleted.");
  (*config.mutable_deletions())[id] = order;
  hide(config, *run);
  return accept(fmt::format("Run {} is deleted, {}", run->name(), describe_deletion(config, histories, *run)));
}

void recover_run(pb::ClusterConfig& config, const RetentionInputs& inputs, pb::Run& run) {
  config.mutable_deletions()->erase(run.id());
  run.clear_hidden();
  run.clear_replaced_by();
  restore_holds_of_lineage(*config.mutable_retention(), inputs, run);
  // The leader reviews this alert only for the active run, which a finished one may never be.
  if (const std::string text = describe_thinning(config.retention(), run); !text.empty()) {
    pb::Alert& alert = *config.add_alerts();
    alert.set_key(thinning_alert(run.id()));
    alert.set_text(text);
    alert.set_run(run.id());
  }
}

// The submission stopped the old run. If the operator has set its state since, the old run is still wanted.
bool is_replacement_withdrawn(const pb::ClusterConfig& config, const pb::Run& run) {
  const pb::Run* old = find_run(config, run.replaces());
  return old && !old->hidden() && old->has_state_order() &&
         old->state_order().authorization() != run.submission().authorization();
}

std::string describe_failed_replacement(const pb::ClusterConfig& config, const pb::Run& failed) {
  const pb::Run* old = find_run(config, failed.replaces());
  if (!old || old->hidden()) return "";
  return fmt::format(
      "Run {0} was not replaced, and has all of its steps. To go back to it, give `driftwell delete {1}` and "
      "`driftwell resume --run {0}`.",
      old->name(), name_or_id(config, failed));
}

bool has_runs_to_sweep(const pb::ClusterConfig& config, const Histories& histories) {
  const Leftovers leftovers(config);
  const auto is_due = [&](const pb::Run& run) {
    return has_replaced(config, run, histories) || leftovers.is_unneeded(run);
  };
  return std::ranges::any_of(config.runs(), is_due) ||
         any_hold(config, [&](const Hold& hold) { return leftovers.limit_of(hold).has_value(); });
}

void sweep_runs(pb::ClusterConfig& config, const Histories& histories, const IsReversible& is_reversible) {
  auto& runs = *config.mutable_runs();
  for (pb::Run& run : runs) {
    if (!has_replaced(config, run, histories)) continue;
    if (pb::Run* old = find_run(config, run.replaces()); old && !old->hidden()) {
      if (run.has_submission()) (*config.mutable_deletions())[old->id()] = run.submission();
      if (run.has_submission() && is_reversible && is_reversible(run.submission())) old->set_replaced_by(run.id());
      hide(config, *old);
    }
    run.clear_replaces();
  }
  const Leftovers leftovers(config);
  erase_holds(*config.mutable_retention(), [&](const Hold& hold) {
    const std::optional<Step> limit = leftovers.limit_of(hold);
    return limit && Step{hold.first()} >= *limit;
  });
  for (Hold& hold : *config.mutable_retention()->mutable_holds()) {
    if (const std::optional<Step> limit = leftovers.limit_of(hold)) hold.set_last(limit->value - 1);
  }
  const auto is_unneeded = [&](const pb::Run& run) { return leftovers.is_unneeded(run); };
  runs.erase(std::remove_if(runs.begin(), runs.end(), is_unneeded), runs.end());
}

bool is_short_turn(const pb::ClusterConfig& config, const Histories& histories) {
  return has_short_turns(config, histories, active_run(config)) &&
         choose_ordinary_run(config, histories, 0, false) != 0;
}

// Steps are planned ahead, so what counts is when the step would begin.
bool is_beyond_the_turn(const pb::ClusterConfig& config, const Histories& histories, Step step, uint64_t clock_ms) {
  const pb::Run& active = active_run(config);
  const History& history = history_of(histories, active.id());
  const Step next = newest_or_first(active, history) + 1;
  if (step.value <= config.turn().history_end() || step < next) return false;
  if (active.has_replay() ? !is_short_turn(config, histories) : !can_restore(config, histories)) return false;
  const double step_s = active.has_replay() ? seconds_for_steps(active, histories, 1) : seconds_a_step(history);
  const double begins_s = static_cast<double>(age_ms(config.turn(), clock_ms)) / 1000 +
                          step_s * static_cast<double>(step.value - next.value);
  // The run waits for the steps before this one, for this one and for its own. Each may take longer than the median.
  const double steps_to_wait_for = active.has_replay() ? static_cast<double>(step.value - next.value + 2) : 0;
  const double margin_s = kStepTimeMargin * step_s * steps_to_wait_for;
  return 1000 * (begins_s + margin_s) > static_cast<double>(config.turn().owed_ms());
}

RunId choose_run(const pb::ClusterConfig& config, const Histories& histories, bool blocked, uint64_t clock_ms) {
  const pb::Run& active = active_run(config);
  const pb::Turn& turn = config.turn();
  const RunId ordinary = turn.interrupted() != 0 ? choose_ordinary_run(config, histories, turn.interrupted(), false)
                                                 : choose_ordinary_run(config, histories, active.id(), blocked);
  const RunId replay = choose_replay(config, histories, blocked ? active.id() : 0, clock_ms);
  if (ordinary == 0 && replay == 0) return active.hidden() ? 0 : active.id();

  // A turn lasts for at least one step, however long it takes to change from one run to another.
  const bool can_go_on = can_work(config, histories, active) && !blocked;
  const bool has_stepped = history_of(histories, active.id()).end().value > turn.history_end();
  // Only the run that a replay has interrupted waits for its whole turn. Any other has not had its own turn yet, and
  // may be paused again before it gets one.
  const bool is_overtaken = ordinary != 0 && (turn.is_spare_time() || ordinary != turn.interrupted());
  // Lost steps keep most of their share while clients' replays have turns between theirs.
  const bool delays_restoring = replay != 0 && !is_restoring(active) && is_restoring(*find_run(config, replay));
  // In spare time, too, the pool's own replays let the most urgent one have the pool soon.
  const bool is_brief = ordinary == 0 && !is_asked_for(active);
  const uint64_t replays_length_ms = is_overtaken ? 0 : kLongestReplayTurnMs / (delays_restoring || is_brief ? 3 : 1);
  const uint64_t length_ms = active.has_replay() ? replays_length_ms : turn.owed_ms();
  const bool is_over = age_ms(turn, clock_ms) >= length_ms ||
                       is_beyond_the_turn(config, histories, history_of(histories, active.id()).end(), clock_ms);
  if (can_go_on && (!has_stepped || !is_over)) return active.id();
  if (ordinary == 0 || replay == 0) return ordinary != 0 ? ordinary : replay;
  const bool replay_had_the_pool = active.has_replay() || turn.interrupted() != 0;
  return replay_had_the_pool ? ordinary : replay;
}

void activate_run(pb::ClusterConfig& config, const Histories& histories, RunId id, uint64_t clock_ms) {
  const pb::Run& last = active_run(config);
  const pb::Run* next = find_run(config, id);
  pb::Turn turn;
  turn.set_began_ms(clock_ms);
  if (next) turn.set_history_end(newest_or_first(*next, history_of(histories, id)).value + 1);
  turn.set_last_replay_restored(config.turn().last_replay_restored());
  if (next && next->has_replay()) {
    turn.set_last_replay_restored(is_restoring(*next));
    turn.set_owed_ms(short_turn_ms(config, histories, clock_ms));
    turn.set_is_spare_time(choose_ordinary_run(config, histories, 0, false) == 0);
    turn.set_interrupted(last.hidden() ? config.turn().interrupted() : last.id());
  } else if (last.has_replay() || config.turn().interrupted() != 0) {
    // The limit is for a replay that had the pool to itself, because no other run had work.
    const uint64_t taken_ms = std::min(age_ms(config.turn(), clock_ms), 2 * kLongestReplayTurnMs);
    // Lost steps outrank the run, so what clients' replays take does not come out of their share alone.
    const double ratio = can_restore(config, histories) ? kRunTimePerRestoringTime : run_time_per_time_of(last);
    turn.set_owed_ms(static_cast<uint64_t>(ratio * static_cast<double>(taken_ms)));
  }
  *config.mutable_turn() = turn;

  for (pb::Run& run : *config.mutable_runs()) {
    if (run.id() == id) {
      run.clear_suspended_at();
    } else if (!run.has_suspended_at()) {
      run.set_suspended_at(history_of(histories, run.id()).end().value);
    }
  }
}

void note_newcomer(pb::ClusterConfig& config, const Histories& histories, ServerId server) {
  for (pb::Run& run : *config.mutable_runs()) {
    const Step newest = newest_or_first(run, history_of(histories, run.id()));
    if (newest != Step{}) run.mutable_joined_after()->insert({server, newest.value});
  }
}

void note_removal(pb::ClusterConfig& config, ServerId server) {
  for (pb::Run& run : *config.mutable_runs()) run.mutable_joined_after()->insert({server, 0});
}

// An audit repeats only a small sample, so one that passed proves nothing about the rest of its step. Everything since
// the server could first have worked is therefore in doubt.
std::vector<pb::Alert> doubt_steps(pb::ClusterConfig& config, const Histories& histories, const pb::MemberEntry& faulty,
                                   Step last_begun) {
  const std::string& name = faulty.server().name();
  const std::string verdict =
      !faulty.failed_audit().empty()
          ? fmt::format("{} has failed an audit, and cannot be barred: {}.", name, faulty.failed_audit())
          : fmt::format("{} is put out of work: {}, as two other servers agree.", name, faulty.barred());
  restart_rechecks(config);
  std::vector<pb::Alert> alerts;
  for (pb::Run& run : *config.mutable_runs()) {
    if (run.hidden() && !is_recoverable(run)) continue;
    const auto joined = run.joined_after().find(server_id(name));
    const Step first_doubtful{joined == run.joined_after().end() ? 1 : joined->second + 1};
    const Step newest = newest_or_first(run, history_of(histories, run.id()));
    const Step last = run.has_suspended_at() ? newest : std::max(newest, last_begun);
    if (last < first_doubtful) continue;
    add_doubt(run, {first_doubtful.value, last.value});
    if (run.hidden()) continue;  // It has no stored steps, and shows its doubt if it is brought back.

    pb::Alert& alert = alerts.emplace_back();
    alert.set_key(fmt::format("{}{} {:x} {}", kDoubtAlert, name, run.id(), last_begun.value));
    alert.set_run(run.id());
    std::string text = fmt::format("{} Steps {} to {} are in doubt in run {}, and so is every later one.", verdict,
                                   first_doubtful.value, last.value, run.name());
    const pb::Run& source = run_with_step(config, run, first_doubtful - 1);
    std::set<Step> sound = lasting_steps(config, source.id(), first_doubtful);
    if (is_held(config, source.id(), first_doubtful - 1)) sound.insert(first_doubtful - 1);
    if (!sound.empty()) {
      const Step step = *sound.rbegin();
      *config.mutable_retention()->add_holds() = hold_on_step(Hold::TRUSTED, source.id(), step, kCheckpointCopies);
      text += fmt::format(" Step {} is the last stored one before them, and is held: branch from it.", step.value);
    }
    alert.set_text(text);
  }
  return alerts;
}

}  // namespace driftwell
