#include "cluster/catalog/snapshot_schedule.h"

#include <algorithm>
#include <cstdlib>

namespace driftwell {

uint64_t snapshot_period(const pb::Run& run) {
  const auto label = run.labels().find(kSnapshotEveryLabel);
  return label == run.labels().end() ? 0 : std::strtoull(label->second.c_str(), nullptr, 10);
}

bool writes_first_step(const pb::Run& run) {
  if (const auto label = run.labels().find(kFirstStepLabel); label != run.labels().end()) return label->second == "yes";
  return snapshot_period(run) > 0 && run.first_step() % snapshot_period(run) == 0;
}

const pb::Run& writer_of(const pb::ClusterConfig& config, const pb::Run& listing, Step step) {
  const std::vector<const pb::Run*> lineage = lineage_of(config, listing);
  for (auto run = lineage.rbegin(); run != lineage.rend(); ++run) {
    if (step.value > (*run)->first_step() || (step.value == (*run)->first_step() && writes_first_step(**run)))
      return **run;
  }
  return *lineage.front();
}

bool is_writer_for_a_living_run(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  return std::ranges::any_of(config.runs(), [&](const pb::Run& other) {
    return !other.hidden() && writer_of(config, other, step).id() == run.id();
  });
}

}  // namespace driftwell
