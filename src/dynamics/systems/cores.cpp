#include "dynamics/systems/cores.h"

#include "dynamics/unbinding.h"

namespace driftwell {
namespace {

constexpr size_t kMostInCore = 128;
constexpr size_t kShareInCore = 4;
// The median of n bodies errs by about 1.4 median distances over the root of n. This allows two and a half such errors.
constexpr double kNoiseOfAMedian = 3.5;

double median_distance(std::span<const Body> bodies, Vector Phase::*vector, const Phase& middle) {
  std::vector<double> distances;
  for (const Body& body : bodies) distances.push_back(distance(body.*vector, middle.*vector));
  std::ranges::sort(distances);
  return distances[distances.size() / 2];
}

}  // namespace

std::vector<size_t> most_bound(const Well& well, std::span<const Body> bodies) {
  std::vector<double> energies(bodies.size());
  std::ranges::transform(bodies, energies.begin(), [&](const Body& body) { return well.energy_of(body); });
  return least_of(energies, std::clamp(bodies.size() / kShareInCore, kFewestInASystem, kMostInCore));
}

Core core_of(std::span<const Body> bodies) {
  const Phase middle = median_of(bodies);
  return {middle, median_distance(bodies, &Phase::position, middle), median_distance(bodies, &Phase::velocity, middle),
          bodies.size()};
}

Phase middle_of_remaining(std::vector<Body> bodies) {
  constexpr size_t kDroppedAtOnce = 8;  // One in so many.
  const size_t fewest = std::max(kFewestInASystem / 2, bodies.size() / 3);
  while (bodies.size() > fewest)
    bodies = nearest_of(bodies, median_of(bodies).position, bodies.size() - 1 - bodies.size() / kDroppedAtOnce);
  return mean_of(bodies);
}

bool coincide(const Core& a, const Core& b) {
  const auto is_within = [&](Vector Phase::*vector, double Core::*size) {
    const double noise = kNoiseOfAMedian * std::sqrt(a.*size * a.*size / static_cast<double>(a.count) +
                                                     b.*size * b.*size / static_cast<double>(b.count));
    return distance(a.middle.*vector, b.middle.*vector) <= std::max(std::min(a.*size, b.*size), noise);
  };
  return is_within(&Phase::position, &Core::radius) && is_within(&Phase::velocity, &Core::speed);
}

bool moves_with(const Core& core, const Vector& velocity) {
  const double noise = kNoiseOfAMedian * core.speed / std::sqrt(static_cast<double>(core.count));
  return distance(core.middle.velocity, velocity) <= noise;
}

}  // namespace driftwell
