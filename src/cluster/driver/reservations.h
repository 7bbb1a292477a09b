// Sets servers aside for side runs that have much to do. On shared cores, the active run waits for whichever server
// they happen to keep busiest, and its balancer sees a change of speed (journal/decisions/runs-side-by-side.md). Other
// side runs are too short to be worth moving slices for, or get by on the idle time.
#pragma once

#include "balance/balancer.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/useful_servers.h"

namespace driftwell {

// The runs of suites and submitters divide the `able` servers between them, since splitting a run costs CPU time. One
// that is under way keeps its `present` number until that is wrong by a factor of two.
size_t part_of_servers(const pb::ClusterConfig& config, const pb::Run& run, size_t able, size_t present);

// The runs of all suites and submitters share the reservation 0. Any other run's has its ID.
inline RunId reservation_of(const pb::Run& run) { return is_one_of_many(run) ? 0 : run.id(); }

struct ServerClaim {
  size_t servers = 0;
  bool is_worth_moving = false;  // Otherwise it only keeps the servers that it has.
};
// The claims leave the active run a quarter of the `able` servers, or else there are none. `particle_weight` is that of
// NodeOptions.
std::map<RunId, ServerClaim> claims_on_servers(const pb::ClusterConfig& config, const Histories& histories,
                                               const std::vector<ServerTraits>& able, uint64_t particle_weight);

}  // namespace driftwell
