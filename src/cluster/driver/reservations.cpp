#include "cluster/driver/reservations.h"

#include <algorithm>
#include <cmath>

#include "cluster/catalog/submitters.h"

namespace driftwell {

size_t part_of_servers(const pb::ClusterConfig& config, const pb::Run& run, size_t able, size_t present) {
  if (!is_one_of_many(run)) return able;
  const auto is_beside_it = [&](const pb::Run& other) {
    return !other.has_suspended_at() && is_one_of_many(other) && other.id() != run.id();
  };
  const auto others = static_cast<size_t>(std::ranges::count_if(config.runs(), is_beside_it));
  const size_t part = (able + others) / (1 + others);
  return part < 2 * present && present < 2 * part ? present : part;
}

std::map<RunId, ServerClaim> claims_on_servers(const pb::ClusterConfig& config, const Histories& histories,
                                               const std::vector<ServerTraits>& able, uint64_t particle_weight) {
  constexpr double kStepsWorthMoving = 100;  // Of the active run. Moving a slice and back costs the bytes of about 40.
  const pb::Run& active = active_run(config);
  if (able.size() < 2 * kMinServersOfARun || !wants_steps(active, history_of(histories, active.id()))) return {};
  double cores = 0;
  for (const ServerTraits& server : able) cores += server.threads;

  struct Demand {
    double share = 0, steps = 0, particles = HUGE_VAL;
    size_t useful = 0;
    bool has_queue = false;
  };
  std::map<RunId, Demand> demands;
  for (const pb::Run& run : config.runs()) {
    const History& history = history_of(histories, run.id());
    if (run.hidden() || !is_side_run(run) || !wants_steps(run, history)) continue;
    Demand& demand = demands[reservation_of(run)];
    const uint64_t last_step = run.has_last_step() ? run.last_step() : UINT64_MAX;
    demand.steps += static_cast<double>(last_step - newest_or_first(run, history).value);
    if (run.has_suspended_at()) {
      demand.has_queue = demand.has_queue || run.submitter().empty() || limits_of(config, run.submitter());
      continue;
    }
    const double limit = limits_of(config, run.submitter()).value_or(pb::Submitter()).cores();
    const double most = run.submitter().empty() ? 1 : std::min(kShareOfSubmitters, limit > 0 ? limit / cores : 1);
    const uint64_t particles = particles_of(config, histories, run);
    demand.share = std::max(demand.share, std::min(run.share(), most));
    demand.particles = std::min(demand.particles, static_cast<double>(particles));
    demand.useful += useful_servers(particles * particle_weight);
  }

  const auto servers = static_cast<double>(able.size());
  const double particles_a_server = static_cast<double>(particles_of(config, histories, active)) / servers;
  std::map<RunId, ServerClaim> claims;
  size_t taken = 0;
  for (const auto& [id, demand] : demands) {
    const auto count = static_cast<size_t>(demand.share * servers + 0.01);
    const bool keeps_them_busy = id == 0 ? demand.has_queue : demand.useful >= count;
    if (count < kMinServersOfARun || !keeps_them_busy) continue;
    ServerClaim& claim = claims[id] = {std::min(count, demand.useful)};
    claim.is_worth_moving =
        demand.steps * demand.particles >= kStepsWorthMoving * particles_a_server * static_cast<double>(claim.servers);
    taken += claim.servers;
  }
  if (taken + std::max(kMinServersOfARun, able.size() / 4) > able.size()) claims.clear();
  return claims;
}

}  // namespace driftwell
