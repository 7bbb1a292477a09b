#include "query/alerts.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/guests.h"
#include "cluster/catalog/run_queue.h"
#include "cluster/catalog/runs.h"
#include "cluster/retention/retention_policy.h"
#include "dynamics/model.h"
#include "query/answers/snapshots.h"

namespace driftwell {

const char* const kInexactForcesWarning =
    "the forces on over 0.1% of the particles may miss --accuracy: the velocity grid is too coarse for them, or their "
    "pulls cancel beyond what can be computed, or a physics version before 9 blurs a tiny clump. If the system has "
    "spread out, go on from a snapshot or a branch with --new-grid, and for a tiny clump with --physics-version 9";

namespace {

pb::AccuracyMarks own_marks(const pb::Run& run, const History& history, Step since) {
  pb::AccuracyMarks marks = run.accuracy_marks();
  const pb::Commit* first = history.find(Step{run.first_step() + 1});
  const auto first_energy = first ? std::optional(FirstEnergy(*first)) : std::nullopt;
  for (const pb::Commit* commit : history.since(since)) add_marks(marks, run, first_energy, *commit);
  return marks;
}

std::string describe_lost_energy(const pb::AccuracyMarks& marks) {
  return fmt::format("By step {} the energy had changed by over {:g}%, and later steps inherit the error.",
                     marks.first_step_with_lost_energy(), 100 * kMostChangeOfEnergy);
}

std::vector<std::string> describe_marks(const pb::AccuracyMarks& marks) {
  std::vector<std::string> warnings;
  if (marks.has_first_coarse()) {
    warnings.push_back(fmt::format(
        "The time step was first too coarse for the accelerations at step {}, and was {:.1f} times the "
        "advised one at step {}. {}",
        marks.first_coarse().step(), marks.coarsest().over_advised(), marks.coarsest().step(),
        marks.has_first_step_with_lost_energy() ? describe_lost_energy(marks)
                                                : "Later steps inherit the error, so check the run's energy."));
  }
  if (marks.has_first_inexact_step()) {
    warnings.push_back(fmt::format("From step {} on, {}.", marks.first_inexact_step(), kInexactForcesWarning));
  }
  return warnings;
}

bool is_shown(const pb::Run& run, RunId selected) {
  return !run.hidden() && (run.submitter().empty() || run.id() == selected);
}

// These are the submitter's own affair. Lost or doubtful steps are the pool's, whosever they are.
bool is_about_a_runs_wishes(const pb::Alert& alert) {
  return alert.key() == waiting_alert(alert.run()) || alert.key() == failure_alert(alert.run()) ||
         alert.key() == let_go_alert(alert.run());
}

// They follow from the runs' slots, so they last as long as any run has the thinned steps.
std::vector<std::string> thinning_alerts(const pb::ClusterConfig& config, RunId selected) {
  std::set<RunId> thinned;
  for (const pb::Slots& slots : config.retention().slots()) {
    if (!slots.thinning().empty()) thinned.insert(slots.run());
  }
  std::vector<std::string> alerts;
  for (const pb::Run& run : config.runs()) {
    if (thinned.empty() || !is_shown(run, selected)) continue;
    for (const pb::Run* source : lineage_of(config, run)) {
      if (!thinned.contains(source->id()) || (source != &run && is_shown(*source, selected))) continue;
      pb::Run named = *source;
      if (source != &run) named.set_name(fmt::format("{} before step {}", run.name(), run.first_step()));
      if (std::string text = describe_thinning(config.retention(), named); !text.empty())
        alerts.push_back(std::move(text));
    }
  }
  return alerts;
}

}  // namespace

std::vector<std::string> accuracy_warnings(const pb::ClusterConfig& config, const pb::Run& run, const History& history,
                                           Step since) {
  pb::AccuracyMarks marks = own_marks(run, history, since);
  const std::vector<const pb::Run*> lineage = lineage_of(config, run);
  uint64_t last_shared = run.first_step();
  for (auto ancestor = lineage.rbegin() + 1; ancestor != lineage.rend(); ++ancestor) {
    inherit_marks(marks, (*ancestor)->accuracy_marks(), last_shared);
    last_shared = std::min(last_shared, (*ancestor)->first_step());
  }
  std::vector<std::string> warnings = describe_marks(marks);
  if (marks.has_first_step_with_lost_energy() && !marks.has_first_coarse())
    warnings.push_back(describe_lost_energy(marks) + " Give a shorter --dt, and none above `advised_dt`.");
  const auto has_benchmarks_step = [](const pb::Run* source) {
    return is_benchmarks_step(source->model(), source->physics().dt());
  };
  if (std::ranges::any_of(lineage, has_benchmarks_step)) {
    warnings.emplace_back(
        "The run began with the default time step of the benchmark `merger`, which is about three times the advised "
        "one, and changes the energy by several percent. Give a shorter --dt for science.");
  }
  return warnings;
}

// The commands give the run's ID, since its name may need quoting, or may still mean a run that it replaces.
std::string describe_dt_pause(const pb::Run& run) {
  const pb::AccuracyMarks::CoarseStep& cause = run.accuracy_marks().paused_by();
  return fmt::format(
      "Run {0} is paused, because its default time step is too coarse: at step {1} it was {2:.1f} times the advised "
      "one. "
      "To go on from the step before with a finer one, give `driftwell submit --run {3} --branch {4} --dt {5:.2g}`. To "
      "accept the error, give `driftwell resume --run {3}`.",
      run.name(), cause.step(), cause.over_advised(), run_id_text(run.id()), cause.step() - 1,
      run.physics().dt() / cause.over_advised());
}

std::vector<std::string> pool_alerts(const pb::ClusterConfig& config, const Histories& histories, RunId selected) {
  std::vector<std::string> alerts;
  for (const pb::Alert& alert : config.alerts()) {
    const pb::Run* run = is_about_a_runs_wishes(alert) ? find_run(config, alert.run()) : nullptr;
    if (run && run->has_replay()) run = find_run(config, run->replay().run());
    const bool is_submitters = run && !run->submitter().empty() && run->id() != selected;
    if (is_submitters || alert.key() == thinning_alert(alert.run())) continue;
    const pb::Run* failed = alert.key() == failure_alert(alert.run()) ? find_run(config, alert.run()) : nullptr;
    const bool needs_name = failed && failed->id() != selected && !failed->has_replay();
    alerts.push_back(needs_name ? fmt::format("The run {} has failed: {}", failed->name(), alert.text())
                                : alert.text());
  }
  std::ranges::move(thinning_alerts(config, selected), std::back_inserter(alerts));
  for (const pb::Run& run : config.runs()) {
    if (!is_shown(run, selected)) continue;
    const History& history = history_of(histories, run.id());
    for (const std::string& warning : describe_marks(own_marks(run, history, newest_or_first(run, history)))) {
      alerts.push_back(fmt::format("In the run {}: {}", run.name(), warning));
    }
    if (is_paused_for_dt(run)) alerts.push_back(describe_dt_pause(run));
  }
  std::ranges::move(snapshot_alerts(config, selected), std::back_inserter(alerts));
  return alerts;
}

std::vector<std::string> pool_alerts(const PoolView& view) {
  std::vector<std::string> alerts = pool_alerts(*view.config, view.histories, view.selected);
  std::string narrow = view.leader != 0 ? describe_narrow_majority(*view.config, ids_of(view.plan->parents)) : "";
  if (!narrow.empty()) alerts.push_back(std::move(narrow));
  return alerts;
}

}  // namespace driftwell
