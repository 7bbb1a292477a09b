// What the IDs of particles say about where they come from. Each range of IDs that a request names has a label of its
// own, and so has the rest of each galaxy (dynamics/galaxy_ids.h). If the IDs number no galaxies, the rest has one.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "proto/query_tasks.pb.h"

namespace driftwell {

// Both ends count as inside.
struct IdRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;

  bool holds(uint64_t id) const { return id >= first && id <= last; }
  bool operator==(const IdRange&) const = default;
};

std::vector<IdRange> from_wire(const google::protobuf::RepeatedPtrField<pb::Selection::IdRange>& ranges);

// The part of the selection that has those IDs.
pb::Selection with_ids(pb::Selection selection, const IdRange& ids);

// The numbers of the galaxies that these IDs of a run name, rising. `last_galaxy` is what the run has recorded.
std::vector<uint64_t> galaxies_among(std::span<const uint64_t> ids, std::optional<uint64_t> last_galaxy = std::nullopt);

class Labels {
 public:
  struct Stretch {
    IdRange ids;
    size_t label = 0;
  };

  // Both must rise, and the ranges must not overlap. The IDs of an unlisted galaxy go with a neighbour's.
  Labels(std::span<const IdRange> named, std::span<const uint64_t> galaxies);

  size_t size() const { return size_; }
  bool is_named(size_t label) const { return label < named_; }
  size_t of(uint64_t id) const;
  // They rise, and cover all IDs.
  std::span<const Stretch> stretches() const { return stretches_; }
  std::vector<IdRange> ranges_of(size_t label) const;

 private:
  size_t named_;
  size_t size_;
  std::vector<Stretch> stretches_;
};

}  // namespace driftwell
