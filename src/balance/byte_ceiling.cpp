#include "balance/byte_ceiling.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "balance/params.h"

namespace driftwell::balance {
namespace {

class WeightedValues {
 public:
  void add(double value, double weight) {
    if (!(weight > 0) || !std::isfinite(value)) return;
    values_.emplace_back(value, weight);
    total_weight_ += weight;
  }
  size_t size() const { return values_.size(); }
  double total_weight() const { return total_weight_; }

  // There must be a value.
  double quantile(double share) {
    std::ranges::sort(values_);
    double left = share * total_weight_;
    for (const auto& [value, weight] : values_) {
      if ((left -= weight) <= 0) return value;
    }
    return values_.back().first;
  }

 private:
  std::vector<std::pair<double, double>> values_;
  double total_weight_ = 0;
};

}  // namespace

double byte_ceiling(const Draft& draft) {
  WeightedValues speeds;
  for (const Worker& worker : draft.workers) {
    if (worker.may_own()) speeds.add(worker.lasting_speed, worker.lasting_speed);
  }
  if (speeds.size() < kFewestServersForACeiling) return HUGE_VAL;

  WeightedValues particles_for_work;
  double all_work = 0;
  for (const DraftSlice& slice : draft.slices) {
    double count = 0, work = 0;
    for (size_t bin = slice.begin; bin < slice.end; ++bin) {
      count += draft.bins[bin].count;
      work += draft.bins[bin].work;
    }
    particles_for_work.add(count / work, count);
    all_work += work;
  }
  if (particles_for_work.size() == 0) return HUGE_VAL;

  // Where many particles are far cheaper than the rest, their owners must have many, or the others would be too few.
  const double particles = std::max(kCeilingOverShare * particles_for_work.total_weight(),
                                    kCeilingOverCheapShare * all_work * particles_for_work.quantile(kCeilingQuantile));
  return particles * speeds.quantile(kCeilingQuantile) / speeds.total_weight();
}

}  // namespace driftwell::balance
