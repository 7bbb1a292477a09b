#include "balance/estimate/outliers.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace driftwell::balance {
namespace {

constexpr size_t kFewestServers = 32;   // In a smaller pool, even one server is too large a part of the whole.
constexpr double kSpeedGivenUp = 0.02;  // At most, of the whole pool's.
constexpr double kLowestCeiling = 1.3;  // Over the mean speed.

// The lowest level above which the speeds add up to no more than `excess`. They must fall.
double ceiling_of(const std::vector<double>& speeds, double excess) {
  double sum = 0;
  for (size_t above = 1; above < speeds.size(); ++above) {
    sum += speeds[above - 1];
    const double ceiling = (sum - excess) / static_cast<double>(above);
    if (ceiling >= speeds[above]) return ceiling;
  }
  return speeds.back();
}

}  // namespace

std::vector<SpeedEstimate> without_outliers(std::vector<SpeedEstimate> estimates) {
  std::vector<double> speeds;
  for (const SpeedEstimate& estimate : estimates) {
    if (estimate.fitness == Fitness::fit) speeds.push_back(estimate.lasting_speed);
  }
  if (speeds.size() < kFewestServers) return estimates;
  std::ranges::sort(speeds, std::greater());
  const double total = std::accumulate(speeds.begin(), speeds.end(), 0.0);
  const double ceiling =
      std::max(ceiling_of(speeds, kSpeedGivenUp * total), kLowestCeiling * total / static_cast<double>(speeds.size()));
  for (SpeedEstimate& estimate : estimates) {
    if (estimate.lasting_speed <= ceiling) continue;
    estimate.speed = std::min(estimate.speed, ceiling);
    estimate.lasting_speed = ceiling;
  }
  return estimates;
}

}  // namespace driftwell::balance
