#include "cluster/leader/roster.h"

#include <algorithm>
#include <cmath>

#include "cluster/leader/config_rebuild.h"
#include "cluster/leader/recovery_point.h"

namespace driftwell {
namespace {

double median_or_one(std::vector<double> values) {
  std::erase_if(values, [](double value) { return !(std::isnormal(value) && value > 0); });
  if (values.empty()) return 1;
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

// What a thread with a whole core would state as its force speed. A server that has done no force work yet is assumed
// to reach its share of that.
double speed_of_a_whole_core(const Participants& participants) {
  std::vector<double> speeds;
  for (const auto& [id, node_status] : participants) {
    if (!has_whole_core(node_status)) continue;
    speeds.push_back(node_status.force_speed() / static_cast<double>(std::max(node_status.server().threads(), 1U)));
  }
  return median_or_one(std::move(speeds));
}

// These servers get no slices if the others have the memory for the run, and can keep its copies on as many machines
// and in as many labs. Speed is never bought with durability.
void drain_if_dispensable(WorkerSet& worker_set, const std::set<ServerId>& servers, const History& history) {
  if (servers.empty()) return;
  std::set<std::string> labs;
  std::set<std::string> other_labs;
  std::set<std::string> other_machines;
  double memory_bytes = 0;
  for (const auto& server : worker_set.servers) {
    if (server.draining) continue;
    labs.insert(server.lab);
    if (servers.contains(server.id)) continue;
    other_labs.insert(server.lab);
    other_machines.insert(server.machine);
    memory_bytes += server.memory_bytes == 0 ? INFINITY : static_cast<double>(server.memory_bytes);
  }
  const uint64_t count = history.empty() ? 0 : history.newest().tally().count();
  if (other_machines.size() < worker_set.copies ||
      other_labs.size() < std::min<size_t>(labs.size(), worker_set.copies) ||
      memory_bytes < kUsualBytesOwned * static_cast<double>(count)) {
    return;
  }
  for (auto& server : worker_set.servers) server.draining |= servers.contains(server.id);
}

}  // namespace

void Roster::dismiss(ServerId server) {
  departures_.dismiss(server);
  admitted_.erase(server);
}

void Roster::begin_epoch(const pb::ClusterConfig& config, const Participants& present) {
  std::erase_if(admitted_, [&](const auto& entry) { return !pending_joins_.contains(entry.first); });
  for (const auto& [id, status] : present) {
    admit(status);
    disks_.take(status.disk());
    pending_joins_.erase(id);
    departures_.sight(id, status.incarnation());
  }
  health_.begin_epoch(config, present);
  review_bars(config);
  review_disks(config, present);
}

void Roster::review_bars(const pb::ClusterConfig& config) {
  barred_.clear();
  if (are_bars_ignored(config)) return;
  for (const pb::MemberEntry& member : config.members()) {
    if (!member.barred().empty()) barred_.insert(id_of(member.server()));
  }
}

bool Roster::may_vote(ServerId server) const {
  return !is_shunned(server) && !departures_.was_dismissed(server) && eligibility().may_work(server);
}

void Roster::review_disks(const pb::ClusterConfig& config, const Participants& participants) {
  std::map<ServerId, std::string> machines;
  for (const auto& [id, node_status] : participants) machines[id] = node_status.server().machine();
  const bool was_full = disks_.outlook().full;
  disks_.review(machines, config.members_size(), context_.now());
  if (disks_.outlook().full && !was_full) context_.event("waited for disk space");
}

WorkerSet Roster::worker_set(const pb::ClusterConfig& config, const Participants& participants,
                             const Voters& voters) const {
  WorkerSet worker_set{.leader = context_.self, .copies = copies_of(active_run(config))};
  std::set<std::string> machines;
  const double step_s = metadata_.history().typical_step_s();
  const std::map<ServerId, uint64_t> memory = usable_memory(participants);
  const double core_speed = speed_of_a_whole_core(participants);
  for (const auto& [id, node_status] : participants) {
    const pb::Server& server = node_status.server();
    const uint32_t threads = std::max(server.threads(), 1U);
    const double speed =
        node_status.force_speed() > 0 ? node_status.force_speed() : node_status.cpu_share() * threads * core_speed;
    const pb::DiskReport* disk = disks_.report_of(id);
    worker_set.servers.push_back({id, server.lab(), server.machine(), threads, memory.at(id),
                                  disk ? disk->usable_bytes() : server.disk_bytes(), voters.has_vote(id),
                                  is_shunned(id) || disks_.is_relieved(id), speed});
    worker_set.servers.back().store_limit_bytes = disks_.store_limit_bytes(id, step_s);
    if (!worker_set.servers.back().draining) machines.insert(server.machine());
  }
  // Otherwise a departing server would be kept for ever, for the sake of a third copy.
  worker_set.copies = std::clamp<uint32_t>(machines.size(), 2, worker_set.copies);
  drain_if_dispensable(worker_set, health_.eligibility().with_slow_links(context_.now()), metadata_.history());
  return worker_set;
}

}  // namespace driftwell
