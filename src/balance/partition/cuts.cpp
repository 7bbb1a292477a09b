#include "balance/partition/cuts.h"

#include <algorithm>
#include <cmath>

namespace driftwell::balance {
namespace {

std::vector<double> negated(std::vector<double> values) {
  for (double& value : values) value = -value;
  return values;
}

}  // namespace

std::vector<double> with_gaps_at_most(const std::vector<double>& places, const std::vector<double>& limits) {
  return negated(with_gaps_at_least(negated(places), negated(limits)));
}

// With the limits before it taken off each place, the places must not fall. That is isotonic regression, which pooling
// adjacent violators solves in one pass (Ayer and others, 1955).
std::vector<double> with_gaps_at_least(const std::vector<double>& places, const std::vector<double>& limits) {
  struct Pool {
    double mean;
    double size;
  };
  std::vector<double> offsets{0};
  for (const double limit : limits) offsets.push_back(offsets.back() + limit);
  std::vector<Pool> pools;
  for (size_t i = 1; i < limits.size(); ++i) {
    Pool pool{places[i] - offsets[i], 1};
    for (; !pools.empty() && pools.back().mean > pool.mean; pools.pop_back()) {
      pool.size += pools.back().size;
      pool.mean += (pools.back().mean - pool.mean) * pools.back().size / pool.size;
    }
    pools.push_back(pool);
  }

  std::vector<double> result{places.front()};
  for (const Pool& pool : pools) {
    const double level = std::min(std::max(pool.mean, places.front()), places.back() - offsets.back());
    for (auto left = static_cast<size_t>(pool.size); left > 0; --left) result.push_back(level + offsets[result.size()]);
  }
  result.push_back(places.back());
  return result;
}

double time_to_do(double work, const std::function<double(double)>& work_done_by) {
  double low = 1e-9;
  double high = 1e9;
  for (int i = 0; i < 40; ++i) {
    const double middle = std::sqrt(low * high);
    (work_done_by(middle) < work ? low : high) = middle;
  }
  return high;
}

}  // namespace driftwell::balance
