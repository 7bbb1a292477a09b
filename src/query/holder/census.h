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

  // A part of one leaf, within which cells are to be no wider than `width`.
  struct Zoom {
    uint32_t leaf;
    Corner centre;
    double reach;
    double width;
  };

  static Corner corner_of(const Particles& particles, size_t i);
  static int64_t coordinate_of(uint64_t from_low_end) { return static_cast<int64_t>(from_low_end ^ 1ULL << 63); }

  // Throws DataError on nonsense.
  explicit CensusTree(ByteView tree);

  // A finer `tree`. There is at most one zoom for each leaf.
  Bytes refined(std::span<const Zoom> zooms) const;

  // For each split cell, its children: the index of a split cell, or that of a leaf plus kIsLeaf. The root is first.
  std::vector<std::array<uint32_t, 8>> children;
  std::vector<Leaf> leaves;

 private:
  uint32_t unpack_cell(ByteView tree, const Corner& low, int child_bits);
};

// Finds the leaves in which positions lie.
class LeafFinder {
 public:
  // Keeps the reference.
  explicit LeafFinder(const CensusTree& tree) : tree_(tree) {}

  uint32_t find(const CensusTree::Corner& position);
  int last_depth() const { return last_depth_; }

 private:
  const CensusTree& tree_;
  // A particle is usually near the last one, so its search starts where their paths from the root part.
  CensusTree::Corner last_position_{};
  std::array<uint32_t, 64> path_{};  // The split cell at each depth, down to `last_depth_`.
  int last_depth_ = 0;
};

// The mass in one leaf. Unlike a Parcel, it is exact for a single particle. Lengths are in grid steps.
struct Lump {
  uint32_t leaf;
  CensusTree::Corner centre;
  double mass;
  double radius;           // The root mean square distance from the centre.
  uint64_t count = 1;      // Of the particles that have mass.
  double heaviest = 0;     // The mass of one of them.
  double heavy_count = 1;  // How many are about that heavy: their summed squared masses over its own.
};

// One for each leaf that has mass, of a census that names loners. Throws DataError if the sums are not its own.
std::vector<Lump> lumps_of(const pb::Census& census, const CensusTree& tree, const Sums& sums);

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
  const CensusTree tree_;
  LeafFinder finder_{tree_};
  const double mean_mass_;
  const size_t words_in_leaf_;
  std::vector<uint64_t> words_;
};

}  // namespace driftwell
