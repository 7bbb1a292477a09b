#include "dynamics/weights.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>

namespace driftwell {
namespace {

constexpr size_t kMostDominating = 3;
constexpr double kGreatestShare = 1.0 / 2000;  // One particle is then at most a hundredth of a core.
// The mean velocity of such a core has a few percent of the dispersion as noise.
constexpr size_t kCoresInASystem = 20;

}  // namespace

double effective_count(std::span<const double> masses) {
  const double total = std::accumulate(masses.begin(), masses.end(), 0.0);
  if (!(total > 0)) return 0;
  double squared_shares = 0;
  for (const double mass : masses) squared_shares += (mass / total) * (mass / total);
  return 1 / squared_shares;
}

bool is_dominated(std::span<const double> masses) {
  const double count = effective_count(masses);
  return count > 0 && count < kMostDominating + 1;
}

std::vector<double> weights_of(std::span<const double> masses) {
  // The few heaviest are left out of the total, so that a black hole does not raise the limit.
  std::array<double, kMostDominating + 1> heaviest{};
  std::ranges::partial_sort_copy(masses, heaviest, std::greater());
  double total = 0;
  for (const double mass : masses) total += std::min(mass, heaviest.back());
  std::vector<double> weights(masses.begin(), masses.end());
  if (total == 0) return weights;
  for (double& weight : weights) weight = std::min(weight, kGreatestShare * total);
  return weights;
}

size_t size_of_core(std::span<const double> weights, size_t fewest) {
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  double share = 0, squared_shares = 0;
  for (size_t count = 1; count < weights.size() && total > 0; ++count) {
    const double next = weights[count - 1] / total;
    share += next;
    squared_shares += next * next;
    const bool is_large = count >= weights.size() / kCoresInASystem || share * kCoresInASystem >= 1;
    const bool is_quiet = share * share > (static_cast<double>(fewest) - 0.5) * squared_shares;
    if (is_large && is_quiet) return count;
  }
  return weights.size();
}

std::vector<double> weights_in_core(std::span<const double> weights) {
  std::vector<double> limited(weights.begin(), weights.end());
  std::ranges::sort(limited);
  double left = std::accumulate(limited.begin(), limited.end(), 0.0) / 2, median = 0;
  for (size_t k = 0; k < limited.size() && left > 0; ++k) left -= median = limited[k];
  std::ranges::transform(weights, limited.begin(), [&](double weight) { return std::min(weight, median); });
  return limited;
}

}  // namespace driftwell
