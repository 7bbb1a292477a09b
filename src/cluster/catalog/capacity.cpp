#include "cluster/catalog/capacity.h"

#include <fmt/format.h>

#include <algorithm>

#include "balance/params.h"
#include "cluster/catalog/guests.h"
#include "cluster/catalog/runs.h"

namespace driftwell {

std::map<ServerId, uint64_t> usable_memory(const Participants& servers) {
  const auto threads_of = [](const pb::Server& server) -> uint64_t { return std::max(server.threads(), 1U); };
  std::map<std::string, uint64_t> threads;
  for (const auto& entry : servers) threads[entry.second.server().machine()] += threads_of(entry.second.server());

  std::map<ServerId, uint64_t> usable;
  for (const auto& [id, node_status] : servers) {
    const pb::Server& server = node_status.server();
    const uint64_t share = server.machine_memory_bytes() * threads_of(server) / threads[server.machine()];
    usable[id] = share == 0 ? server.memory_bytes() : std::min(share, server.memory_bytes());
  }
  return usable;
}

std::string lack_of_memory(uint64_t particles, const Participants& present, const std::set<ServerId>& draining) {
  constexpr double kMiB = 1 << 20;
  double bytes = 0;
  for (const auto& entry : usable_memory(present)) {
    if (draining.contains(entry.first)) continue;
    if (entry.second == 0) return {};
    bytes += static_cast<double>(entry.second);
  }
  const double needed = balance::kMemoryBytesOwned * static_cast<double>(particles);
  if (needed <= bytes) return {};
  return fmt::format(
      "{} particles need at least {:.0f} MiB of memory, and the servers that are here have {:.0f} MiB for particles",
      particles, needed / kMiB, bytes / kMiB);
}

bool can_do_without(const Participants& servers, const std::set<ServerId>& without, const pb::Run& run,
                    uint64_t particles) {
  const auto has_enough = [&](const std::string& (pb::Server::*place_of)() const, size_t wanted) {
    std::set<std::string_view> all;
    std::set<std::string_view> left;
    for (const auto& [id, node_status] : servers) {
      if (node_status.server().is_guest()) continue;
      all.insert((node_status.server().*place_of)());
      if (!without.contains(id)) left.insert((node_status.server().*place_of)());
    }
    return left.size() >= std::min(all.size(), wanted);
  };
  return has_enough(&pb::Server::machine, copies_of(run)) && has_enough(&pb::Server::lab, 2) &&
         lack_of_memory(particles, servers, without).empty();
}

bool are_enough(const pb::ClusterConfig& config, const Participants& participants, const std::set<ServerId>& without) {
  std::set<ServerId> rest = ids_of(participants);
  for (const ServerId id : without) rest.erase(id);
  return is_majority(config, rest) && (permanent_machines(participants, without).size() >= 2 || config.runs().empty());
}

}  // namespace driftwell
