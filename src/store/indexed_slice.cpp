#include "store/indexed_slice.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "base/give_way.h"
#include "world/digest.h"
#include "world/hilbert.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Read as the count at the start of packed particles, it would be far too large.
constexpr ByteView kMagic = "DWINDEX1";
constexpr size_t kBlockMultiple = 512;  // Columns are packed fastest in runs of this length.
constexpr size_t kUsualBytesPerParticle = 32;
static_assert(sizeof(IndexedBlock) == 216);

// One round of sorting divides a cube into 2^kAxisBits cells along each axis, and sorts by two digits of the cells'
// places on the curve.
constexpr int kAxisBits = 8;
constexpr int kDigitBits = 3 * kAxisBits / 2;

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

uint32_t place_on_curve(uint32_t x, uint32_t y, uint32_t z) {
  uint32_t place = 0;
  uint32_t entry = hilbert::kRootState << 6;
  for (int shift = kAxisBits - 2; shift >= 0; shift -= 2) {
    entry = kTwoLevels[(entry & ~63U) | (x >> shift & 3) | (y >> shift & 3) << 2 | (z >> shift & 3) << 4];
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

// Sorts `rows` along a curve through `box`, but only as far as it takes to settle each row's block. The first row has
// rank `first` in the slice. A cell that two blocks share is sorted again on a finer grid, and in the end by ID.
void sort_into_blocks(const Particles& particles, const GridBox& box, std::span<Row> rows, size_t first,
                      size_t block_particles) {
  uint64_t side = 0;
  for (int axis = 0; axis < 3; ++axis) side = std::max(side, static_cast<uint64_t>(box.high[axis]) - box.low[axis]);
  if (side == 0) {
    std::sort(rows.begin(), rows.end(), [&](Row a, Row b) { return particles.id[a.index] < particles.id[b.index]; });
    return;
  }
  const int shift = std::max(static_cast<int>(std::bit_width(side)) - kAxisBits, 0);
  for (Row& row : rows) {
    const auto cell = [&](int axis) {
      return static_cast<uint32_t>((static_cast<uint64_t>(particles.position[axis][row.index]) - box.low[axis]) >>
                                   shift);
    };
    row.place = place_on_curve(cell(0), cell(1), cell(2));
  }
  give_way();
  sort_by_place(rows);

  size_t settled = 0;
  for (size_t cut = block_particles - first % block_particles; cut < rows.size(); cut += block_particles) {
    if (cut <= settled || rows[cut - 1].place != rows[cut].place) continue;
    const auto [low, high] = std::equal_range(rows.begin() + settled, rows.end(), Row(rows[cut]), comes_earlier);
    const std::span<Row> cell(low, high);
    const size_t begin = low - rows.begin();
    sort_into_blocks(particles, bounds_of(particles, cell), cell, first + begin, block_particles);
    settled = begin + cell.size();
  }
}

Bytes assign_blocks(const Particles& particles, size_t block_particles) {
  std::vector<Row> rows(particles.size());
  for (uint32_t index = 0; index < rows.size(); ++index) rows[index].index = index;
  if (!rows.empty()) sort_into_blocks(particles, bounds(particles), rows, 0, block_particles);
  Bytes block_of_row(rows.size(), '\0');
  for (size_t begin = 0, block = 0; begin < rows.size(); begin += block_particles, ++block) {
    const size_t count = std::min(block_particles, rows.size() - begin);
    for (const Row& row : std::span(rows).subspan(begin, count)) block_of_row[row.index] = static_cast<char>(block);
  }
  return block_of_row;
}

// The indices of the first block's rows, rising, then those of the second block, and so on. Also gives each block's
// count.
std::vector<uint32_t> rows_by_block(ByteView block_of_row, std::array<uint32_t, kMaxIndexedBlocks>& counts) {
  counts.fill(0);
  for (const char block : block_of_row) ++counts[static_cast<uint8_t>(block)];
  std::array<uint32_t, kMaxIndexedBlocks> starts;
  std::exclusive_scan(counts.begin(), counts.end(), starts.begin(), 0U);
  std::vector<uint32_t> indices(block_of_row.size());
  for (uint32_t index = 0; index < indices.size(); ++index) {
    indices[starts[static_cast<uint8_t>(block_of_row[index])]++] = index;
  }
  return indices;
}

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

Bytes pack_indexed(const Particles& particles, size_t min_block_particles) {
  const size_t multiples =
      (particles.size() + kMaxIndexedBlocks * kBlockMultiple - 1) / (kMaxIndexedBlocks * kBlockMultiple);
  const Bytes block_of_row = assign_blocks(particles, std::max(min_block_particles, multiples * kBlockMultiple));
  std::array<uint32_t, kMaxIndexedBlocks> counts;
  const std::vector<uint32_t> indices = rows_by_block(block_of_row, counts);

  std::vector<IndexedBlock> blocks;
  std::array<Bytes, kColumnGroups.size()> groups;
  for (Bytes& bytes : groups) bytes.reserve(particles.size() * kUsualBytesPerParticle / 2);
  Particles members;
  for (size_t begin = 0; begin < indices.size(); begin += members.size()) {
    give_way();
    members.resize(counts[blocks.size()]);
    Particles::for_columns(
        [rows = &indices[begin], count = members.size()](auto& to, const auto& from) {
          for (size_t i = 0; i < count; ++i) to[i] = from[rows[i]];
        },
        members, particles);
    IndexedBlock& block = blocks.emplace_back(summarise(members));
    for (size_t group = 0; group < groups.size(); ++group) {
      const size_t offset = groups[group].size();
      pack_group(members, kColumnGroups[group], groups[group]);
      const ByteView bytes = ByteView(groups[group]).substr(offset);
      block.extents[group] = {offset, static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(checksum(bytes))};
    }
  }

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
  payload.reserve(kMagic.size() + head.size() + data_bytes + block_of_row.size());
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
  std::array<uint32_t, kMaxIndexedBlocks> counts;
  const std::vector<uint32_t> indices = rows_by_block(payload.substr(payload.size() - total), counts);

  Particles particles, members;
  particles.resize(total);
  for (size_t number = 0, begin = 0; number < blocks.size(); begin += counts[number++]) {
    if (counts[number] != blocks[number].count()) throw DataError("the order of an indexed slice is damaged");
    give_way();
    members.resize(counts[number]);
    for (const ColumnGroup group : kColumnGroups) {
      ByteReader in(payload);
      in.take(blocks[number].extent(group).offset);
      unpack_group(in.take(blocks[number].extent(group).size), group, members);
    }
    Particles::for_columns(
        [rows = &indices[begin], count = members.size()](auto& to, const auto& from) {
          for (size_t i = 0; i < count; ++i) to[rows[i]] = from[i];
        },
        particles, members);
  }
  return particles;
}

}  // namespace driftwell
