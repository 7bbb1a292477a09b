#include "query/engine/step_map.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <set>
#include <unordered_map>

#include "cluster/catalog/bars.h"
#include "store/whole_version.h"
#include "store/wire.h"

namespace driftwell {
namespace {

std::map<Version, std::vector<Listing>> by_version(const pb::Inventory& inventory, const PoolView& view, Step step) {
  const RunId run = view.run().id();
  const std::set<ServerId> barred = barred_servers(*view.config);
  std::map<Version, std::vector<Listing>> versions;
  for (const auto& holdings : inventory.holdings()) {
    if (barred.contains(holdings.server())) continue;
    for (const pb::SliceInfo& wire : holdings.slices()) {
      const SliceInfo info = from_wire(wire);
      if (info.version.run != run || info.version.step != step || info.tally.count == 0) continue;
      versions[info.version].push_back({holdings.server(), info});
    }
  }
  return versions;
}

size_t fewest_copies(const HeldSlices& slices) {
  size_t fewest = SIZE_MAX;
  for (const auto& [id, copies] : slices) fewest = std::min(fewest, copies.holders.size());
  return fewest;
}

// A float that is certainly no further from `toward` than the value is.
float round_outward(double value, float toward) {
  return std::nextafter(static_cast<float>(std::clamp<double>(value, -FLT_MAX, FLT_MAX)), toward);
}

using Copies = std::set<std::pair<SliceId, ServerId>>;

// The copies of that version whose indices `listed` gives for each server's holdings.
template <class Listed>
Copies copies_listed(const pb::Inventory& inventory, const Version& version, const Listed& listed) {
  Copies copies;
  for (const auto& holdings : inventory.holdings()) {
    for (const uint32_t index : listed(holdings)) {
      if (index >= static_cast<uint32_t>(holdings.slices_size())) continue;
      const pb::SliceInfo& slice = holdings.slices(static_cast<int>(index));
      if (from_wire(slice.version()) == version) copies.emplace(slice.slice(), holdings.server());
    }
  }
  return copies;
}

// Puts first the holder that is to serve each slice. That is the one that computed it, since only that one indexes it
// unasked. A server that has restarted no longer knows what it computed, but it still has the indexed base.
void choose_holders(const PoolView& view, const pb::Inventory& inventory, const Version& version, HeldSlices& slices) {
  const Copies made_here = copies_listed(inventory, version, [](const auto& of) { return of.made_here(); });
  const Copies with_base = copies_listed(inventory, version, [](const auto& of) { return of.with_base(); });
  std::unordered_map<SliceId, ServerId> owners;
  for (const SlicePlan& slice : view.plan->slices) owners[slice.id] = slice.owner;
  const std::set<ServerId> faulty = faulty_servers(*view.config);
  const auto is_faulty = [&](ServerId server) { return faulty.contains(server); };
  for (auto& [id, copies] : slices) {
    // Both servers of an undecided dispute have failed their audit, and they may be all that the pool has.
    if (!std::ranges::all_of(copies.holders, is_faulty)) std::erase_if(copies.holders, is_faulty);
    std::ranges::sort(copies.holders, {}, [&, slice = id](ServerId server) {
      const std::pair copy(slice, server);
      return std::tuple(!made_here.contains(copy), !with_base.contains(copy), server != owners[slice], server);
    });
  }
}

void describe(const HeldSlice& copies, const Grid& grid, pb::StepMap::Slice& slice) {
  slice.set_id(copies.info.slice);
  slice.set_count(copies.info.tally.count);
  const GridBox& box = copies.info.box;
  for (int axis = 0; axis < 3; ++axis) slice.add_box(round_outward(grid.position(axis, box.low[axis]), -INFINITY));
  for (int axis = 0; axis < 3; ++axis) slice.add_box(round_outward(grid.position(axis, box.high[axis]), INFINITY));
  slice.mutable_holders()->Assign(copies.holders.begin(), copies.holders.end());
}

}  // namespace

std::optional<pb::StepMap> map_step(const PoolView& view, const pb::Commit& commit, const pb::Inventory& inventory) {
  std::optional<std::pair<Version, HeldSlices>> best;
  for (const auto& [version, listings] : by_version(inventory, view, Step{commit.step()})) {
    std::optional<HeldSlices> slices = whole_slices(listings, from_wire(commit.tally()));
    if (slices && (!best || fewest_copies(*slices) >= fewest_copies(best->second)))
      best = {version, std::move(*slices)};
  }
  if (!best) return std::nullopt;

  choose_holders(view, inventory, best->first, best->second);
  const Grid grid = from_wire(view.run().physics()).grid;
  pb::StepMap map;
  *map.mutable_version() = to_wire(best->first);
  *map.mutable_tally() = commit.tally();
  for (const auto& [id, copies] : best->second) describe(copies, grid, *map.add_slices());
  return map;
}

bool is_map_of(const pb::StepMap& map, const StepKey& key, const pb::Commit& commit) {
  uint64_t particles = 0;
  for (int index = 0; index < map.slices_size(); ++index) {
    const pb::StepMap::Slice& slice = map.slices(index);
    if (slice.holders().empty() || (index > 0 && map.slices(index - 1).id() >= slice.id())) return false;
    particles += slice.count();
  }
  return StepKey{map.version().run(), Step{map.version().step()}} == key && particles == commit.tally().count() &&
         from_wire(map.tally()) == from_wire(commit.tally());
}

const pb::StepMap::Slice* find_slice(const pb::StepMap& map, SliceId id) {
  const auto found = std::partition_point(map.slices().begin(), map.slices().end(),
                                          [&](const pb::StepMap::Slice& slice) { return slice.id() < id; });
  return found == map.slices().end() || found->id() != id ? nullptr : &*found;
}

std::map<ServerId, pb::Share> first_holders(const pb::StepMap& map) {
  std::map<ServerId, pb::Share> shares;
  for (const pb::StepMap::Slice& slice : map.slices()) shares[slice.holders(0)].add_parts()->set_slice(slice.id());
  return shares;
}

}  // namespace driftwell
