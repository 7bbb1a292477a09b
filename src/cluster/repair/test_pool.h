// For tests on a pool that is only a cluster configuration.
#pragma once

#include "cluster/catalog/run_queue.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/wanted.h"

namespace driftwell {

// Activates and suspends runs as a leader would, and returns those that have steps to take.
inline std::vector<const pb::Run*> choose_runs(pb::ClusterConfig& config, const Histories& histories) {
  activate_run(config, histories, choose_run(config, histories, false));
  const SideChoice choice = choose_side_runs(config, histories, {}, [](uint64_t) { return ""; });
  std::vector<const pb::Run*> advancing;
  for (pb::Run& run : *config.mutable_runs()) {
    const History& history = history_of(histories, run.id());
    if (choice.shares.contains(run.id())) {
      wake_run(config, run);
      run.set_share(choice.shares.at(run.id()));
    } else if (is_side_run(run)) {
      run.set_suspended_at(history.end().value);
    }
    if (!run.has_suspended_at() && wants_steps(run, history)) advancing.push_back(&run);
  }
  return advancing;
}

}  // namespace driftwell
