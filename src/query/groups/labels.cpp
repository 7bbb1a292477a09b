#include "query/groups/labels.h"

#include <algorithm>
#include <set>

#include "dynamics/galaxy_ids.h"

namespace driftwell {

std::vector<IdRange> from_wire(const google::protobuf::RepeatedPtrField<pb::Selection::IdRange>& ranges) {
  std::vector<IdRange> listed;
  for (const pb::Selection::IdRange& range : ranges) listed.push_back({range.first(), range.last()});
  return listed;
}

pb::Selection with_ids(pb::Selection selection, const IdRange& ids) {
  if (ids == IdRange{}) return selection;
  const IdRange before =
      selection.has_id_range() ? IdRange{selection.id_range().first(), selection.id_range().last()} : IdRange{};
  selection.mutable_id_range()->set_first(std::max(before.first, ids.first));
  selection.mutable_id_range()->set_last(std::min(before.last, ids.last));
  return selection;
}

// A run of an older release has no record. Other codes put a hash or a place on a curve into an ID, whose high bits
// then take many values, or whose low bits run right up to the next value of the high ones.
std::vector<uint64_t> galaxies_among(std::span<const uint64_t> ids, std::optional<uint64_t> last_galaxy) {
  if (last_galaxy == 0) return {};
  std::set<uint64_t> galaxies;
  for (const uint64_t id : ids) {
    const uint64_t galaxy = galaxy_of(id);
    if (galaxy > last_galaxy.value_or(kHighestGalaxyNumber)) return {};
    if (!last_galaxy && id - galaxy_id_base(galaxy) > kHighestLowBitsWithoutARecord) return {};
    galaxies.insert(galaxy);
  }
  return {galaxies.begin(), galaxies.end()};
}

Labels::Labels(std::span<const IdRange> named, std::span<const uint64_t> galaxies)
    : named_(named.size()), size_(named.size() + std::max<size_t>(galaxies.size(), 1)) {
  std::vector<uint64_t> galaxy_starts{0};
  for (size_t k = 1; k < galaxies.size(); ++k) galaxy_starts.push_back(galaxy_id_base(galaxies[k]));
  std::set<uint64_t> starts(galaxy_starts.begin(), galaxy_starts.end());
  for (const IdRange& range : named) starts.insert({range.first, range.last + 1});  // That may wrap round to 0.
  for (const uint64_t start : starts) {
    const auto range = std::ranges::lower_bound(named, start, {}, &IdRange::last);
    const auto galaxy = static_cast<size_t>(std::ranges::upper_bound(galaxy_starts, start) - galaxy_starts.begin()) - 1;
    const size_t label =
        range != named.end() && range->holds(start) ? static_cast<size_t>(range - named.begin()) : named_ + galaxy;
    if (!stretches_.empty() && stretches_.back().label == label) continue;
    if (!stretches_.empty()) stretches_.back().ids.last = start - 1;
    stretches_.push_back({{start}, label});
  }
}

size_t Labels::of(uint64_t id) const {
  return std::ranges::lower_bound(stretches_, id, {}, [](const Stretch& one) { return one.ids.last; })->label;
}

std::vector<IdRange> Labels::ranges_of(size_t label) const {
  std::vector<IdRange> ranges;
  for (const Stretch& stretch : stretches_) {
    if (stretch.label == label) ranges.push_back(stretch.ids);
  }
  return ranges;
}

}  // namespace driftwell
