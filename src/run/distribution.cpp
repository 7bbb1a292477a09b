#include "run/distribution.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "run/params.h"

namespace driftwell {
namespace {

// The ranges of one plan that a range of another overlaps.
struct Overlap {
  size_t first;
  size_t last;
};

std::vector<Overlap> overlaps(const std::vector<Key>& old_starts, const std::vector<Key>& new_starts) {
  std::vector<Overlap> result;
  size_t range = 0;
  for (size_t old = 0; old < old_starts.size(); ++old) {
    while (range + 1 < new_starts.size() && new_starts[range + 1] <= old_starts[old]) ++range;
    const size_t first = range;
    const bool is_last = old + 1 == old_starts.size();
    while (range + 1 < new_starts.size() && (is_last || new_starts[range + 1] < old_starts[old + 1])) ++range;
    result.push_back({first, range});
  }
  return result;
}

// For each owner in `before`, the servers that drift its particles under the plan `after`. A slice is drifted by its
// new owner, or by its `present` one if it is dissolved.
std::map<ServerId, std::set<ServerId>> successors(const Plan& before, const Plan& present, const Plan& after) {
  std::unordered_map<SliceId, ServerId> new_owners;
  for (const SlicePlan& slice : present.slices) new_owners[slice.id] = slice.owner;
  for (const SlicePlan& slice : after.slices) new_owners[slice.id] = slice.owner;
  std::map<ServerId, std::set<ServerId>> result;
  for (const SlicePlan& slice : before.slices) {
    const auto new_owner = new_owners.find(slice.id);
    // An epoch can open without an empty slice. Nobody drifts that one, and its old owner may be gone.
    if (new_owner != new_owners.end()) result[slice.owner].insert(new_owner->second);
  }
  return result;
}

}  // namespace

Distribution::Distribution(SharedLayout layout, const std::vector<pb::DomainState>& states)
    : layout_(std::move(layout)), present_plan_(layout_->plan) {
  std::map<ServerId, const pb::DomainState*> by_server;
  for (const pb::DomainState& state : states) by_server.try_emplace(state.server(), &state);
  const auto is_state_of = [](ServerId worker, const auto& entry) { return worker == entry.first; };
  if (!std::equal(layout_->workers.begin(), layout_->workers.end(), by_server.begin(), by_server.end(), is_state_of)) {
    throw DataError("a round did not hear from exactly the workers of its step");
  }
  std::unordered_map<ServerId, int> slices_seen;
  for (const ServerId owner : layout_->decomposition->owners) {
    const int index = slices_seen[owner]++;
    if (index >= by_server.at(owner)->counts_size()) throw DataError("a worker did not count all of its slices");
    counts_.push_back(by_server.at(owner)->counts(index));
  }
  const auto check = [&](uint32_t range) {
    if (range >= counts_.size()) throw DataError("a worker names a range that the plan lacks");
    return range;
  };
  domains_.reserve(by_server.size());
  for (const auto& [server, state] : by_server) {
    for (const auto& transfer : state->unexpected()) {
      counts_[check(transfer.range())] += transfer.count();
      unexpected_.emplace_back(server, transfer.range());
    }
    for (const uint32_t range : state->reach()) check(range);
    domains_.push_back({{state->reach().begin(), state->reach().end()}, state->black_holes()});
    has_all_trees_ &= state->has_tree();
  }
}

const Distribution::Domain& Distribution::domain_of(ServerId worker) const {
  return domains_.at(std::ranges::lower_bound(layout_->workers, worker) - layout_->workers.begin());
}

Distribution Distribution::reopened(std::shared_ptr<const Plan> plan) const {
  Distribution copy = *this;
  copy.present_plan_ = std::move(plan);
  return copy;
}

uint64_t Distribution::count() const { return std::reduce(counts_.begin(), counts_.end()); }

std::vector<Bytes> Distribution::black_holes() const {
  std::vector<Bytes> parts;
  for (const Domain& domain : domains_) parts.push_back(domain.black_holes);
  return parts;
}

Forecast Distribution::for_repeat(ServerId self) const {
  Forecast forecast;
  for (const uint64_t count : counts_) forecast.ranges.push_back(RangeForecast::exactly(count));
  for (const auto& [sender, range] : unexpected_) {
    if (layout_->decomposition->owners[range] == self) forecast.senders.insert(sender);
  }
  return forecast;
}

Forecast Distribution::for_next_step(const Layout& next, ServerId self) const {
  const std::vector<ServerId>& owners = next.decomposition->owners;
  const std::vector<Overlap> overlap =
      overlaps(layout_->decomposition->cuts.starts(), next.decomposition->cuts.starts());

  Forecast forecast{.ranges = std::vector(owners.size(), RangeForecast::exactly(0))};
  for (size_t old = 0; old < overlap.size(); ++old) {
    if (overlap[old].first != overlap[old].last) continue;  // Its particles may all be on either side of a new cut.
    forecast.ranges[overlap[old].first].least_count +=
        static_cast<uint64_t>(kMinShareKept * static_cast<double>(counts_[old]));
  }
  for (const auto& [old_owner, senders] : successors(*layout_->plan, *present_plan_, *next.plan)) {
    const bool self_sends = senders.contains(self);
    bool self_receives = false;
    for (const uint32_t old : domain_of(old_owner).reach) {
      for (size_t range = overlap[old].first; range <= overlap[old].last; ++range) {
        forecast.ranges[range].is_empty = false;
        self_receives |= owners[range] == self;
        if (self_sends) forecast.receivers.insert(owners[range]);
      }
    }
    if (self_receives) forecast.senders.insert(senders.begin(), senders.end());
  }
  forecast.senders.erase(self);
  forecast.receivers.erase(self);
  return forecast;
}

}  // namespace driftwell
