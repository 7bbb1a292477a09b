#include "cluster/consensus/config.h"

#include <map>

namespace driftwell {
namespace {

template <class Test>
const pb::Run* last_run_that(const pb::ClusterConfig& config, Test test) {
  const auto found = std::find_if(config.runs().rbegin(), config.runs().rend(), test);
  return found == config.runs().rend() ? nullptr : &*found;
}

}  // namespace

const pb::Run* find_run(const pb::ClusterConfig& config, RunId id) {
  return last_run_that(config, [&](const pb::Run& run) { return run.id() == id; });
}

pb::Run* find_run(pb::ClusterConfig& config, RunId id) {
  return const_cast<pb::Run*>(find_run(std::as_const(config), id));
}

const pb::Run& active_run(const pb::ClusterConfig& config) {
  const pb::Run* active =
      last_run_that(config, [](const pb::Run& run) { return !run.has_suspended_at() && !is_side_run(run); });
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
