// Each particle has a width: the bits of the largest of its three differences. The widths of a chunk are ranked by how
// often they occur, and each particle's rank is written in unary. That is within a few per cent of a Huffman code, and
// needs no table to read.
#include "dynamics/kick_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "dynamics/kick_reader.h"
#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

using Word = uint16_t;

using namespace kick_code;

constexpr size_t kWidths = kFullWidth + 1;

// Maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
uint32_t zigzag(int32_t value) { return static_cast<uint32_t>(value) << 1 ^ static_cast<uint32_t>(value >> 31); }

// The same as std::bit_width for values under 2^23, in a form that every instruction set can vectorise.
uint32_t width_of(uint32_t value) {
  return (std::bit_cast<uint32_t>(static_cast<float>(static_cast<int32_t>(2 * value + 1))) >> 23) - 127;
}

// Bits fill each byte from its low end. The buffer must have eight bytes to spare.
class BitWriter {
 public:
  static constexpr unsigned kMostAtOnce = 56;

  explicit BitWriter(char* buffer) : next_(buffer) {}

  void put(uint64_t bits, unsigned count) {
    pending_ |= bits << filled_;
    filled_ += count;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += filled_ / 8;
    pending_ >>= filled_ & ~7U;
    filled_ %= 8;
  }

 private:
  char* next_;
  uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

// The predictions for a slice, from its last kicks and the places of the particles that have left since.
class Predictor {
 public:
  using Columns = std::array<std::array<LooseWord, kChunkParticles>, 3>;

  Predictor(ByteView last_kicks, const Indices& holes) : last_kicks_(last_kicks), holes_(holes) {
    if (last_kicks.empty()) return;
    DW_CHECK(holes.size() <= old_count());
    sources_ = fillers(old_count(), holes);
    stayed_ = old_count() - holes.size();
  }

  size_t stayed() const { return stayed_; }

  void predict(Chunk chunk, Columns& out) const {
    const size_t end = std::clamp(stayed_, chunk.begin, chunk.end);
    const auto from = columns_of(last_kicks_.data(), old_count(), 0);
    const size_t first_hole = std::ranges::lower_bound(holes_, chunk.begin) - holes_.begin();
    for (int axis = 0; axis < 3; ++axis) {
      if (end > chunk.begin) std::copy(from[axis] + chunk.begin, from[axis] + end, out[axis].begin());
      std::fill_n(out[axis].begin() + (end - chunk.begin), chunk.end - end, LooseWord{});
      for (size_t k = first_hole; k < sources_.size() && holes_[k] < end; ++k)
        out[axis][holes_[k] - chunk.begin] = from[axis][sources_[k]];
    }
  }

 private:
  size_t old_count() const { return last_kicks_.size() / kCodedKickBytes; }

  ByteView last_kicks_;
  const Indices& holes_;
  Indices sources_;
  size_t stayed_ = 0;
};

// What follows works on two particles at a time, since each write of bits must wait for the one before.
struct Differences {
  Predictor::Columns predictions;
  std::array<uint8_t, kChunkParticles> widths;
  std::array<uint64_t, kChunkParticles> bits;                // Those of x, y and z side by side, from the low end.
  std::array<uint16_t, kChunkParticles / 2> kinds_of_pairs;  // Both widths, as two digits to the base kWidths.
  std::array<uint8_t, kChunkParticles / 2> sizes_of_pairs;
  std::array<uint64_t, kChunkParticles / 2> bits_of_pairs;  // As far as they fit.
};

void store_differences(int32_t dx, int32_t dy, int32_t dz, uint8_t& width_out, uint64_t& bits_out) {
  const bool same_exponent = ((dx | dy | dz) & ((1 << kExponentBits) - 1)) == 0;
  const unsigned shift = same_exponent ? kExponentBits : 0;
  const uint32_t x = zigzag(dx >> shift);
  const uint32_t y = zigzag(dy >> shift);
  const uint32_t z = zigzag(dz >> shift);
  const uint64_t width = width_of(x | y | z | (same_exponent ? 0 : 1 << (kFullWidth - 1)));
  width_out = static_cast<uint8_t>(width);
  bits_out = (uint64_t{z} << width | y) << width | x;
}

void find_differences(ByteView kicks, Chunk chunk, Differences& out) {
  vectorized([kicks, chunk, &out] {
    const auto now = columns_of(kicks.data(), kicks.size() / kCodedKickBytes, chunk.begin);
    const Predictor::Columns& then = out.predictions;
    const auto minus = [](Word a, Word b) { return static_cast<int16_t>(a - b); };
    uint8_t* const widths = out.widths.data();
    uint64_t* const bits = out.bits.data();
    const size_t count = chunk.size();
#pragma omp simd
    for (size_t i = 0; i < count; ++i) {
      store_differences(minus(now[0][i].word, then[0][i].word), minus(now[1][i].word, then[1][i].word),
                        minus(now[2][i].word, then[2][i].word), widths[i], bits[i]);
    }
#pragma omp simd
    for (size_t pair = 0; pair < count / 2; ++pair) {
      const uint64_t first = widths[2 * pair], second = widths[2 * pair + 1];
      out.kinds_of_pairs[pair] = static_cast<uint16_t>(first * kWidths + second);
      out.sizes_of_pairs[pair] = static_cast<uint8_t>(3 * (first + second));
      out.bits_of_pairs[pair] = bits[2 * pair] | bits[2 * pair + 1] << 3 * first;
    }
  });
}

std::array<size_t, kWidths> count_widths(const Differences& differences, size_t count) {
  std::array<uint16_t, kWidths * kWidths> of_pairs{};
  for (size_t pair = 0; pair < count / 2; ++pair) ++of_pairs[differences.kinds_of_pairs[pair]];
  std::array<size_t, kWidths> counts{};
  for (size_t first = 0; first < kWidths; ++first) {
    for (size_t second = 0; second < kWidths; ++second) {
      counts[first] += of_pairs[first * kWidths + second];
      counts[second] += of_pairs[first * kWidths + second];
    }
  }
  if (count % 2 != 0) ++counts[differences.widths[count - 1]];
  return counts;
}

void write_ranks(const Differences& differences, size_t count, const std::array<uint8_t, kWidths>& rank_of, char* out) {
  std::array<uint64_t, kWidths * kWidths> codes;  // Above a byte that has their size.
  for (size_t first = 0; first < kWidths; ++first) {
    for (size_t second = 0; second < kWidths; ++second) {
      const uint64_t code = (uint64_t{2} << rank_of[second] | 1) << rank_of[first];
      codes[first * kWidths + second] = code << 8 | (rank_of[first] + rank_of[second] + 2);
    }
  }
  BitWriter ranks(out);
  for (size_t pair = 0; pair < count / 2; ++pair) {
    const uint64_t code = codes[differences.kinds_of_pairs[pair]];
    ranks.put(code >> 8, code % 256);
  }
  const unsigned last = rank_of[differences.widths[count - 1]];
  if (count % 2 != 0) ranks.put(uint64_t{1} << last, last + 1);
}

void write_values(const Differences& differences, size_t count, char* out) {
  BitWriter values(out);
  const auto put_one = [&](size_t i) { values.put(differences.bits[i], 3 * differences.widths[i]); };
  for (size_t pair = 0; pair < count / 2; ++pair) {
    if (differences.sizes_of_pairs[pair] <= BitWriter::kMostAtOnce) [[likely]] {
      values.put(differences.bits_of_pairs[pair], differences.sizes_of_pairs[pair]);
    } else {
      put_one(2 * pair);
      put_one(2 * pair + 1);
    }
  }
  if (count % 2 != 0) put_one(count - 1);
}

Bytes encode_chunk(ByteView kicks, const Predictor& predictor, Chunk chunk) {
  const auto differences = std::make_unique_for_overwrite<Differences>();
  predictor.predict(chunk, differences->predictions);
  find_differences(kicks, chunk, *differences);
  const std::array<size_t, kWidths> counts = count_widths(*differences, chunk.size());
  std::array<uint8_t, kWidths> by_rank;
  std::iota(by_rank.begin(), by_rank.end(), 0);
  std::ranges::stable_sort(by_rank, std::greater(), [&](uint8_t width) { return counts[width]; });

  std::array<uint8_t, kWidths> rank_of;
  size_t rank_bits = 0;
  size_t difference_bits = 0;
  for (size_t rank = 0; rank < kWidths; ++rank) {
    rank_of[by_rank[rank]] = static_cast<uint8_t>(rank);
    rank_bits += (rank + 1) * counts[by_rank[rank]];
    difference_bits += size_t{3} * by_rank[rank] * counts[by_rank[rank]];
  }
  const size_t rank_bytes = (rank_bits + 7) / 8;
  const size_t difference_bytes = (difference_bits + 7) / 8;

  ByteWriter head;
  head.put(by_rank);
  head.put<uint64_t>(rank_bytes);
  Bytes code = head.take();
  const size_t start = code.size();
  code.resize(start + rank_bytes + difference_bytes + sizeof(uint64_t));
  vectorized([&] {
    write_ranks(*differences, chunk.size(), rank_of, &code[start]);
    write_values(*differences, chunk.size(), &code[start + rank_bytes]);
  });
  code.resize(code.size() - sizeof(uint64_t));
  return code;
}

}  // namespace

void encode_kicks(ByteView kicks, ByteView last_kicks, const Indices& holes, Bytes& out) {
  const size_t count = kicks.size() / kCodedKickBytes;
  const Predictor predictor(last_kicks, holes);
  DW_CHECK(kicks.size() % kCodedKickBytes == 0 && predictor.stayed() <= count);
  const std::vector<Bytes> chunks =
      map_chunks(count, [&](Chunk chunk) { return encode_chunk(kicks, predictor, chunk); });
  size_t size = out.size();
  for (const Bytes& chunk : chunks) size += sizeof(uint64_t) + chunk.size();
  out.reserve(size);
  for (const Bytes& chunk : chunks) {
    const uint64_t chunk_size = chunk.size();
    out.append(reinterpret_cast<const char*>(&chunk_size), sizeof chunk_size).append(chunk);
  }
}

void decode_kicks(ByteView code, Bytes& predictions) {
  const size_t count = predictions.size() / kCodedKickBytes;
  ByteReader in(code);
  std::vector<ByteView> chunks(chunk_count(count));
  for (ByteView& chunk : chunks) chunk = in.get_bytes();
  if (!in.done()) throw DataError("a change has too many kicks");
  for_chunks(count, [&](Chunk chunk) {
    KickReader reader(chunks[chunk.index]);
    std::array<KickWords, KickReader::kMaxAtOnce> room;
    for (size_t first = chunk.begin; first < chunk.end; first += room.size()) {
      const std::span kicks(room.data(), std::min(room.size(), chunk.end - first));
      load_kicks(predictions, first, kicks);
      reader.read(kicks.size(), kicks.data());
      store_kicks(kicks, first, predictions);
    }
    reader.require_end();
  });
}

}  // namespace driftwell
