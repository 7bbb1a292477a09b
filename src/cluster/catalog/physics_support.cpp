#include "cluster/catalog/physics_support.h"

#include <fmt/format.h>

#include "gravity/force_pass.h"

namespace driftwell {

std::string physics_mismatch(const pb::ClusterConfig& config, const pb::NodeStatus& node_status) {
  const auto& answers = node_status.known_answers();
  for (const auto& [version, answer] : known_answers()) {
    if (answers.contains(version) && answers.at(version) != answer)
      return fmt::format("its physics version {} gives other bits than the pool's", version);
  }
  for (const pb::Run& run : config.runs()) {
    if (!answers.contains(run.physics().version()))
      return fmt::format("it lacks physics version {}, which run {} needs", run.physics().version(), run.name());
  }
  return "";
}

std::string lack_of_version(const Participants& participants, uint32_t version) {
  for (const auto& [id, node_status] : participants) {
    if (node_status.known_answers().contains(version)) continue;
    return fmt::format("server {} lacks physics version {}: upgrade it, or choose another --physics-version",
                       node_status.server().name(), version);
  }
  return "";
}

}  // namespace driftwell
