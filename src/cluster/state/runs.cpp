#include "cluster/state/runs.h"

#include <algorithm>

namespace driftwell {
namespace {

template <class Test>
const pb::Run* last_run_that(const pb::ClusterConfig& config, Test test) {
  const auto found = std::find_if(config.runs().rbegin(), config.runs().rend(), test);
  return found == config.runs().rend() ? nullptr : &*found;
}

const pb::Run& or_none(const pb::Run* run) { return run ? *run : pb::Run::default_instance(); }

}  // namespace

const pb::Run* find_run(const pb::ClusterConfig& config, RunId id) {
  return last_run_that(config, [&](const pb::Run& run) { return run.id() == id; });
}

pb::Run* find_run(pb::ClusterConfig& config, RunId id) {
  return const_cast<pb::Run*>(find_run(std::as_const(config), id));
}

// While one run replaces another of the same name, the name still means the old one.
const pb::Run* find_run(const pb::ClusterConfig& config, std::string_view name) {
  const auto found = std::find_if(config.runs().begin(), config.runs().end(),
                                  [&](const pb::Run& run) { return !run.hidden() && run.name() == name; });
  return found == config.runs().end() ? nullptr : &*found;
}

const pb::Run& active_run(const pb::ClusterConfig& config) {
  return or_none(last_run_that(config, [](const pb::Run& run) { return !run.has_suspended_at(); }));
}

const pb::Run& default_run(const pb::ClusterConfig& config, const Histories& histories) {
  const pb::Run* begun = last_run_that(
      config, [&](const pb::Run& run) { return !run.hidden() && !history_of(histories, run.id()).empty(); });
  return or_none(begun ? begun : last_run_that(config, [](const pb::Run& run) { return !run.hidden(); }));
}

std::vector<const pb::Run*> lineage_of(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<const pb::Run*> lineage{&run};
  // A parent comes earlier in the list than its branches.
  for (auto other = config.runs().rbegin(); other != config.runs().rend(); ++other) {
    if (other->id() == lineage.front()->parent()) lineage.insert(lineage.begin(), &*other);
  }
  return lineage;
}

const pb::Run& run_with_step(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  const std::vector<const pb::Run*> lineage = lineage_of(config, run);
  const auto has_step = [&](const pb::Run* ancestor) { return ancestor->first_step() <= step.value; };
  const auto found = std::find_if(lineage.rbegin(), lineage.rend(), has_step);
  return found == lineage.rend() ? run : **found;
}

std::vector<std::string> alert_texts(const pb::ClusterConfig& config) {
  std::vector<std::string> texts;
  for (const pb::Alert& alert : config.alerts()) texts.push_back(alert.text());
  return texts;
}

bool wants_steps(const pb::Run& run, const History& history) {
  if (run.id() == 0 || run.hidden() || run.state() == pb::Run::FAILED) return false;
  if (history.empty()) return run.state() != pb::Run::STOPPED;
  return run.state() == pb::Run::RUNNING && (!run.has_last_step() || history.newest().step() < run.last_step());
}

}  // namespace driftwell
