#include "cluster/catalog/run_order.h"

#include <algorithm>

#include "cluster/catalog/runs.h"

namespace driftwell {

bool mends_its_parent(const pb::Run& run) {
  if (run.parent() == 0) return false;
  const auto label = run.labels().find(kMendsLabel);
  return label != run.labels().end() && label->second == run_id_text(run.parent());
}

std::vector<const pb::Run*> runs_in_order(const pb::ClusterConfig& config) {
  std::vector<const pb::Run*> runs;
  for (const pb::Run& run : config.runs()) {
    const auto parent = mends_its_parent(run) ? std::ranges::find(runs, run.parent(), &pb::Run::id) : runs.end();
    runs.insert(parent == runs.end() ? parent : parent + 1, &run);
  }
  return runs;
}

}  // namespace driftwell
