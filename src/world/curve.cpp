#include "world/curve.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <span>

#include "world/chunks.h"
#include "world/hilbert.h"
#include "world/strays.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

using hilbert::unsigned_coordinate;
using Corner = std::array<uint64_t, 3>;

// Sets the bits of a key from those of `level` on, where they are zero. They may straddle two words.
template <int kBits = 3>
void set_rank(Key& key, int level, uint64_t rank) {
  const int word = 3 * level / 64, offset = 3 * level % 64;
  key.words[word] |= rank << (64 - kBits) >> offset;
  if (offset > 64 - kBits) key.words[word + 1] |= rank << (128 - kBits - offset);
}

// Two levels of hilbert::kChild at once: by two bits of each axis, and then by the state.
constexpr auto kGrandchild = [] {
  std::array<std::array<hilbert::Child, std::bit_ceil<size_t>(hilbert::kStates)>, 64> table{};
  for (unsigned bits = 0; bits < table.size(); ++bits) {
    const auto octant = [](unsigned of) { return (of & 1) | (of >> 1 & 2) | (of >> 2 & 4); };
    for (unsigned state = 0; state < hilbert::kStates; ++state) {
      const hilbert::Child child = hilbert::kChild[state][octant(bits >> 1)];
      const hilbert::Child grandchild = hilbert::kChild[child.state][octant(bits)];
      table[bits][state] = {static_cast<uint8_t>(child.rank << 3 | grandchild.rank), grandchild.state};
    }
  }
  return table;
}();

unsigned get_rank(const Key& key, int level) {
  const int word = 3 * level / 64, offset = 3 * level % 64;
  return key.words[word] << offset >> 61 | (offset > 61 ? key.words[word + 1] >> (125 - offset) : 0);
}

// The last key of the cell at `level` that starts at `first`.
Key last_key(Key first, int level) {
  const int word = 3 * level / 64;
  first.words[word] |= UINT64_MAX >> (3 * level % 64);
  std::fill(first.words.begin() + word + 1, first.words.end(), UINT64_MAX);
  return first;
}

GridVector position_at(const Particles& particles, size_t i) {
  return {particles.position[0][i], particles.position[1][i], particles.position[2][i]};
}

GridVector foreseen_position(const Particles& particles, size_t i, double drift_scale) {
  GridVector position = position_at(particles, i);
  for (int axis = 0; axis < 3; ++axis) {
    const double move = static_cast<double>(particles.velocity[axis][i]) * drift_scale;
    int64_t moved = 0;
    if (std::abs(move) < 0x1p62 && !__builtin_add_overflow(position[axis], static_cast<int64_t>(move), &moved))
      position[axis] = moved;
  }
  return position;
}

// A table of equal cells over a box, which gives the range of each. A range is a union of whole cells but for the two
// that hold its ends, so almost every particle is placed by one look-up, with no key.
class Window {
 public:
  // Set in the entry of a cell that holds a cut, beside the cell's number. The outside counts as one more such cell.
  static constexpr uint32_t kUnsettled = 1U << 31;

  // Covers `box` with at most 2^side_bits cells along each axis.
  Window(const Cuts& cuts, const GridBox& box, int side_bits)
      : cuts_(cuts), side_bits_(side_bits), outside_(1U << 3 * side_bits), entries_(outside_ + 1) {
    for (int axis = 0; axis < 3; ++axis) {
      const uint64_t low = unsigned_coordinate(box.low[axis]), high = unsigned_coordinate(box.high[axis]);
      while (((high >> shift_) - (low >> shift_)) >> side_bits != 0) ++shift_;
    }
    for (int axis = 0; axis < 3; ++axis) first_[axis] = unsigned_coordinate(box.low[axis]) >> shift_;
    entries_[outside_] = kUnsettled | outside_;
    fill({}, 0, hilbert::kRootState, Key{});
  }

  uint32_t entry(const GridVector& position) const { return entries_[cell_of(position[0], position[1], position[2])]; }

  // The entry of each particle of a chunk.
  void look_up(const Particles& particles, Chunk chunk, uint32_t* __restrict entries) const {
    vectorized([&] {
      const auto column = [&](int axis) { return &particles.position[axis][chunk.begin]; };
      const int64_t *x = column(0), *y = column(1), *z = column(2);
#pragma omp simd
      for (size_t i = 0; i < chunk.size(); ++i) entries[i] = cell_of(x[i], y[i], z[i]);
    });
    for (size_t i = 0; i < chunk.size(); ++i) entries[i] = entries_[entries[i]];
  }

 private:
  uint64_t cell(uint64_t x, uint64_t y, uint64_t z) const { return (z << side_bits_ | y) << side_bits_ | x; }

  uint64_t cell_of(int64_t position_x, int64_t position_y, int64_t position_z) const {
    const uint64_t x = (unsigned_coordinate(position_x) >> shift_) - first_[0];
    const uint64_t y = (unsigned_coordinate(position_y) >> shift_) - first_[1];
    const uint64_t z = (unsigned_coordinate(position_z) >> shift_) - first_[2];
    const uint64_t inside = cell(x, y, z), outside = outside_;
    return (x | y | z) >> side_bits_ != 0 ? outside : inside;
  }

  // Fills in what the window shows of one cell of the octree.
  void fill(const Corner& corner, int level, uint8_t state, const Key& first_key) {
    const uint64_t span = level == hilbert::kLevels ? 0 : UINT64_MAX >> level;
    Corner low, high;
    for (int axis = 0; axis < 3; ++axis) {
      const uint64_t last = (corner[axis] + span) >> shift_;
      if (last < first_[axis]) return;
      low[axis] = std::max(corner[axis] >> shift_, first_[axis]) - first_[axis];
      high[axis] = std::min<uint64_t>(last - first_[axis], (1U << side_bits_) - 1);
      if (low[axis] > high[axis]) return;
    }
    const size_t range = cuts_.range_of(first_key);
    if (range + 1 == cuts_.starts().size() || last_key(first_key, level) < cuts_.starts()[range + 1]) {
      for (uint64_t z = low[2]; z <= high[2]; ++z) {
        for (uint64_t y = low[1]; y <= high[1]; ++y) {
          std::fill(&entries_[cell(low[0], y, z)], &entries_[cell(high[0], y, z)] + 1, range);
        }
      }
    } else if (level + shift_ == hilbert::kLevels) {
      entries_[cell(low[0], low[1], low[2])] = kUnsettled | cell(low[0], low[1], low[2]);
    } else {
      fill_children(corner, level, state, first_key);
    }
  }

  void fill_children(const Corner& corner, int level, uint8_t state, const Key& first_key) {
    for (uint64_t octant = 0; octant < 8; ++octant) {
      const hilbert::Child child = hilbert::kChild[state][octant];
      Corner child_corner = corner;
      for (int axis = 0; axis < 3; ++axis) child_corner[axis] |= (octant >> axis & 1) << (63 - level);
      Key child_key = first_key;
      set_rank(child_key, level, child.rank);
      fill(child_corner, level + 1, child.state, child_key);
    }
  }

  const Cuts& cuts_;
  int64_t side_bits_;
  int64_t shift_ = 0;  // A cell is 2^shift_ wide.
  Corner first_{};
  uint64_t outside_;
  std::vector<uint32_t> entries_;
};

// Below this, keys are cheaper than a window.
constexpr size_t kFewestForWindow = 96;

// A window for `count` particles, sized by a sample, so that a few outliers do not make its cells coarse.
template <class PositionOf>
Window window_for(const Cuts& cuts, size_t count, const PositionOf& position_of) {
  constexpr size_t kSamples = 256;
  constexpr int kMaxSideBits = 5;  // 128 KB of entries, which stay in cache.
  GridBox box;
  for (size_t i = 0; i < count; i += count / kSamples + 1) box += {position_of(i), position_of(i)};
  return Window(cuts, box, std::min<int>(kMaxSideBits, std::bit_width(count) / 3 + 1));
}

// Finds the range of each of `open`. Those that share an unsettled cell get a finer window of their own.
void settle(const Cuts& cuts, const Particles& particles, std::span<Cuts::Stray*> open) {
  std::sort(open.begin(), open.end(), [](const auto* a, const auto* b) { return a->range < b->range; });
  while (!open.empty()) {
    const uint32_t cell = open.front()->range;
    const auto end = std::find_if(open.begin(), open.end(), [&](const auto* stray) { return stray->range != cell; });
    const std::span<Cuts::Stray*> group(open.begin(), end);
    open = open.subspan(group.size());

    std::vector<Cuts::Stray*> still_open;
    if (group.size() >= kFewestForWindow) {
      const auto position_of = [&](size_t i) { return position_at(particles, group[i]->index); };
      const Window window = window_for(cuts, group.size(), position_of);
      for (size_t i = 0; i < group.size(); ++i) {
        group[i]->range = window.entry(position_of(i));
        if (group[i]->range & Window::kUnsettled) still_open.push_back(group[i]);
      }
      // Coincident particles make no progress: only their IDs tell them apart.
      if (still_open.size() < group.size()) {
        settle(cuts, particles, still_open);
        continue;
      }
    }
    for (Cuts::Stray* stray : group) {
      stray->range = cuts.range_of(key_of(position_at(particles, stray->index), particles.id[stray->index]));
    }
  }
}

// Those of a chunk whose entries are not `home`. Who strays is unpredictable, so it takes a branch only for every 64.
std::vector<Cuts::Stray> not_at_home(const uint32_t* entries, Chunk chunk, uint32_t home) {
  constexpr uint64_t kToOneByte = 0x0102040810204080;  // Gathers the lowest bits of eight bytes in the highest one.
  std::array<uint8_t, kChunkParticles> flags;
  const size_t count = chunk.size();
  vectorized([&flags, entries, count, home] {
    uint8_t* __restrict const out = flags.data();
#pragma omp simd
    for (size_t i = 0; i < count; ++i) out[i] = entries[i] != home;
  });
  std::fill(flags.begin() + count, flags.end(), 0);
  std::array<Cuts::Stray, kChunkParticles> found;
  size_t size = 0;
  for (size_t first = 0; first < count; first += 64) {
    uint64_t mask = 0;
    for (size_t k = 0; k < 64; k += 8) {
      uint64_t eight;
      std::memcpy(&eight, &flags[first + k], sizeof eight);
      mask |= eight * kToOneByte >> 56 << k;
    }
    for (; mask != 0; mask &= mask - 1) {
      const size_t i = first + std::countr_zero(mask);
      found[size++] = {static_cast<uint32_t>(chunk.begin + i), entries[i]};
    }
  }
  return {found.begin(), found.begin() + size};
}

// The particles that one window does not show to be at home. Any window is right, so it can be laid before they move.
std::vector<Cuts::Stray> suspects(const Cuts& cuts, const Particles& particles, size_t home, const Drift& drift) {
  std::vector<Cuts::Stray> all;
  if (particles.size() < kFewestForWindow) {
    if (!particles.empty()) drift.move(0, particles.size());
    for (uint32_t i = 0; i < particles.size(); ++i) all.push_back({i, Window::kUnsettled});
    return all;
  }
  const Window window =
      window_for(cuts, particles.size(), [&](size_t i) { return foreseen_position(particles, i, drift.scale); });
  const auto parts = map_chunks(particles.size(), [&](Chunk chunk) {
    drift.move(chunk.begin, chunk.end);
    std::array<uint32_t, kChunkParticles> entries;
    window.look_up(particles, chunk, entries.data());
    return not_at_home(entries.data(), chunk, static_cast<uint32_t>(home));
  });
  for (const auto& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

}  // namespace

Key key_of(const GridVector& position, uint64_t id) {
  Key key{{0, 0, 0, id}};
  uint8_t state = hilbert::kRootState;
#pragma GCC unroll 32
  for (int level = 0; level < hilbert::kLevels; level += 2) {
    const auto bits = [&](int axis) { return (unsigned_coordinate(position[axis]) >> (62 - level) & 3) << 2 * axis; };
    const hilbert::Child grandchild = kGrandchild[bits(0) | bits(1) | bits(2)][state];
    set_rank<6>(key, level, grandchild.rank);
    state = grandchild.state;
  }
  return key;
}

GridVector position_of(const Key& key) {
  GridVector position{INT64_MIN, INT64_MIN, INT64_MIN};
  uint8_t state = hilbert::kRootState;
  for (int level = 0; level < hilbert::kLevels; ++level) {
    const uint64_t octant = hilbert::kOctant[state][get_rank(key, level)];
    for (int axis = 0; axis < 3; ++axis) position[axis] ^= static_cast<int64_t>((octant >> axis & 1) << (63 - level));
    state = hilbert::kChild[state][octant].state;
  }
  return position;
}

Cuts::Cuts(std::vector<Key> starts) : starts_(std::move(starts)) {
  if (starts_.empty() || starts_.front() != Key{} ||
      std::adjacent_find(starts_.begin(), starts_.end(), std::greater_equal{}) != starts_.end()) {
    throw DataError("the cuts do not rise from the start of the curve");
  }
}

size_t Cuts::range_of(const Key& key) const {
  return std::upper_bound(starts_.begin(), starts_.end(), key) - starts_.begin() - 1;
}

std::vector<Cuts::Stray> Cuts::strays(const Particles& particles, size_t home) const {
  return strays_after({[](size_t, size_t) {}}, *this, particles, home);
}

std::vector<Cuts::Stray> strays_after(const Drift& drift, const Cuts& cuts, const Particles& particles, size_t home) {
  using Stray = Cuts::Stray;
  DW_CHECK(particles.size() <= UINT32_MAX);
  if (cuts.starts().size() == 1 && home == 0) {
    for_chunks(particles.size(), [&](Chunk chunk) { drift.move(chunk.begin, chunk.end); });
    return {};
  }
  home = std::min(home, cuts.starts().size());
  std::vector<Stray> found = suspects(cuts, particles, home, drift);
  std::vector<Stray*> open;
  for (Stray& stray : found) {
    if (stray.range & Window::kUnsettled) open.push_back(&stray);
  }
  settle(cuts, particles, open);
  std::erase_if(found, [home](const Stray& stray) { return stray.range == home; });
  return found;
}

}  // namespace driftwell
