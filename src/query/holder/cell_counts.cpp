#include "query/holder/cell_counts.h"

#include <algorithm>
#include <array>
#include <bit>

#include "world/vectorized.h"

namespace driftwell {
namespace {

constexpr size_t kChunkCells = 64;
constexpr unsigned kMaxPlanes = 64;
constexpr uint64_t kNoChunk = UINT64_MAX;

// A chunk starts with the number of empty chunks before it. That is a byte, or kLongGap and then four bytes.
constexpr uint8_t kLongGap = 0xff;
// A plane starts with a byte that has the number of cells listed after it, or kWholePlane if its 64 bits follow.
constexpr uint8_t kWholePlane = 8;
constexpr uint8_t kLastPlane = 0x80;  // Added to that byte in a chunk's highest plane.

class Chunk {
 public:
  std::span<const uint64_t> planes() const { return std::span(planes_).first(size_); }

  // Adds 2^plane to the counts of those cells.
  void add(unsigned plane, uint64_t cells) {
    for (; cells != 0 && plane < kMaxPlanes; ++plane) {
      while (size_ <= plane) planes_[size_++] = 0;
      const uint64_t carries = planes_[plane] & cells;
      planes_[plane] ^= cells;
      cells = carries;
    }
  }

 private:
  std::array<uint64_t, kMaxPlanes> planes_;
  unsigned size_ = 0;
};

class ChunkWriter {
 public:
  // The numbers must rise.
  void put(uint64_t number, const Chunk& chunk) {
    const std::span<const uint64_t> planes = chunk.planes();
    if (planes.empty()) return;
    std::array<char, 1 + sizeof(uint32_t) + kMaxPlanes*(1 + sizeof(uint64_t))> space;
    char* out = space.data();
    const auto gap = static_cast<uint32_t>(number - std::exchange(next_number_, number + 1));
    *out++ = static_cast<char>(std::min<uint32_t>(gap, kLongGap));
    if (gap >= kLongGap) out = put_plain(out, gap);
    for (size_t plane = 0; plane < planes.size(); ++plane) {
      uint64_t cells = planes[plane];
      const int listed = std::min<int>(std::popcount(cells), kWholePlane);
      *out++ = static_cast<char>(listed | (plane + 1 == planes.size() ? kLastPlane : 0));
      if (listed == kWholePlane) {
        out = put_plain(out, cells);
        continue;
      }
      for (; cells != 0; cells &= cells - 1) *out++ = static_cast<char>(std::countr_zero(cells));
    }
    bytes_.append(space.data(), out - space.data());
  }

  Bytes take() { return std::move(bytes_); }

 private:
  template <class T>
  static char* put_plain(char* out, T value) {
    std::memcpy(out, &value, sizeof value);
    return out + sizeof value;
  }

  Bytes bytes_;
  uint64_t next_number_ = 0;
};

class ChunkReader {
 public:
  explicit ChunkReader(ByteView bytes) : in_(bytes) { find_chunk(0); }

  // Of the next chunk, or kNoChunk after the last.
  uint64_t number() const { return number_; }

  void add_next_to(Chunk& chunk) {
    uint8_t head = 0;
    for (unsigned plane = 0; (head & kLastPlane) == 0; ++plane) {
      head = in_.get<uint8_t>();
      chunk.add(plane, take_plane(head & ~kLastPlane));
    }
    find_chunk(number_ + 1);
  }

 private:
  uint64_t take_plane(unsigned listed) {
    if (listed == kWholePlane) return in_.get<uint64_t>();
    uint64_t cells = 0;
    for (const char cell : in_.take(listed)) cells |= uint64_t{1} << (static_cast<uint8_t>(cell) % kChunkCells);
    return cells;
  }

  void find_chunk(uint64_t earliest) {
    number_ = kNoChunk;
    if (in_.done()) return;
    const auto gap = in_.get<uint8_t>();
    number_ = earliest + (gap == kLongGap ? in_.get<uint32_t>() : gap);
  }

  ByteReader in_;
  uint64_t number_ = kNoChunk;
};

void add_bytes(const uint8_t* counts, Chunk& chunk) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  // Multiplying by this gathers the lowest bits of a word's eight bytes in its highest byte.
  constexpr uint64_t kGather = 0x0102040810204080;
  std::array<uint64_t, kChunkCells / 8> words;
  std::memcpy(words.data(), counts, kChunkCells);
  uint64_t any = 0;
  for (const uint64_t word : words) any |= word;
  for (unsigned plane = 0; plane < 8 && any != 0; any &= ~(kLowBits << plane++)) {
    uint64_t cells = 0;
    for (size_t i = 0; i < words.size(); ++i) cells |= ((words[i] >> plane & kLowBits) * kGather >> 56) << 8 * i;
    chunk.add(plane, cells);
  }
}

}  // namespace

CellCounter::CellCounter(size_t cells) : low_bytes_((cells / kChunkCells + 1) * kChunkCells) {}

void CellCounter::add(uint32_t cell, uint32_t count) {
  count += low_bytes_[cell];
  low_bytes_[cell] = static_cast<uint8_t>(count);
  carries_.insert(carries_.end(), count >> 8, cell);
}

void CellCounter::add_each(std::span<CellCounter> counters, const uint8_t* which, std::span<const int32_t> cells) {
  std::array<uint8_t*, UINT8_MAX + 1> starts;
  for (size_t index = 0; index < counters.size(); ++index) starts[index] = counters[index].low_bytes_.data();
  for (size_t i = 0; i < cells.size(); ++i) {
    // A particle outside adds zero to the first cell, since a branch for it would be mispredicted half of the time.
    const int32_t inside = ~(cells[i] >> 31), cell = cells[i] & inside;
    const unsigned sum = starts[which[i]][cell] + (1U & inside);
    starts[which[i]][cell] = static_cast<uint8_t>(sum);
    if (sum > UINT8_MAX) [[unlikely]]
      counters[which[i]].carries_.push_back(cell);
  }
}

Bytes CellCounter::encode(size_t first, size_t end) {
  std::sort(carries_.begin(), carries_.end());
  return vectorized([&] {
    ChunkWriter out;
    auto carry = carries_.begin();
    for (size_t number = first / kChunkCells; number * kChunkCells < end; ++number) {
      Chunk chunk;
      add_bytes(&low_bytes_[number * kChunkCells], chunk);
      for (; carry != carries_.end() && *carry / kChunkCells == number; ++carry) {
        chunk.add(8, uint64_t{1} << *carry % kChunkCells);
      }
      out.put(number, chunk);
    }
    return out.take();
  });
}

Bytes merge_counts(std::span<const ByteView> encoded) {
  if (encoded.size() == 1) return Bytes(encoded.front());
  std::vector<ChunkReader> readers(encoded.begin(), encoded.end());
  return vectorized([&] {
    ChunkWriter out;
    for (uint64_t number = 0; number != kNoChunk;) {
      Chunk sum;
      uint64_t next = kNoChunk;
      for (ChunkReader& reader : readers) {
        if (reader.number() == number) reader.add_next_to(sum);
        next = std::min(next, reader.number());
      }
      out.put(std::exchange(number, next), sum);
    }
    return out.take();
  });
}

void add_counts(ByteView encoded, std::span<const uint64_t> per_particle, std::span<uint64_t> words) {
  const size_t stride = per_particle.size();
  if (stride == 0) throw DataError("counts stand for no sum");
  vectorized([&, cells = words.size() / stride] {
    for (ChunkReader reader(encoded); reader.number() != kNoChunk;) {
      if (reader.number() * kChunkCells >= cells) throw DataError("a count lies outside its array");
      const size_t first = reader.number() * kChunkCells, size = std::min(kChunkCells, cells - first);
      Chunk chunk;
      reader.add_next_to(chunk);
      std::array<uint64_t, kChunkCells> counts{};
      for (size_t plane = 0; plane < chunk.planes().size(); ++plane) {
        const uint64_t bits = chunk.planes()[plane];
#pragma omp simd
        for (uint64_t i = 0; i < kChunkCells; ++i) counts[i] |= (bits >> i & 1) << plane;
      }
      for (size_t word = 0; word < stride; ++word) {
        uint64_t* const sums = &words[first * stride + word];
        const uint64_t each = per_particle[word];
        for (size_t i = 0; i < size; ++i) sums[i * stride] += counts[i] * each;
      }
    }
  });
}

}  // namespace driftwell
