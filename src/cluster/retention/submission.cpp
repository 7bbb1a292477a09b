#include "cluster/retention/submission.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/run_list.h"
#include "cluster/catalog/standing.h"
#include "cluster/catalog/submitters.h"
#include "cluster/consensus/replies.h"
#include "cluster/retention/admission.h"
#include "cluster/retention/hold_restoration.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/room.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// Every server keeps each run and its history in memory. A deleted run stays while it is the ancestor of a branch.
constexpr size_t kMaxRuns = 4000;
constexpr int kMaxDeletedRuns = 499;

// Why the run is senseless, or nothing.
std::string flaw_of(const pb::Run& run) {
  try {
    require_physics_version(from_wire(run.physics()).version);
    if (!run.model().empty()) particles_of_model(run.model());
  } catch (const Error& error) {
    return error.what();
  }
  // Its replays repeat these, and servers refuse a replay that is large.
  constexpr size_t kMaxModelBytes = 8 << 10;
  if (run.model().size() + run.physics().ByteSizeLong() > kMaxModelBytes) return "the model's text is too long";
  if (std::string why = flaw_of_name(run.name()); !why.empty()) return why;
  if (!(run.share() >= 0 && run.share() <= 1)) return "a run's share of the pool lies between 0 and 1";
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
    return std::ranges::any_of(config.retention().holds(), is_its_upload)
               ? ""
               : "the pool no longer has this run's uploaded particles; submit again";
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
  return run.model().empty() ? run.initial().count() : particles_of_model(run.model());
}

bool has_false_commits(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  std::vector<Step> committed;
  for (const pb::Commit* commit : history_of(histories, run.id()).since({})) committed.push_back({commit->step()});
  return !committed.empty() && (has_impossible_gap(committed) || is_refuted(config, run, committed.back()));
}

}  // namespace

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
  const int reserved = run.submitter().empty() ? 0 : 100;  // The last places are the operator's.
  if (runs.size() - (old ? 1 : 0) >= kMaxRuns - reserved) {
    return refuse(fmt::format("the pool has {} runs, and takes no more until some are deleted", runs.size()));
  }
  if (std::ranges::count_if(config.runs(), is_deleted) >= kMaxDeletedRuns - reserved) {
    return refuse(
        fmt::format("the pool has {} replaced runs and deleted ancestors of branches, which is the most; export a "
                    "step of the branch with the most ancestors, delete that branch, and submit the file, or delete "
                    "the replaced runs that `driftwell runs` lists",
                    kMaxDeletedRuns - reserved));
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
  if (std::string why = takes_over ? "" : admit_run(retention, inputs, run, particles_of(run), old ? old->id() : 0);
      !why.empty())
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
  open_slots(config, run, particles_of(run));

  std::string message = fmt::format("Run {} is added.", run.name());
  const uint64_t fit = kept_steps_that_fit(retention, inputs, run, particles_of(run));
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

std::string clash_of_names(const pb::ClusterConfig& config, const pb::Run& run, const std::string& submitter) {
  for (const pb::Run* other : visible_runs(config)) {
    if (other->name() != run.name() || (other->id() == run.replaced_by() && may_change(submitter, *other))) continue;
    return fmt::format(
        "run {} cannot come back while another run is called {}, since it would take that name over. Branch that run "
        "under another name, and then delete it",
        run_id_text(run.id()), run.name());
  }
  return "";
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

}  // namespace driftwell
