#include "gravity/tree/coarse_sorter.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include "gravity/tree/cell.h"
#include "world/hilbert.h"
#include "world/prefetch.h"
#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

// A bin then holds about 1,000 particles, and one with more than a bucket's worth shows so few once in 700 times.
constexpr uint32_t kParticlesPerSample = 256;
constexpr size_t kMaxSamplesInBin = 5;

// A table covers three levels of the octree.
constexpr int kTableLevels = 3;
constexpr int kTableBits = 3 * kTableLevels;
constexpr uint32_t kTableSize = 1 << kTableBits;
constexpr int kDeepestTable = hilbert::kLevels / kTableLevels;
constexpr uint32_t kIsBin = 1U << 31;
constexpr size_t kBlock = 256;

// The place of a position in a table at this depth.
inline uint32_t entry_of(int64_t x, int64_t y, int64_t z, int depth) {
  const int shift = hilbert::kLevels - kTableLevels * (depth + 1);
  const auto digit = [shift](int64_t coordinate) { return hilbert::unsigned_coordinate(coordinate) >> shift & 7; };
  return static_cast<uint32_t>(digit(x) | digit(y) << kTableLevels | digit(z) << 2 * kTableLevels);
}

struct Stop {
  uint16_t entry;
  uint8_t state;
};

// The entries of a table in the order of the curve, for each state in which the curve may enter it.
const auto kRoutes = [] {
  std::array<std::array<Stop, kTableSize>, hilbert::kStates> routes{};
  for (uint8_t first_state = 0; first_state < hilbert::kStates; ++first_state) {
    for (uint32_t rank = 0; rank < kTableSize; ++rank) {
      Stop stop{0, first_state};
      for (int level = kTableLevels - 1; level >= 0; --level) {
        const unsigned octant = hilbert::kOctant[stop.state][rank >> 3 * level & 7];
        for (int axis = 0; axis < 3; ++axis) stop.entry |= (octant >> axis & 1) << (kTableLevels * axis + level);
        stop.state = hilbert::kChild[stop.state][octant].state;
      }
      routes[first_state][rank] = stop;
    }
  }
  return routes;
}();

}  // namespace

CoarseSorter::CoarseSorter(const Domain& domain) {
  if (domain.size() <= kBucketSize) {
    bins_.emplace_back();
    return;
  }
  std::vector<Bin> sample(domain.size() / kParticlesPerSample);
  tbb::parallel_for(size_t{0}, sample.size(), [&](size_t i) {
    const size_t jitter = (i * 0x9e3779b97f4a7c15 >> 32) % kParticlesPerSample;  // Against inputs in lattice order.
    sample[i].name = {domain.locate(i * kParticlesPerSample + jitter).key(), kKeyBits};
  });
  tbb::parallel_sort(sample.begin(), sample.end(),
                     [](const Bin& a, const Bin& b) { return a.name.first < b.name.first; });
  divide({}, sample);
  uint32_t next_bin = 0;
  make_table(0, hilbert::kRootState, next_bin);
}

void CoarseSorter::divide(const Prefix& node, std::span<const Bin> sample) {
  if (sample.size() <= kMaxSamplesInBin || node.length == kDeepestTable * kTableBits) return bins_.push_back({node});
  const size_t lower = count_in_lower(sample, node);
  divide(node.child(false), sample.first(lower));
  divide(node.child(true), sample.subspan(lower));
}

uint32_t CoarseSorter::make_table(int depth, uint8_t state, uint32_t& next_bin) {
  const auto table = static_cast<uint32_t>(tables_.size());
  tables_.resize(table + kTableSize);
  for (uint32_t rank = 0; rank < kTableSize;) {
    const int spare_bits = kTableBits * (depth + 1) - bins_[next_bin].name.length;
    if (spare_bits < 0) {
      const Stop stop = kRoutes[state][rank++];
      const uint32_t finer = make_table(depth + 1, stop.state, next_bin);
      tables_[table + stop.entry] = finer;
    } else {
      for (uint32_t i = 0; i < 1U << spare_bits; ++i) tables_[table + kRoutes[state][rank++].entry] = next_bin | kIsBin;
      ++next_bin;
    }
  }
  return table;
}

void CoarseSorter::sift(const Particles& particles, size_t begin, std::span<uint32_t> bins) const {
  if (tables_.empty()) return std::fill(bins.begin(), bins.end(), 0);
  vectorized([&] {
    for (size_t i = 0; i < bins.size(); i += kBlock) {
      sift_block(particles, begin + i, bins.subspan(i, std::min(kBlock, bins.size() - i)));
    }
  });
}

inline void CoarseSorter::sift_block(const Particles& particles, size_t begin, std::span<uint32_t> bins) const {
  const int64_t *x = &particles.position[0][begin], *y = &particles.position[1][begin],
                *z = &particles.position[2][begin];
  const size_t count = bins.size();
  // The first particle goes through the tables that all of them share.
  uint64_t differing = 0;
  for (size_t i = 0; i < count; ++i) differing |= (x[i] ^ x[0]) | (y[i] ^ y[0]) | (z[i] ^ z[0]);
  int depth = 0;
  uint32_t shared = 0;
  for (; depth < std::countl_zero(differing) / kTableLevels && (shared & kIsBin) == 0; ++depth)
    shared = tables_[shared + entry_of(x[0], y[0], z[0], depth)];

  for (const auto& column : particles.position) prefetch(column, begin + count, kBlock);

  // No branches: how deep a particle goes is unpredictable. One that has its bin looks at entry 0 and ignores it.
  std::array<uint32_t, kBlock> found, looked_up;
  std::fill_n(found.begin(), count, shared);
  const uint32_t* tables = tables_.data();
  for (uint32_t all = shared; (all & kIsBin) == 0; ++depth) {
    for (size_t i = 0; i < count; ++i)
      looked_up[i] = (found[i] + entry_of(x[i], y[i], z[i], depth)) & ((found[i] >> 31) - 1);
    for (size_t i = 0; i < count; ++i) looked_up[i] = tables[looked_up[i]];
    all = kIsBin;
    for (size_t i = 0; i < count; ++i) {
      found[i] = (found[i] & kIsBin) != 0 ? found[i] : looked_up[i];
      all &= found[i];
    }
  }
  for (size_t i = 0; i < count; ++i) bins[i] = found[i] & ~kIsBin;
}

}  // namespace driftwell::fmm
