#include "query/holder/cached_slice.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "world/vectorized.h"

namespace driftwell {
namespace {

// An open-addressing table of IDs. A slot is 0, or a particle's index plus one under as many bits of its ID's hash as
// are left, so that looking for an absent ID, which is by far the usual case, reads the table alone.
struct TableShape {
  explicit TableShape(size_t particles)
      : slots(2 * particles + 1), index_mask(static_cast<uint32_t>(std::bit_ceil(particles + 1) - 1)) {}

  size_t home(uint64_t hash) const { return static_cast<size_t>(static_cast<__uint128_t>(hash) * slots >> 64); }
  size_t after(size_t slot) const { return slot + 1 == slots ? 0 : slot + 1; }
  uint32_t tag(uint64_t hash) const { return static_cast<uint32_t>(hash >> 12) & ~index_mask; }

  size_t slots;
  uint32_t index_mask;
};

// Fibonacci hashing: one multiplication, and runs of IDs, which are the rule, collide less than random ones.
uint64_t table_hash(uint64_t id) { return id * 0x9e3779b97f4a7c15; }

std::vector<uint32_t> make_table(const std::vector<uint64_t>& ids) {
  constexpr size_t kLookAhead = 16;
  const TableShape shape(ids.size());
  std::vector<uint32_t> table(shape.slots);
  for (size_t index = 0; index < ids.size(); ++index) {
    if (index + kLookAhead < ids.size()) __builtin_prefetch(&table[shape.home(table_hash(ids[index + kLookAhead]))]);
    const uint64_t hash = table_hash(ids[index]);
    size_t slot = shape.home(hash);
    while (table[slot] != 0) slot = shape.after(slot);
    table[slot] = shape.tag(hash) | static_cast<uint32_t>(index + 1);
  }
  return table;
}

// What a sketch says of a particle. The verdicts of the three axes combine by a bitwise and.
constexpr uint8_t kOutside = 0, kOnEdge = 1, kInside = 3;

// Returns whether any particle is left that may be inside.
bool judge(const uint16_t* cells, size_t size, uint16_t low, uint16_t high, uint8_t* __restrict verdicts) {
  uint8_t any = 0;
  for (size_t i = 0; i < size; ++i) {
    const uint8_t near = (cells[i] >= low) & (cells[i] <= high), well_within = (cells[i] > low) & (cells[i] < high);
    any |= verdicts[i] &= near | well_within << 1;
  }
  return any != kOutside;
}

}  // namespace

void CachedSlice::make_aids_like(const CachedSlice& other) const {
  if (other.searched_by_id_) index();
  for (int axis = 0; axis < 3 && other.searched_by_place_; ++axis) sketch(axis);
}

void CachedSlice::index() const {
  std::call_once(indexed_, [&] { table_ = make_table(particles().id); });
}

std::vector<uint32_t> CachedSlice::find(std::span<const uint64_t> ids) const {
  searched_by_id_ = true;
  index();
  const TableShape shape(particles().size());
  for (const uint64_t id : ids) __builtin_prefetch(&table_[shape.home(table_hash(id))]);
  std::vector<uint32_t> found;
  for (const uint64_t id : ids) {
    const uint64_t hash = table_hash(id);
    for (size_t slot = shape.home(hash); table_[slot] != 0; slot = shape.after(slot)) {
      const uint32_t index = (table_[slot] & shape.index_mask) - 1;
      if ((table_[slot] & ~shape.index_mask) == shape.tag(hash) && particles().id[index] == id) found.push_back(index);
    }
  }
  return found;
}

const CachedSlice::Sketch& CachedSlice::sketch(int axis) const {
  std::call_once(sketched_[axis], [&] {
    Sketch& made = sketches_[axis];
    made.low = state_.info.box.low[axis];
    made.shift = std::max(static_cast<int>(std::bit_width(state_.info.box.high[axis] - made.low)) - 16, 0);
    made.cells.resize(particles().size());
    const std::vector<int64_t>& positions = particles().position[axis];
    vectorized([&] {
      std::transform(positions.begin(), positions.end(), made.cells.begin(),
                     [&](int64_t position) { return made.cell(position); });
    });
  });
  return sketches_[axis];
}

size_t CachedSlice::find(const GridBox& box, size_t begin, uint32_t* out) const {
  constexpr size_t kRun = sizeof(uint64_t);
  const size_t size = std::min(kBlock, particles().size() - begin);
  const GridBox& own = state_.info.box;
  std::array<uint8_t, kBlock> verdicts;
  std::fill(std::fill_n(verdicts.begin(), size, kInside), verdicts.end(), kOutside);
  bool all_inside = true;
  // An axis at a time, so that the later ones are not even read where the first has ruled everything out.
  for (int axis = 0; axis < 3; ++axis) {
    const int64_t low = std::max(box.low[axis], own.low[axis]), high = std::min(box.high[axis], own.high[axis]);
    if (low > high) return 0;
    if (low == own.low[axis] && high == own.high[axis]) continue;
    all_inside = false;
    searched_by_place_.store(true, std::memory_order_relaxed);
    const Sketch& cut = sketch(axis);
    if (!vectorized([&] { return judge(&cut.cells[begin], size, cut.cell(low), cut.cell(high), verdicts.data()); }))
      return 0;
  }
  if (all_inside) {
    std::iota(out, out + size, static_cast<uint32_t>(begin));
    return size;
  }
  size_t count = 0;
  for (size_t run = 0; run < size; run += kRun) {
    constexpr std::array<uint8_t, kRun> kNone{};
    if (std::memcmp(&verdicts[run], kNone.data(), kRun) == 0) continue;
    for (size_t i = run; i < run + kRun; ++i) {
      out[count] = static_cast<uint32_t>(begin + i);
      count += verdicts[i] == kOnEdge ? is_within(box, particles(), begin + i) : verdicts[i] & 1;
    }
  }
  return count;
}

bool is_within(const GridBox& box, const Particles& particles, size_t index) {
  bool inside = true;
  for (int axis = 0; axis < 3; ++axis) {
    inside &= (particles.position[axis][index] >= box.low[axis]) & (particles.position[axis][index] <= box.high[axis]);
  }
  return inside;
}

}  // namespace driftwell
