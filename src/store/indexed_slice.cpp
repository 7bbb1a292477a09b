#include "store/indexed_slice.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "base/give_way.h"
#include "dynamics/kick_codec.h"
#include "world/digest.h"
#include "world/hilbert.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Read as the count at the start of packed particles, it would be far too large.
constexpr ByteView kMagic = "DWINDEX1";
constexpr size_t kBlockMultiple = 512;  // Columns are packed fastest in runs of this length.
constexpr size_t kUsualBytesPerParticle = 32;
constexpr size_t kCacheLineBytes = 64;
static_assert(sizeof(IndexedBlock) == 216);

// One round of sorting divides a cube into 2^kAxisBits cells along each axis, and sorts by two digits of the cells'
// places on the curve.
constexpr int kAxisBits = 8;
constexpr int kDigitBits = 3 * kAxisBits / 2;
constexpr int kMaxStretchBits = 16;

// Takes the curve down two levels at once. For a state and two bits of each axis, it has the next state above six
// bits of the place on the curve.
constexpr auto kTwoLevels = [] {
  std::array<uint16_t, hilbert::kStates * 64> table{};
  for (unsigned state = 0; state < hilbert::kStates; ++state) {
    for (unsigned bits = 0; bits < 64; ++bits) {
      const auto octant = [](unsigned spread) { return (spread & 1) | (spread >> 1 & 2) | (spread >> 2 & 4); };
      const hilbert::Child upper = hilbert::kChild[state][octant(bits >> 1)];
      const hilbert::Child lower = hilbert::kChild[upper.state][octant(bits)];
      table[state * 64 + bits] = static_cast<uint16_t>(lower.state << 6 | upper.rank << 3 | lower.rank);
    }
  }
  return table;
}();

// Gives each pair of a cell's bits its place in a code, which has two bits of each axis for every two levels.
uint32_t spread_pairs(uint32_t cell) {
  cell = (cell | cell << 8) & 0xf00f;
  return (cell | cell << 4) & 0xc30c3;
}

// One round's division of a box.
struct CurveGrid {
  explicit CurveGrid(const GridBox& box) : low(box.low) {
    for (int axis = 0; axis < 3; ++axis) side = std::max(side, static_cast<uint64_t>(box.high[axis]) - box.low[axis]);
    shift = std::max(static_cast<int>(std::bit_width(side)) - kAxisBits, 0);
  }

  uint32_t code_of(int64_t x, int64_t y, int64_t z) const {
    const auto along = [this](int axis, uint64_t at) {
      return spread_pairs(static_cast<uint32_t>((at - low[axis]) >> shift)) << 2 * axis;
    };
    return along(0, x) | along(1, y) | along(2, z);
  }

  GridVector low;
  uint64_t side = 0;
  uint64_t shift = 0;
};

uint32_t place_on_curve(uint32_t code) {
  uint32_t place = 0;
  uint32_t entry = hilbert::kRootState << 6;
  for (int shift = 3 * kAxisBits - 6; shift >= 0; shift -= 6) {
    entry = kTwoLevels[(entry & ~63U) | (code >> shift & 63)];
    place = place << 6 | (entry & 63);
  }
  return place;
}

struct Row {
  uint32_t place;
  uint32_t index;
};

bool comes_earlier(const Row& a, const Row& b) { return a.place < b.place; }

void sort_by_place(std::span<Row> rows) {
  constexpr uint32_t kDigits = 1 << kDigitBits;
  if (rows.size() < kDigits / 8) return std::sort(rows.begin(), rows.end(), comes_earlier);
  std::vector<uint32_t> low_starts(kDigits), high_starts(kDigits);
  for (const Row& row : rows) {
    ++low_starts[row.place % kDigits];
    ++high_starts[row.place / kDigits];
  }
  std::exclusive_scan(low_starts.begin(), low_starts.end(), low_starts.begin(), 0U);
  std::exclusive_scan(high_starts.begin(), high_starts.end(), high_starts.begin(), 0U);
  const auto by_low_digit = std::make_unique_for_overwrite<Row[]>(rows.size());
  for (const Row& row : rows) by_low_digit[low_starts[row.place % kDigits]++] = row;
  for (const Row& row : std::span(by_low_digit.get(), rows.size())) rows[high_starts[row.place / kDigits]++] = row;
}

GridBox bounds_of(const Particles& particles, std::span<const Row> rows) {
  GridBox box;
  for (int axis = 0; axis < 3; ++axis) {
    for (const Row& row : rows) {
      box.low[axis] = std::min(box.low[axis], particles.position[axis][row.index]);
      box.high[axis] = std::max(box.high[axis], particles.position[axis][row.index]);
    }
  }
  return box;
}

void settle_shared_cells(const Particles& particles, std::span<Row> rows, size_t first, size_t block_particles);

// Sorts `rows` along a curve through their bounds, but only as far as it takes to settle each row's block. The first
// row has rank `first` in the slice.
void sort_into_blocks(const Particles& particles, std::span<Row> rows, size_t first, size_t block_particles) {
  const CurveGrid grid(bounds_of(particles, rows));
  if (grid.side == 0) {
    std::sort(rows.begin(), rows.end(), [&](Row a, Row b) { return particles.id[a.index] < particles.id[b.index]; });
    return;
  }
  const auto& [x, y, z] = particles.position;
  for (Row& row : rows) row.place = place_on_curve(grid.code_of(x[row.index], y[row.index], z[row.index]));
  settle_shared_cells(particles, rows, first, block_particles);
}

// The same for rows that have their places. A cell that two blocks share is sorted on a finer grid, and in the end by
// ID.
void settle_shared_cells(const Particles& particles, std::span<Row> rows, size_t first, size_t block_particles) {
  give_way();
  sort_by_place(rows);
  size_t settled = 0;
  for (size_t cut = block_particles - first % block_particles; cut < rows.size(); cut += block_particles) {
    if (cut <= settled || rows[cut - 1].place != rows[cut].place) continue;
    const auto [low, high] = std::equal_range(rows.begin() + settled, rows.end(), Row(rows[cut]), comes_earlier);
    const std::span<Row> cell(low, high);
    const size_t begin = low - rows.begin();
    sort_into_blocks(particles, cell, first + begin, block_particles);
    settled = begin + cell.size();
  }
}

void find_codes(const CurveGrid grid, const Particles& particles, uint32_t* codes) {
  const int64_t *x = particles.position[0].data(), *y = particles.position[1].data(), *z = particles.position[2].data();
  const size_t size = particles.size();
#pragma omp simd
  for (size_t i = 0; i < size; ++i) codes[i] = grid.code_of(x[i], y[i], z[i]);
}

// Gives the blocks that `sort_into_blocks` would. Counting the particles in each stretch of the curve settles nearly
// all of them, so only the stretches that two blocks share are sorted.
Bytes assign_blocks(const Particles& particles, size_t block_particles) {
  const size_t size = particles.size();
  Bytes block_of_row(size, '\0');
  if (size <= block_particles) return block_of_row;
  const auto places = std::make_unique_for_overwrite<uint32_t[]>(size);
  vectorized([&, grid = CurveGrid(bounds(particles))] { find_codes(grid, particles, places.get()); });
  const int shift = 3 * kAxisBits - std::min(static_cast<int>(std::bit_width(size)), kMaxStretchBits);
  std::vector<uint32_t> of_stretch(size_t{1} << (3 * kAxisBits - shift));
  for (uint32_t& place : std::span(places.get(), size)) {
    place = place_on_curve(place);
    ++of_stretch[place >> shift];
  }
  give_way();

  struct SharedStretch {
    size_t first = 0;
    std::vector<Row> rows;
  };
  std::vector<SharedStretch> shared;
  size_t first = 0;
  // Each count is replaced by the stretch's block, or by kMaxIndexedBlocks more than its number among the shared ones.
  for (uint32_t& entry : of_stretch) {
    const size_t count = entry;
    if (count == 0) continue;
    entry = static_cast<uint32_t>(first / block_particles);
    if (first % block_particles + count > block_particles) {
      entry = static_cast<uint32_t>(kMaxIndexedBlocks + shared.size());
      shared.emplace_back(SharedStretch{first}).rows.reserve(count);
    }
    first += count;
  }
  char* const blocks = block_of_row.data();
  const uint32_t* const entries = of_stretch.data();
  for (uint32_t index = 0; index < size; ++index) {
    const uint32_t entry = entries[places[index] >> shift];
    blocks[index] = static_cast<char>(entry);
    if (entry >= kMaxIndexedBlocks) shared[entry - kMaxIndexedBlocks].rows.push_back({places[index], index});
  }
  for (SharedStretch& stretch : shared) {
    settle_shared_cells(particles, stretch.rows, stretch.first, block_particles);
    size_t rank = stretch.first;
    for (const Row& row : stretch.rows) blocks[row.index] = static_cast<char>(rank++ / block_particles);
  }
  return block_of_row;
}

// Moves particles between the slice's order and that of the blocks. To fetch each one straight from its row would miss
// the CPU's cache in every column. So each tile of rows is grouped by block where it lies, a column at a time, and a
// block is then one run of rows from each tile.
class TiledOrder {
 public:
  explicit TiledOrder(ByteView block_of_row) : rows_(block_of_row.size()) {
    for (size_t first = 0; first < block_of_row.size(); first += kTileRows) {
      const ByteView tile = block_of_row.substr(first, kTileRows);
      Starts& starts = starts_.emplace_back();
      for (const char block : tile) ++starts[static_cast<uint8_t>(block) + 1];
      std::inclusive_scan(starts.begin(), starts.end(), starts.begin());
      Starts next = starts;
      for (size_t row = 0; row < tile.size(); ++row) {
        rows_[first + next[static_cast<uint8_t>(tile[row])]++] = static_cast<uint16_t>(row);
      }
    }
  }

  size_t count_of(size_t block) const {
    size_t count = 0;
    for (const Starts& starts : starts_) count += starts[block + 1] - starts[block];
    return count;
  }

  void group(Particles& particles) const {
    permute(particles, [](auto* to, const auto* from, size_t place, size_t row) { to[place] = from[row]; });
  }
  void ungroup(Particles& particles) const {
    permute(particles, [](auto* to, const auto* from, size_t place, size_t row) { to[row] = from[place]; });
  }

  // Calls `copy` for each run of a block in each column: with its start among the block's members, its start among the
  // grouped particles, and its length.
  template <class Copy>
  void for_runs(size_t block, Particles& members, Particles& grouped, const Copy& copy) const {
    const auto copy_column = [&](auto& of_members, auto& of_grouped) {
      for (size_t tile = 0, done = 0; tile < starts_.size(); ++tile) {
        const size_t count = starts_[tile][block + 1] - starts_[tile][block];
        copy(of_members.data() + done, of_grouped.data() + tile * kTileRows + starts_[tile][block], count);
        done += count;
      }
    };
    Particles::for_columns(copy_column, members, grouped);
  }

 private:
  static constexpr size_t kTileRows = 1 << 15;  // A column of them and its copy fit in the second-level cache.
  using Starts = std::array<uint32_t, kMaxIndexedBlocks + 1>;

  template <class Move>
  void permute(Particles& particles, const Move& move) const {
    const auto permute_column = [&]<class T>(std::vector<T>& column) {
      give_way();
      const auto copy = std::make_unique_for_overwrite<T[]>(std::min(kTileRows, column.size()));
      for (size_t first = 0; first < column.size(); first += kTileRows) {
        const size_t count = std::min(kTileRows, column.size() - first);
        T* const tile = &column[first];
        const uint16_t* const rows = &rows_[first];
        std::copy_n(tile, count, copy.get());
        for (size_t place = 0; place < count; ++place) move(tile, copy.get(), place, rows[place]);
      }
    };
    Particles::for_columns(permute_column, particles);
  }

  std::vector<uint16_t> rows_;  // Of each tile, counted from its start: those of the first block, rising, and so on.
  std::vector<Starts> starts_;  // Of each block's rows in each tile.
};

IndexedBlock summarise(const Particles& particles) {
  const size_t size = particles.size();
  IndexedBlock block{.box = bounds(particles, 0, size)};
  std::vector<uint8_t> unlisted(size, 1);
  for (IndexedBlock::Species& species : block.species) {
    const size_t first = std::find(unlisted.begin(), unlisted.end(), 1) - unlisted.begin();
    if (first == size) break;
    species = {.mass = particles.mass[first], .type = particles.type[first]};
    species.count =
        vectorized([size, species, left = unlisted.data(), mass = particles.mass.data(), type = particles.type.data()] {
          uint32_t count = 0;
#pragma omp simd reduction(+ : count)
          for (size_t i = 0; i < size; ++i) {
            const uint8_t belongs = (mass[i] == species.mass) & (type[i] == species.type);
            left[i] &= belongs ^ 1;
            count += belongs;
          }
          return count;
        });
    block.type_counts[species.type] += species.count;
  }
  if (block.count() == size) return block;

  block.species = {};
  block.type_counts = {};
  for (const uint8_t type : particles.type) ++block.type_counts[type];
  return block;
}

}  // namespace

size_t IndexedBlock::count() const { return std::accumulate(type_counts.begin(), type_counts.end(), size_t{0}); }

void IndexedBlock::check(ColumnGroup group, ByteView bytes) const {
  if (bytes.size() != extent(group).size || static_cast<uint32_t>(checksum(bytes)) != extent(group).checksum) {
    throw DataError("a block of an indexed slice is damaged");
  }
}

Bytes pack_indexed(Particles particles, size_t min_block_particles,
                   const std::function<void(const Particles&)>& visit) {
  const size_t multiples =
      (particles.size() + kMaxIndexedBlocks * kBlockMultiple - 1) / (kMaxIndexedBlocks * kBlockMultiple);
  const Bytes block_of_row = assign_blocks(particles, std::max(min_block_particles, multiples * kBlockMultiple));
  const TiledOrder order(block_of_row);
  order.group(particles);

  std::vector<IndexedBlock> blocks;
  std::array<Bytes, kColumnGroups.size()> groups;
  for (Bytes& bytes : groups) bytes.reserve(particles.size() * kUsualBytesPerParticle / 2);
  Particles members;
  for (size_t begin = 0; begin < particles.size(); begin += members.size()) {
    give_way();
    members.resize(order.count_of(blocks.size()));
    order.for_runs(blocks.size(), members, particles, [](auto* to, const auto* from, size_t count) {
      std::copy_n(from, count, to);
      // These are too many streams for the CPU to foresee, and each run is followed by one of the next block.
      for (size_t ahead = 0; ahead < count; ahead += kCacheLineBytes / sizeof *from)
        __builtin_prefetch(from + count + ahead);
    });
    if (visit) visit(members);
    IndexedBlock& block = blocks.emplace_back(summarise(members));
    for (size_t group = 0; group < groups.size(); ++group) {
      const size_t offset = groups[group].size();
      pack_group(members, kColumnGroups[group], groups[group]);
      const ByteView bytes = ByteView(groups[group]).substr(offset);
      block.extents[group] = {offset, static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(checksum(bytes))};
    }
  }

  particles = {};  // The payload can reuse this memory.
  size_t data_bytes = 0;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (IndexedBlock& block : blocks) block.extents[group].offset += data_bytes;
    data_bytes += groups[group].size();
  }
  const ByteView directory(reinterpret_cast<const char*>(blocks.data()), blocks.size() * sizeof(IndexedBlock));
  ByteWriter head;
  head.put(checksum(directory));
  head.put_bytes(directory);
  Bytes payload(kMagic);
  const size_t room_for_kicks = block_of_row.size() * kCodedKickBytes + 2 * sizeof(uint64_t);  // See base_payload.
  payload.reserve(kMagic.size() + head.size() + data_bytes + block_of_row.size() + room_for_kicks);
  payload += head.take();
  for (const Bytes& bytes : groups) payload += bytes;
  payload += block_of_row;
  return payload;
}

bool is_indexed(ByteView payload) { return payload.starts_with(kMagic); }

std::vector<IndexedBlock> read_directory(ByteView payload) {
  ByteReader in(payload);
  in.take(kMagic.size());
  const auto expected = in.get<uint64_t>();
  const ByteView directory = in.get_bytes();
  if (!is_indexed(payload) || checksum(directory) != expected ||
      directory.size() > kMaxIndexedBlocks * sizeof(IndexedBlock)) {
    throw DataError("the directory of an indexed slice is damaged");
  }
  const size_t data_offset = directory.data() + directory.size() - payload.data();
  std::vector<IndexedBlock> blocks;
  for (ByteReader entries(directory); !entries.done();) {
    IndexedBlock& block = blocks.emplace_back(entries.get<IndexedBlock>());
    for (IndexedBlock::Extent& extent : block.extents) extent.offset += data_offset;
    const auto has_bad_type = [](const IndexedBlock::Species& species) { return species.type >= kTypes; };
    // Each ID takes a byte at least.
    if (block.count() == 0 || block.count() > block.extent(ColumnGroup::ids).size ||
        std::any_of(block.species.begin(), block.species.end(), has_bad_type)) {
      throw DataError("a block of an indexed slice has a senseless count or type");
    }
  }
  return blocks;
}

ByteView part_for_readers(ByteView payload) {
  const std::vector<IndexedBlock> blocks = read_directory(payload);
  if (blocks.empty()) return payload;
  const IndexedBlock::Extent& last = blocks.back().extents.back();
  return payload.substr(0, last.offset + last.size);
}

Particles unpack_base(ByteView payload) {
  if (!is_indexed(payload)) return unpack(payload);
  const std::vector<IndexedBlock> blocks = read_directory(payload);
  size_t total = 0;
  for (const IndexedBlock& block : blocks) total += block.count();
  if (total > payload.size()) throw DataError("{} particles cannot fit in {} bytes", total, payload.size());
  const TiledOrder order(payload.substr(payload.size() - total));

  Particles particles, members;
  particles.resize(total);
  for (size_t number = 0; number < blocks.size(); ++number) {
    if (order.count_of(number) != blocks[number].count()) throw DataError("the order of an indexed slice is damaged");
    give_way();
    members.resize(blocks[number].count());
    for (const ColumnGroup group : kColumnGroups) {
      ByteReader in(payload);
      in.take(blocks[number].extent(group).offset);
      unpack_group(in.take(blocks[number].extent(group).size), group, members);
    }
    order.for_runs(number, members, particles,
                   [](const auto* from, auto* to, size_t count) { std::copy_n(from, count, to); });
  }
  order.ungroup(particles);
  return particles;
}

}  // namespace driftwell
