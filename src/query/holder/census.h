// A census sums the selected particles in each leaf of an octree of the position grid. The tree is planned from a
// sample, so its size is bounded, and it is finest where particles are densest. The sums are integers, so neither the
// slices nor the servers can show in their bits.
#pragma once

#include <array>
#include <vector>

#include "dynamics/density_peaks.h"
#include "query/holder/selector.h"
#include "query/holder/sums.h"

namespace driftwell {

// The `tree` of a census. It splits each cell that holds more than `most_in_leaf` of the sample, unless the parts would
// be narrower than `least_width`, which is in the grid's units.
Bytes plan_census(const Particles& sample, size_t most_in_leaf, double least_width);

// One for each leaf that has particles. Throws DataError if the sums are not those of this census.
std::vector<Parcel> parcels_of(const pb::Census& census, const Sums& sums, const Grid& grid);

// The `tree` of a census, unpacked.
struct CensusTree {
  using Corner = std::array<uint64_t, 3>;  // A position, counted from the low end of the grid.
  struct Leaf {
    Corner low;
    int width_bits;
  };
  static constexpr uint32_t kIsLeaf = 1U << 31;

  // Throws DataError on nonsense.
  explicit CensusTree(ByteView tree);

  // For each split cell, its children: the index of a split cell, or that of a leaf plus kIsLeaf. The root is first.
  std::vector<std::array<uint32_t, 8>> children;
  std::vector<Leaf> leaves;

 private:
  uint32_t unpack_cell(ByteView tree, const Corner& low, int child_bits);
};

// Takes the census of the particles that a scan selects.
class CensusTaker final : public ScanVisitor {
 public:
  // Throws DataError on nonsense.
  explicit CensusTaker(const pb::Census& census);

  bool needs(ColumnGroup group) const override { return group == ColumnGroup::positions; }
  void take(uint8_t number, const Particles& particles, IndexSpan indices) override;

  bool is_empty() const { return words_.empty(); }
  // For Sums::add.
  Bytes encode_sums() const;

 private:
  uint32_t find_leaf(const CensusTree::Corner& position);

  const CensusTree tree_;
  const double mean_mass_;
  std::vector<uint64_t> words_;

  // A particle is usually near the last one, so its search starts where their paths from the root part.
  CensusTree::Corner last_position_{};
  std::array<uint32_t, 64> path_{};  // The split cell at each depth, down to `last_depth_`.
  int last_depth_ = 0;
};

}  // namespace driftwell
