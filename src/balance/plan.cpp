#include "balance/plan.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

namespace driftwell {
namespace {

void validate_tree(const std::map<ServerId, ServerId>& parents) {
  if (parents.contains(0)) throw DataError("the relay tree names server 0");
  const auto roots = std::count_if(parents.begin(), parents.end(), [](const auto& link) { return link.second == 0; });
  if (!parents.empty() && roots != 1) throw DataError("the relay tree has {} roots", roots);

  std::unordered_set<ServerId> rooted{0};
  std::vector<ServerId> path;
  for (const auto& link : parents) {
    path.clear();
    for (ServerId server = link.first; !rooted.contains(server);) {
      const auto above = parents.find(server);
      if (above == parents.end()) throw DataError("relay {:08x} is not in the tree", server);
      if (path.size() == parents.size()) throw DataError("the relay tree has a cycle");
      path.push_back(server);
      server = above->second;
    }
    rooted.insert(path.begin(), path.end());
  }
}

void validate_holders(const SlicePlan& slice, const Plan& plan) {
  std::vector<ServerId> holders = slice.backups;
  holders.push_back(slice.owner);
  std::sort(holders.begin(), holders.end());
  if (std::adjacent_find(holders.begin(), holders.end()) != holders.end()) {
    throw DataError("slice {} has the same holder twice", slice.id);
  }
  for (const ServerId holder : holders) {
    if (!plan.parents.contains(holder)) throw DataError("a holder of slice {} is not in the relay tree", slice.id);
  }
}

}  // namespace

bool holds(const SlicePlan& slice, ServerId server) {
  return slice.owner == server || std::count(slice.backups.begin(), slice.backups.end(), server) > 0;
}

void validate(const Plan& plan) {
  validate_tree(plan.parents);
  std::unordered_set<SliceId> ids;
  for (size_t i = 0; i < plan.slices.size(); ++i) {
    const SlicePlan& slice = plan.slices[i];
    if (i == 0 && slice.from != Key{}) throw DataError("the first slice does not start at the zero key");
    if (i > 0 && slice.from <= plan.slices[i - 1].from) throw DataError("the cuts do not rise at slice {}", slice.id);
    if (!ids.insert(slice.id).second) throw DataError("slice {} is listed twice", slice.id);
    validate_holders(slice, plan);
  }
}

void validate_transition(const Plan& current, const Plan& next) {
  validate(next);
  std::unordered_map<SliceId, const SlicePlan*> before;
  for (const SlicePlan& slice : current.slices) {
    before[slice.id] = &slice;
    if (!next.parents.contains(slice.owner)) throw DataError("the owner of slice {} left the tree too soon", slice.id);
  }
  for (const SlicePlan& slice : next.slices) {
    const auto old = before.find(slice.id);
    if (old != before.end() && !holds(*old->second, slice.owner)) {
      throw DataError("the new owner of slice {} does not hold it", slice.id);
    }
  }
}

}  // namespace driftwell
