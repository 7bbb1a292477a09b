#include "balance/partition/sampled_partition.h"

#include <cmath>
#include <map>

namespace driftwell::balance {
namespace {

// How many particles lie before a key, as far as the bins tell.
class Ranks {
 public:
  struct Bounds {
    double least = 0;
    double most = 0;
  };

  explicit Ranks(const std::vector<Bin>& bins) : bins_(bins) {
    for (const Bin& bin : bins) sums_.push_back(sums_.back() + bin.count);
  }

  double total() const { return sums_.back(); }
  Bounds of_start(const Plan& plan, size_t slice) const {
    if (slice == plan.slices.size()) return {total(), total()};
    const Key& key = plan.slices[slice].from;
    const auto next = std::partition_point(bins_.begin(), bins_.end(), [&](const Bin& c) { return c.from < key; });
    const size_t index = next - bins_.begin();
    const bool exact = index == 0 || (next != bins_.end() && next->from == key);
    return {sums_[exact ? index : index - 1], sums_[index]};
  }

 private:
  const std::vector<Bin>& bins_;
  std::vector<double> sums_{0};
};

// The first of the preview's keys in each slice, and then their number.
std::vector<size_t> first_keys(const Plan& plan, const std::vector<Key>& preview) {
  std::vector<size_t> firsts;
  for (const SlicePlan& slice : plan.slices) {
    firsts.push_back(std::lower_bound(preview.begin(), preview.end(), slice.from) - preview.begin());
  }
  firsts.push_back(preview.size());
  return firsts;
}

bool is_bearable(const Draft& draft, const Opening& kept, double count) {
  std::vector<double> owned(draft.workers.size());
  for (size_t i = 0; i < kept.counts.size(); ++i) owned.at(draft.find(kept.plan.slices[i].owner)) += kept.counts[i];
  const std::vector<double> fair = fair_counts(draft, std::max(count, 1.0));
  for (size_t i = 0; i < owned.size(); ++i) {
    const double limit = std::min(kBearableExcess * fair[i], std::max(fair[i], draft.workers[i].max_owned));
    if (owned[i] > limit) return false;
  }
  return true;
}

// Each new slice takes the name and the backups of an old one with the same owner. Best is the one that lies over its
// middle, since the particles that stay in a slice are not sent to its backups again.
void inherit(const Plan& current, const std::vector<Key>& preview, Plan& plan) {
  std::map<ServerId, std::map<Key, const SlicePlan*>> unclaimed;
  for (const SlicePlan& slice : current.slices) unclaimed[slice.owner][slice.from] = &slice;
  const auto claim = [&](SlicePlan& slice, Key from) {
    const auto old = unclaimed[slice.owner].extract(from);
    if (old) slice = {old.mapped()->id, slice.from, slice.owner, old.mapped()->backups};
    return !old.empty();
  };

  const std::vector<size_t> firsts = first_keys(plan, preview);
  std::vector<SlicePlan*> nameless;
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    const Key middle = firsts[i] < firsts[i + 1] ? preview[(firsts[i] + firsts[i + 1]) / 2] : plan.slices[i].from;
    const auto after = std::partition_point(current.slices.begin(), current.slices.end(),
                                            [&](const SlicePlan& old) { return old.from <= middle; });
    if (!claim(plan.slices[i], std::prev(after)->from)) nameless.push_back(&plan.slices[i]);
  }
  for (SlicePlan* slice : nameless) {
    if (const auto& left = unclaimed[slice->owner]; !left.empty()) claim(*slice, left.begin()->first);
  }
}

}  // namespace

double net_churn(const std::vector<Bin>& before, const std::vector<Bin>& after, const Plan& plan) {
  const Ranks then(before);
  const Ranks now(after);
  double change = 0;
  for (size_t begin = 0, end = 0; begin < plan.slices.size(); begin = end) {
    while (end < plan.slices.size() && plan.slices[end].owner == plan.slices[begin].owner) ++end;
    const double count = now.of_start(plan, end).least - now.of_start(plan, begin).least;
    const Ranks::Bounds first = then.of_start(plan, begin);
    const Ranks::Bounds last = then.of_start(plan, end);
    const double certain = std::max(count - (last.most - first.least), (last.least - first.most) - count);
    // Chance explains up to three standard deviations.
    change += std::max(0.0, certain - 3 * std::sqrt(count + 1));
  }
  return change / std::max(now.total(), 1.0);
}

Opening partition_preview(const Draft& draft, const Plan& current, const std::vector<Key>& preview, double count,
                          SliceIds& ids) {
  Opening kept{.plan = current, .former_plan = current};
  const std::vector<size_t> firsts = first_keys(current, preview);
  const double weight = count / std::max(static_cast<double>(preview.size()), 1.0);
  for (size_t i = 0; i < current.slices.size(); ++i) {
    kept.counts.push_back(weight * static_cast<double>(firsts[i + 1] - firsts[i]));
  }
  if (is_bearable(draft, kept, count)) return kept;

  Opening fresh = divide_sample(draft, preview, static_cast<uint64_t>(count), ids);
  inherit(current, preview, fresh.plan);
  return fresh;
}

}  // namespace driftwell::balance
