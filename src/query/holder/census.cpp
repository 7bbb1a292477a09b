#include "query/holder/census.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace driftwell {
namespace {

using Corner = CensusTree::Corner;

// A leaf's words. Offsets are from its low corner, in units of its width, and are weighted by mass.
enum Word : uint8_t { kCount, kMass, kSquaredMass, kOffsetX, kOffsetY, kOffsetZ, kSquaredOffset, kWordsInLeaf };
// These follow if the census names loners. They sum the very bits of the massive particles, and may wrap round.
// The last is no sum, but the bits of the greatest mass.
enum LonerWord : uint8_t {
  kMassiveCount = kWordsInLeaf,
  kMassBits,
  kPlaceX,
  kPlaceY,
  kPlaceZ,
  kGreatestMass,
  kWordsWithLoners
};

size_t words_in_leaf(const pb::Census& census) {
  return census.names_loners() ? size_t{kWordsWithLoners} : size_t{kWordsInLeaf};
}

// The mean mass, and its square, count as this many. The sums of 2^35 particles then fit in their words, provided that
// no square counts for more than that of so many mean masses.
constexpr double kMassSteps = 1 << 26;
constexpr double kSquaredMassSteps = 1 << 18;
constexpr double kHeaviestSquared = 1 << 10;
constexpr double kHeaviest = 0x1p35;
// A census that names loners has a far smaller unit of mass, and this gives room for the square of the greatest.
constexpr double kSquaredStepsWithLoners = 0x1p-8;

constexpr int kTopBit = 63;
constexpr size_t kMaxSplitCells = 1 << 16;  // Their leaves' words take 25 MB.

Corner child_of(const Corner& low, uint64_t octant, int child_bits) {
  return {low[0] | (octant >> 2) << child_bits, low[1] | (octant >> 1 & 1) << child_bits,
          low[2] | (octant & 1) << child_bits};
}

unsigned octant_of(const Corner& position, int bit) {
  return (position[0] >> bit & 1) << 2 | (position[1] >> bit & 1) << 1 | (position[2] >> bit & 1);
}

uint64_t whole(double value) { return static_cast<uint64_t>(static_cast<int64_t>(value)); }

// `spare` has room for the positions.
void split_cell(std::span<Corner> positions, std::span<Corner> spare, int bit, size_t most_in_leaf, double least_width,
                Bytes& tree) {
  const size_t place = tree.size();
  tree.push_back(0);
  if (bit == 0 || std::ldexp(1, bit - 1) < least_width) return;
  std::array<size_t, 8> counts{};
  for (const Corner& position : positions) ++counts[octant_of(position, bit)];
  if (std::ranges::max(counts) < positions.size()) {
    std::array<size_t, 8> next{};
    std::exclusive_scan(counts.begin(), counts.end(), next.begin(), size_t{0});
    for (const Corner& position : positions) spare[next[octant_of(position, bit)]++] = position;
    std::copy_n(spare.begin(), positions.size(), positions.begin());
  }
  unsigned split_children = 0;
  for (unsigned octant = 0; octant < 8; ++octant) {
    const std::span<Corner> inside = positions.first(counts[octant]);
    positions = positions.subspan(inside.size());
    if (inside.size() <= most_in_leaf) continue;
    split_children |= 1U << octant;
    split_cell(inside, spare, bit - 1, most_in_leaf, least_width, tree);
  }
  tree[place] = static_cast<char>(split_children);
}

// Appends a cell that is not split yet, and returns true, if the zoom splits it.
bool zoom_in(const CensusTree::Zoom& zoom, const Corner& low, int width_bits, Bytes& tree) {
  if (width_bits == 0 || std::ldexp(1, width_bits) <= zoom.width) return false;
  for (int axis = 0; axis < 3; ++axis) {
    const uint64_t centre = zoom.centre[axis];
    const uint64_t nearest = std::clamp(centre, low[axis], low[axis] + ((uint64_t{1} << width_bits) - 1));
    if (static_cast<double>(std::max(centre, nearest) - std::min(centre, nearest)) > zoom.reach) return false;
  }
  const size_t place = tree.size();
  tree.push_back(0);
  unsigned split_children = 0;
  for (unsigned octant = 0; octant < 8; ++octant) {
    if (zoom_in(zoom, child_of(low, octant, width_bits - 1), width_bits - 1, tree)) split_children |= 1U << octant;
  }
  tree[place] = static_cast<char>(split_children);
  return true;
}

void copy_cell(const CensusTree& old, uint32_t cell, std::span<const CensusTree::Zoom* const> zoom_of_leaf,
               Bytes& tree) {
  const size_t place = tree.size();
  tree.push_back(0);
  unsigned split_children = 0;
  for (unsigned octant = 0; octant < 8; ++octant) {
    const uint32_t child = old.children[cell][octant], leaf = child - CensusTree::kIsLeaf;
    if (child < CensusTree::kIsLeaf) {
      copy_cell(old, child, zoom_of_leaf, tree);
    } else if (zoom_of_leaf[leaf] == nullptr ||
               !zoom_in(*zoom_of_leaf[leaf], old.leaves[leaf].low, old.leaves[leaf].width_bits, tree)) {
      continue;
    }
    split_children |= 1U << octant;
  }
  tree[place] = static_cast<char>(split_children);
}

}  // namespace

Corner CensusTree::corner_of(const Particles& particles, size_t i) {
  const auto along = [&](int axis) { return static_cast<uint64_t>(particles.position[axis][i]) ^ 1ULL << kTopBit; };
  return {along(0), along(1), along(2)};
}

Bytes CensusTree::refined(std::span<const Zoom> zooms) const {
  std::vector<const Zoom*> zoom_of_leaf(leaves.size());
  for (const Zoom& zoom : zooms) zoom_of_leaf[zoom.leaf] = &zoom;
  Bytes tree;
  copy_cell(*this, 0, zoom_of_leaf, tree);
  return tree;
}

Bytes plan_census(const Particles& sample, size_t most_in_leaf, double least_width) {
  std::vector<Corner> positions(sample.size()), spare(sample.size());
  for (size_t i = 0; i < sample.size(); ++i) positions[i] = CensusTree::corner_of(sample, i);
  // Thousands of tiny clumps would each need a long chain of cells. Wider leaves still tell such clumps apart.
  for (least_width = std::max(least_width, 1.0);; least_width *= 4) {
    Bytes tree;
    split_cell(positions, spare, kTopBit, most_in_leaf, least_width, tree);
    if (tree.size() <= kMaxSplitCells) return tree;
  }
}

std::vector<Parcel> parcels_of(const pb::Census& census, const Sums& sums, const Grid& grid) {
  if (sums.words.empty()) return {};
  const CensusTree tree(census.tree());
  if (sums.words.size() != tree.leaves.size() * kWordsInLeaf) throw DataError("a census has the wrong size");
  std::vector<Parcel> parcels;
  for (size_t index = 0; index < tree.leaves.size(); ++index) {
    const auto sum = [&](int word) { return static_cast<double>(sums.words[index * kWordsInLeaf + word]); };
    if (sum(kCount) == 0) continue;
    const double weight = std::max(sum(kMass), 1.0);
    const CensusTree::Leaf& leaf = tree.leaves[index];
    const double width = std::ldexp(grid.position_unit, leaf.width_bits);
    Parcel parcel{.mass = sum(kMass) / kMassSteps * census.mean_mass(), .count = sum(kCount)};
    // The squares of very light particles are rounded away, but equal masses give the least that is possible.
    parcel.squared_masses = std::max(sum(kSquaredMass) / kSquaredMassSteps * census.mean_mass() * census.mean_mass(),
                                     parcel.mass * parcel.mass / parcel.count);
    double variance = sum(kSquaredOffset) / weight;
    for (int axis = 0; axis < 3; ++axis) {
      const double offset = sum(kOffsetX + axis) / weight;
      parcel.centre[axis] =
          grid.position(axis, static_cast<int64_t>(leaf.low[axis] ^ 1ULL << kTopBit)) + offset * width;
      variance -= offset * offset;
    }
    // It is no finer than the rounding, so massless particles may be anywhere in their leaf.
    parcel.variance = std::max(variance, std::min(sum(kCount) / weight, 1.0)) * width * width;
    parcels.push_back(parcel);
  }
  return parcels;
}

std::vector<Lump> lumps_of(const pb::Census& census, const CensusTree& tree, const Sums& sums) {
  if (sums.words.size() != tree.leaves.size() * kWordsWithLoners) throw DataError("a census has the wrong size");
  std::vector<Lump> lumps;
  for (uint32_t index = 0; index < tree.leaves.size(); ++index) {
    const uint64_t* words = &sums.words[size_t{index} * kWordsWithLoners];
    if (words[kMassiveCount] == 1) {
      const auto mass = std::bit_cast<double>(words[kMassBits]);
      lumps.push_back({index, {words[kPlaceX], words[kPlaceY], words[kPlaceZ]}, mass, 0, 1, mass});
    }
    if (words[kMassiveCount] <= 1 || words[kMass] == 0) continue;
    const CensusTree::Leaf& leaf = tree.leaves[index];
    const double weight = static_cast<double>(words[kMass]), width = std::ldexp(1, leaf.width_bits);
    Lump lump{index, leaf.low, weight / kMassSteps * census.mean_mass(), 0, words[kMassiveCount]};
    double variance = static_cast<double>(words[kSquaredOffset]) / weight;
    for (int axis = 0; axis < 3; ++axis) {
      const double offset = std::min(static_cast<double>(words[kOffsetX + axis]) / weight, 1 - 0x1p-53);
      lump.centre[axis] += whole(offset * width);
      variance -= offset * offset;
    }
    const double rounding = std::clamp(static_cast<double>(words[kMassiveCount]) / weight, 0x1p-48, 1.0);
    if (leaf.width_bits > 0) lump.radius = width * std::sqrt(std::max(variance, rounding));
    lump.heaviest = std::min(std::bit_cast<double>(words[kGreatestMass]), lump.mass);
    const double relative = lump.heaviest / census.mean_mass();
    lump.heavy_count =
        words[kSquaredMass] == 0
            ? lump.mass / lump.heaviest
            : std::max(static_cast<double>(words[kSquaredMass]) / kSquaredStepsWithLoners / (relative * relative), 1.0);
    lumps.push_back(lump);
  }
  return lumps;
}

CensusTree::CensusTree(ByteView tree) {
  if (tree.size() > kMaxSplitCells) throw DataError("a census has too many cells");
  children.reserve(tree.size());
  leaves.reserve(7 * tree.size() + 1);
  unpack_cell(tree, {}, kTopBit);
}

uint32_t CensusTree::unpack_cell(ByteView tree, const Corner& low, int child_bits) {
  const auto cell = static_cast<uint32_t>(children.size());
  if (cell >= tree.size() || child_bits < 0) throw DataError("the tree of a census is malformed");
  children.emplace_back();
  for (uint64_t octant = 0; octant < 8; ++octant) {
    const Corner corner = child_of(low, octant, child_bits);
    uint32_t child = kIsLeaf | static_cast<uint32_t>(leaves.size());
    if ((static_cast<uint8_t>(tree[cell]) >> octant & 1) != 0) {
      child = unpack_cell(tree, corner, child_bits - 1);
    } else {
      leaves.push_back({corner, child_bits});
    }
    children[cell][octant] = child;
  }
  return cell;
}

CensusTaker::CensusTaker(const pb::Census& census)
    : tree_(census.tree()), mean_mass_(census.mean_mass()), words_in_leaf_(words_in_leaf(census)) {
  if (!(mean_mass_ > 0)) throw DataError("a census has no unit of mass");
}

uint32_t LeafFinder::find(const Corner& position) {
  const uint64_t differing =
      (position[0] ^ last_position_[0]) | (position[1] ^ last_position_[1]) | (position[2] ^ last_position_[2]);
  last_position_ = position;
  for (int depth = std::min(std::countl_zero(differing), last_depth_);; ++depth) {
    const uint32_t child = tree_.children[path_[depth]][octant_of(position, kTopBit - depth)];
    if (child >= CensusTree::kIsLeaf) {
      last_depth_ = depth;
      return child - CensusTree::kIsLeaf;
    }
    path_[depth + 1] = child;
  }
}

[[gnu::flatten]] void CensusTaker::take(uint8_t, const Particles& particles, IndexSpan indices) {
  words_.resize(tree_.leaves.size() * words_in_leaf_);
  for (const uint32_t i : indices) {
    const Corner position = CensusTree::corner_of(particles, i);
    uint64_t* words = &words_[finder_.find(position) * words_in_leaf_];
    const auto offset = [&, depth = finder_.last_depth()](int axis) {
      return static_cast<double>(static_cast<int64_t>(position[axis] << depth & INT64_MAX)) * 0x1p-63;
    };
    const double x = offset(0), y = offset(1), z = offset(2);
    const double relative_mass = std::min(particles.mass[i] / mean_mass_, kHeaviest);
    const double capped = std::min(relative_mass, kHeaviestSquared);
    const auto steps = static_cast<int64_t>(relative_mass * kMassSteps);
    const auto weight = static_cast<double>(steps);
    words[kCount] += 1;
    words[kMass] += steps;
    words[kSquaredMass] +=
        whole(words_in_leaf_ == kWordsInLeaf ? capped * capped * kSquaredMassSteps
                                             : relative_mass * relative_mass * kSquaredStepsWithLoners);
    words[kOffsetX] += whole(weight * x);
    words[kOffsetY] += whole(weight * y);
    words[kOffsetZ] += whole(weight * z);
    words[kSquaredOffset] += whole(weight * (x * x + y * y + z * z));
    if (words_in_leaf_ == kWordsInLeaf || particles.mass[i] == 0) continue;
    words[kMassiveCount] += 1;
    words[kMassBits] += std::bit_cast<uint64_t>(particles.mass[i]);
    words[kGreatestMass] = std::max(words[kGreatestMass], std::bit_cast<uint64_t>(particles.mass[i]));
    for (int axis = 0; axis < 3; ++axis) words[kPlaceX + axis] += position[axis];
  }
}

Bytes CensusTaker::encode_sums() const {
  return driftwell::encode_sums(words_.size(), words_, 0, words_.size(), {}, {},
                                words_in_leaf_ == kWordsWithLoners ? kWordsWithLoners : 0);
}

}  // namespace driftwell
