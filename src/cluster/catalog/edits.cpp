#include "cluster/catalog/edits.h"

#include <cstdlib>

#include "cluster/catalog/runs.h"

namespace driftwell {
namespace {

std::string label_of(const pb::Run& run, const char* key) {
  return run.labels().contains(key) ? run.labels().at(key) : "";
}

}  // namespace

std::vector<const pb::Run*> edits_up_to(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  const std::vector<const pb::Run*> lineage = lineage_of(config, run);
  std::vector<const pb::Run*> edits;
  for (auto source = lineage.rbegin(); source != lineage.rend(); ++source) {
    if ((*source)->first_step() > step.value) continue;
    step = {(*source)->first_step()};
    if (is_edited(**source)) edits.push_back(*source);
  }
  return edits;
}

// An edit changes the set of IDs, and a change of the grid does not.
bool is_edited(const pb::Run& run) {
  return run.has_parent_tally() && run.parent_tally().identity() != run.initial().identity();
}

std::string selection_removed_by(const pb::Run& run) { return label_of(run, kRemovedLabel); }

uint64_t particles_added_by(const pb::Run& run) {
  return std::strtoull(label_of(run, kAddedLabel).c_str(), nullptr, 10);
}

Step last_edit(const pb::ClusterConfig& config, const pb::Run& run, Step step) {
  const std::vector<const pb::Run*> edits = edits_up_to(config, run, step);
  return {edits.empty() ? 0 : edits.front()->first_step()};
}

uint64_t sample_salt(const pb::ClusterConfig& config, RunId storing, uint64_t identity) {
  const pb::Run* run = find_run(config, storing);
  if (run && run->has_replay()) run = find_run(config, run->replay().run());
  if (!run || run->parent() == 0) return identity;
  for (const pb::Run* edit : edits_up_to(config, *run, {run->first_step()})) {
    if (selection_removed_by(*edit).find("sample=") != std::string::npos) break;
    identity = edit->parent_tally().identity();
  }
  return identity;
}

}  // namespace driftwell
