#include "cluster/catalog/physics_support.h"

#include <fmt/format.h>

#include "gravity/force_pass.h"

namespace driftwell {
namespace {

constexpr const char* kKnownAnswerLabel = "known_answer";

std::optional<uint64_t> recorded_answer(const pb::Run& run) {
  // Releases up to 0.8 recorded none. These are the answers that their programs give, so the table never changes.
  static const std::map<uint32_t, uint64_t> kOfOlderRuns{
      {4, 0x819177e0452edda9},  {5, 0x60ceedf4c9578119},  {6, 0x60ceedf4c957811a},
      {7, 0x70e8a8ff59129223},  {8, 0xfdf9f130d45e1af4},  {9, 0x2c34655a480c5444},
      {10, 0xc81345dd2d3e1e72}, {11, 0x018c68c0d809e41b}, {12, 0xeaacf52a96cdfd09}};
  if (const auto label = run.labels().find(kKnownAnswerLabel); label != run.labels().end())
    return std::strtoull(label->second.c_str(), nullptr, 16);
  const auto older = kOfOlderRuns.find(run.physics().version());
  return older == kOfOlderRuns.end() ? std::nullopt : std::optional(older->second);
}

std::string unfitness(const pb::NodeStatus& node_status, const pb::Run& run) {
  const uint32_t version = run.physics().version();
  const auto answer = node_status.known_answers().find(version);
  if (answer == node_status.known_answers().end()) return fmt::format("lacks physics version {}", version);
  if (recorded_answer(run).value_or(answer->second) == answer->second) return "";
  return fmt::format("gives other bits for physics version {} than the program that began the run", version);
}

}  // namespace

void record_known_answer(pb::Run& run, uint64_t answer) {
  (*run.mutable_labels())[kKnownAnswerLabel] = fmt::format("{:016x}", answer);
}

std::string physics_mismatch(const pb::ClusterConfig& config, const pb::NodeStatus& node_status) {
  for (const pb::Run& run : config.runs()) {
    if (const std::string why = unfitness(node_status, run); !why.empty())
      return fmt::format("{}for run {}, it {}", kOtherPhysics, run.name(), why);
  }
  const auto& answers = node_status.known_answers();
  for (const auto& [version, answer] : known_answers()) {
    if (answers.contains(version) && answers.at(version) != answer)
      return fmt::format("{}its physics version {} gives other bits than the pool's", kOtherPhysics, version);
  }
  return "";
}

std::string lack_of_physics(const Participants& participants, const pb::Run& run) {
  for (const auto& [id, node_status] : participants) {
    if (const std::string why = unfitness(node_status, run); !why.empty()) {
      return fmt::format("server {} {}: upgrade it, or choose another --physics-version", node_status.server().name(),
                         why);
    }
  }
  return "";
}

}  // namespace driftwell
