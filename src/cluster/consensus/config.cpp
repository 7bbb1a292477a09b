#include "cluster/consensus/config.h"

#include <map>
#include <unordered_map>

namespace driftwell {
namespace {

constexpr int kShortList = 32;

// A long list is searched outward from `place`, where such a run was last found. Runs seldom move, and never far.
template <class Test>
const pb::Run* run_that(const pb::ClusterConfig& config, int& place, Test test) {
  const int size = config.runs_size();
  const int from = size <= kShortList ? size : std::min(place, size);
  for (int distance = 0; distance <= std::max(from, size - from); ++distance) {
    for (const int next : {from - distance, from + distance}) {
      if (next >= 0 && next < size && test(config.runs(next))) return &config.runs(place = next);
    }
  }
  return nullptr;
}

}  // namespace

const pb::Run* find_run(const pb::ClusterConfig& config, RunId id) {
  constexpr size_t kMostPlaces = 1 << 14;
  thread_local std::unordered_map<RunId, int> places;
  const bool is_short = config.runs_size() <= kShortList;
  if (!is_short && id == 0) return nullptr;
  if (places.size() > kMostPlaces) places.clear();
  int any = 0;
  return run_that(config, is_short ? any : places[id], [&](const pb::Run& run) { return run.id() == id; });
}

pb::Run* find_run(pb::ClusterConfig& config, RunId id) {
  return const_cast<pb::Run*>(find_run(std::as_const(config), id));
}

const pb::Run& active_run(const pb::ClusterConfig& config) {
  thread_local int place = 0;
  const pb::Run* active =
      run_that(config, place, [](const pb::Run& run) { return !run.has_suspended_at() && !is_side_run(run); });
  return active ? *active : pb::Run::default_instance();
}

void drop_unused_certificates(pb::ClusterConfig& config) {
  google::protobuf::RepeatedPtrField<std::string> listed;
  listed.Swap(config.mutable_lab_certificates());
  std::map<int, uint32_t> new_indices;
  for (pb::MemberEntry& member : *config.mutable_members()) {
    const auto index = static_cast<int>(member.enrolment().certificate_index());
    if (!member.has_enrolment() || index < 0 || index >= listed.size()) continue;
    const auto [entry, is_new] = new_indices.try_emplace(index, config.lab_certificates_size());
    if (is_new) config.add_lab_certificates(listed[index]);
    member.mutable_enrolment()->set_certificate_index(entry->second);
  }
}

}  // namespace driftwell
