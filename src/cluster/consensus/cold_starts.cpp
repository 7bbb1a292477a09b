#include "cluster/consensus/cold_starts.h"

#include <algorithm>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/config.h"

namespace driftwell {
namespace {

// The first cold start that the server has not heard of, if it knew more than those who made it. Otherwise the end.
auto start_that_missed(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  const auto& starts = config.cold_starts();
  const auto is_news = [&](const pb::ColdStart& start) { return start.epoch() > status.last_cold_start(); };
  const auto first = std::ranges::find_if(starts, is_news);
  const ConfigVersion committed(status.committed_epoch(), status.committed_revision());
  const bool knew_more =
      first != starts.end() && committed > ConfigVersion(first->known_epoch(), first->known_revision());
  return knew_more ? first : starts.end();
}

bool has_cold_start_of_its_own(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  const auto& starts = config.cold_starts();
  const uint64_t oldest_listed = starts.size() >= caps.cold_starts ? starts[0].epoch() : 1;
  return status.last_cold_start() >= oldest_listed &&
         std::ranges::find(starts, status.last_cold_start(), &pb::ColdStart::epoch) == starts.end();
}

}  // namespace

void add_cold_start(pb::ClusterConfig& config, const pb::ColdStart& start) {
  auto& starts = *config.mutable_cold_starts();
  *starts.Add() = start;
  if (starts.size() > caps.cold_starts) starts.DeleteSubrange(0, starts.size() - caps.cold_starts);
}

uint64_t last_cold_start(const pb::ClusterConfig& config) {
  return config.cold_starts().empty() ? 0 : config.cold_starts().rbegin()->epoch();
}

void describe_committed(const pb::ClusterConfig& committed, pb::NodeStatus& status) {
  status.set_committed_epoch(committed.epoch());
  status.set_committed_revision(committed.revision());
  status.set_last_cold_start(last_cold_start(committed));
  status.set_disks_trusted_at(committed.disks_trusted().signed_at());
}

bool has_changes_missing_from(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  return start_that_missed(config, status) != config.cold_starts().end() || has_cold_start_of_its_own(config, status);
}

bool is_forgotten_by(const pb::ClusterConfig& config, const pb::NodeStatus& status) {
  const auto start = start_that_missed(config, status);
  const auto end = config.cold_starts().end();
  const auto is_it = [&](const pb::MemberEntry& member) { return member.server().name() == status.server().name(); };
  return !status.server().is_guest() && start != end &&
         std::none_of(start, end, std::mem_fn(&pb::ColdStart::is_trusted)) &&
         std::ranges::none_of(config.members(), is_it);
}

}  // namespace driftwell
