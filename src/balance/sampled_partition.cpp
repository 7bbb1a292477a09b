#include "balance/sampled_partition.h"

#include <cmath>
#include <map>

namespace driftwell::balance {
namespace {

constexpr double kChanceDeviations = 3;

// A share is then right within 3%, or 6% in a pool of 600.
constexpr double kKeysForAServer = 1024;
constexpr double kMaxKeys = 160000;  // About 1 MB for the leader to take in, while all wait.

// New cuts move most particles, which takes longer than waiting for a server with this much over its share.
constexpr double kBearableExcess = 1.2;

// How many particles lie before a key, as far as the cells tell.
class Ranks {
 public:
  struct Bounds {
    double least = 0;
    double most = 0;
  };

  explicit Ranks(const std::vector<Cell>& cells) : cells_(cells) {
    for (const Cell& cell : cells) sums_.push_back(sums_.back() + cell.count);
  }

  double total() const { return sums_.back(); }
  Bounds of_start(const Plan& plan, size_t slice) const {
    if (slice == plan.slices.size()) return {total(), total()};
    const Key& key = plan.slices[slice].from;
    const auto next = std::partition_point(cells_.begin(), cells_.end(), [&](const Cell& c) { return c.from < key; });
    const size_t index = next - cells_.begin();
    const bool exact = index == 0 || (next != cells_.end() && next->from == key);
    return {sums_[exact ? index : index - 1], sums_[index]};
  }

 private:
  const std::vector<Cell>& cells_;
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
    const Worker& worker = draft.workers[i];
    const double usual = fair[i] * worker.speed / worker.speed_now;  // One slow step is no reason for new cuts.
    if (owned[i] > std::min(kBearableExcess * usual, std::max(fair[i], worker.most_owned))) return false;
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

double upheaval(const std::vector<Cell>& before, const std::vector<Cell>& after, const Plan& plan) {
  const Ranks then(before);
  const Ranks now(after);
  double change = 0;
  for (size_t begin = 0, end = 0; begin < plan.slices.size(); begin = end) {
    while (end < plan.slices.size() && plan.slices[end].owner == plan.slices[begin].owner) ++end;
    const double count = now.of_start(plan, end).least - now.of_start(plan, begin).least;
    const Ranks::Bounds first = then.of_start(plan, begin);
    const Ranks::Bounds last = then.of_start(plan, end);
    const double certain = std::max(count - (last.most - first.least), (last.least - first.most) - count);
    change += std::max(0.0, certain - kChanceDeviations * std::sqrt(count + 1));
  }
  return change / std::max(now.total(), 1.0);
}

double share_to_preview(double count, size_t servers) {
  const double keys = std::min(kKeysForAServer * static_cast<double>(servers), kMaxKeys);
  return keys / std::max(count, keys);
}

Opening foresee(const Draft& draft, const Plan& current, const std::vector<Key>& preview, double count, SliceIds& ids) {
  Opening kept{.plan = current, .seating = current};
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
