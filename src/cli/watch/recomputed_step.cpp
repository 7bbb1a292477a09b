#include "cli/watch/recomputed_step.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "cli/admin/second_opinion.h"
#include "dynamics/serial_run.h"
#include "gravity/tree/cell.h"

namespace driftwell {
namespace {

constexpr std::chrono::minutes kLongestRecomputation(8);  // The step's pin lasts ten.
// A liar's particles pull wrongly on all others, but that is a far smaller error as long as the step is short beside
// the orbits. It is taken for short if so few of the forces change by half.
constexpr double kMostChangedForces = 0.1;
constexpr double kCulpritOverOthers = 4;  // Of the median errors.

template <class Triple, class Difference>
double distance(const Triple& a, const Triple& b, const Difference& difference) {
  return std::hypot(difference(a[0], b[0]), difference(a[1], b[1]), difference(a[2], b[2]));
}
double distance(const GridVector& a, const GridVector& b) {
  return distance(a, b, [](int64_t from, int64_t to) { return fmm::steps_beyond(from, to); });
}
double distance(const Force& a, const Force& b) {
  return distance(a.acceleration, b.acceleration, std::minus<double>());
}

struct Recomputation {
  Particles particles;
  Tally tally;
  std::vector<Force> forces;  // The first substep's, in the order of the particles.
  bool is_short = true;
};

Recomputation recompute(RemoteStep& step) {
  const Physics& physics = step.physics();
  SerialRun run(physics, step.fetch_step_before());
  const auto deadline = std::chrono::steady_clock::now() + kLongestRecomputation;
  Recomputation result;
  for (uint32_t substep = 0; substep < physics.substeps; ++substep) {
    if (std::chrono::steady_clock::now() > deadline)
      throw Inconclusive("this machine needs over {} minutes for the substeps of one step",
                         kLongestRecomputation.count());
    run.drift();
    const std::span<const Force> forces = run.compute_forces();
    if (substep == 0) result.forces.assign(forces.begin(), forces.end());
    double changed = 0;
    for (size_t i = 0; i < forces.size(); ++i)
      changed += 2 * distance(forces[i], result.forces[i]) > distance(result.forces[i], Force{}) ? 1 : 0;
    result.is_short &= changed <= kMostChangedForces * static_cast<double>(forces.size());
    result.tally = run.kick_and_drift().tally;
  }
  result.particles = run.particles();
  return result;
}

// Each error is the mean acceleration that would explain a particle's place and velocity, over its true one.
std::map<ServerId, std::vector<double>> errors_by_server(RemoteStep& step, const Recomputation& truth) {
  const Physics& physics = step.physics();
  const double time = std::abs(physics.time_since_start(1)), unit = force_units(physics).acceleration;
  absl::flat_hash_map<uint64_t, uint32_t> places(truth.particles.size());
  for (uint32_t i = 0; i < truth.particles.size(); ++i) places[truth.particles.id[i]] = i;
  const auto error_of = [&](const Particle& stored) -> double {
    const auto place = places.find(stored.id);
    if (place == places.end()) return INFINITY;
    const Particle right = truth.particles.get(place->second);
    const double speed = std::max(distance(stored.velocity, right.velocity) * physics.grid.velocity_unit,
                                  distance(stored.position, right.position) * physics.grid.position_unit / time);
    return speed / time / (unit * distance(truth.forces[place->second], Force{}) + least_judged_pull(physics));
  };
  std::map<ServerId, std::vector<double>> errors;
  for (const auto& [id, slice] : step.slices()) {
    const Particles stored = step.fetch(id);
    for (size_t i = 0; i < stored.size(); ++i) errors[slice.owner].push_back(error_of(stored.get(i)));
  }
  return errors;
}

}  // namespace

StepCheck check_by_recomputing(const PoolServers& servers, RemoteStep& step) {
  Tally stored;
  std::set<ServerId> owners, unconfirmed;
  for (const auto& [id, slice] : step.slices()) {
    stored += slice.after;
    owners.insert(slice.owner);
    if (!slice.is_held_by_owner) unconfirmed.insert(slice.owner);
  }
  require_memory_to_compute(stored.count);
  const Recomputation truth = recompute(step);
  if (truth.tally == stored) return {.passed = owners, .first_sample = {.count = stored.count}};

  std::map<ServerId, KickErrors> errors;
  std::vector<double> all;
  for (auto& [server, relative] : errors_by_server(step, truth)) {
    all.insert(all.end(), relative.begin(), relative.end());
    errors[server] = summarize_errors(step.physics(), std::move(relative));
  }
  // Nobody passes a step that is wrong, since a branch must start before it.
  StepCheck check{.first_sample = summarize_errors(step.physics(), std::move(all))};
  for (const auto& suspect : errors) {
    const auto is_outdone = [&](const auto& other) {
      return servers.get(other.first).lab == servers.get(suspect.first).lab ||
             suspect.second.median > kCulpritOverOthers * other.second.median;
    };
    if (truth.is_short && suspect.second.is_conclusive() && std::ranges::all_of(errors, is_outdone))
      check.wrong.push_back({suspect.first, suspect.second, !unconfirmed.contains(suspect.first), std::nullopt});
  }
  if (check.wrong.empty()) {
    throw Inconclusive(
        "this machine has computed step {} again and got other particles, but no lab stands out as the cause",
        step.number().value);
  }
  check.suspects = check.wrong.size();
  return check;
}

}  // namespace driftwell
