#include "query/pool/step_map.h"

#include <algorithm>
#include <unordered_map>

#include "store/wire.h"

namespace driftwell {
namespace {

struct Copies {
  SliceInfo info;
  std::vector<ServerId> holders;
};
using Slices = std::map<SliceId, Copies>;

std::map<Version, Slices> by_version(const pb::PartialResult& inventory, RunId run, Step step) {
  std::map<Version, Slices> versions;
  for (const auto& holdings : inventory.holdings()) {
    for (const pb::SliceInfo& wire : holdings.slices()) {
      const SliceInfo info = from_wire(wire);
      if (info.version.run != run || info.version.step != step || info.tally.count == 0) continue;
      Copies& copies = versions[info.version].try_emplace(info.slice, Copies{info}).first->second;
      if (copies.info.tally == info.tally) copies.holders.push_back(holdings.server());
    }
  }
  return versions;
}

// Of the slice that has fewest; 0 unless the slices are the whole world.
size_t fewest_copies(const Slices& slices, const Tally& whole) {
  Tally sum;
  size_t fewest = SIZE_MAX;
  for (const auto& [id, copies] : slices) {
    sum += copies.info.tally;
    fewest = std::min(fewest, copies.holders.size());
  }
  return sum == whole ? fewest : 0;
}

void describe(Copies& copies, ServerId owner, const Grid& grid, pb::StepMap::Slice& slice) {
  slice.set_id(copies.info.slice);
  slice.set_count(copies.info.tally.count);
  for (const GridVector& corner : {copies.info.box.low, copies.info.box.high}) {
    for (int axis = 0; axis < 3; ++axis) slice.add_box(grid.position(axis, corner[axis]));
  }
  // Everyone asks the owner first, so a slice is rebuilt on one server only, and the balancer has evened those out.
  std::sort(copies.holders.begin(), copies.holders.end(),
            [&](ServerId a, ServerId b) { return std::pair(a != owner, a) < std::pair(b != owner, b); });
  slice.mutable_holders()->Assign(copies.holders.begin(), copies.holders.end());
}

}  // namespace

std::optional<pb::StepMap> map_step(const PoolView& view, const pb::Commit& commit,
                                    const pb::PartialResult& inventory) {
  std::map<Version, Slices> versions = by_version(inventory, view.run().id(), Step{commit.step()});
  auto best = versions.end();
  size_t best_copies = 1;
  for (auto version = versions.begin(); version != versions.end(); ++version) {
    const size_t copies = fewest_copies(version->second, from_wire(commit.tally()));
    if (copies < best_copies) continue;
    best = version;
    best_copies = copies;
  }
  if (best == versions.end()) return std::nullopt;

  std::unordered_map<SliceId, ServerId> owners;
  for (const SlicePlan& slice : view.plan->slices) owners[slice.id] = slice.owner;
  const Grid grid = from_wire(view.run().physics()).grid;
  pb::StepMap map;
  *map.mutable_version() = to_wire(best->first);
  for (auto& [id, copies] : best->second) describe(copies, owners[id], grid, *map.add_slices());
  return map;
}

std::vector<pb::Share> first_holders(const pb::StepMap& map) {
  std::map<ServerId, pb::Share> shares;
  for (const pb::StepMap::Slice& slice : map.slices()) shares[slice.holders(0)].add_slices(slice.id());
  std::vector<pb::Share> listed;
  for (auto& [server, share] : shares) {
    share.set_server(server);
    listed.push_back(std::move(share));
  }
  return listed;
}

}  // namespace driftwell
