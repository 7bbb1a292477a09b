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
  explicit BitWriter(char* buffer) : start_(buffer), next_(buffer) {}

  // At most 56 bits at a time.
  void put(uint64_t bits, unsigned count) {
    pending_ |= bits << filled_;
    filled_ += count;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += filled_ / 8;
    pending_ >>= filled_ & ~7U;
    filled_ %= 8;
  }
  size_t bytes() const { return static_cast<size_t>(next_ - start_) + (filled_ > 0 ? 1 : 0); }

 private:
  char* start_;
  char* next_;
  uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

struct Differences {
  std::array<uint8_t, kChunkParticles> widths;
  std::array<uint64_t, kChunkParticles> bits;  // Those of x, y and z side by side, from the low end.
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

void find_differences(ByteView kicks, ByteView predictions, Chunk chunk, Differences& out) {
  vectorized([kicks, predictions, chunk, &out] {
    const auto now = columns_of(kicks.data(), kicks.size() / kCodedKickBytes, chunk.begin);
    const auto then = columns_of(predictions.data(), kicks.size() / kCodedKickBytes, chunk.begin);
    const auto minus = [](Word a, Word b) { return static_cast<int16_t>(a - b); };
    uint8_t* const widths = out.widths.data();
    uint64_t* const bits = out.bits.data();
    const size_t count = chunk.size();
#pragma omp simd
    for (size_t i = 0; i < count; ++i) {
      store_differences(minus(now[0][i].word, then[0][i].word), minus(now[1][i].word, then[1][i].word),
                        minus(now[2][i].word, then[2][i].word), widths[i], bits[i]);
    }
  });
}

void write_bits(std::span<const uint8_t> widths, const uint64_t* bits, std::array<uint8_t, kWidths> rank_of,
                char* ranks_out, char* values_out) {
  BitWriter ranks(ranks_out);
  for (const uint8_t width : widths) ranks.put(uint64_t{1} << rank_of[width], rank_of[width] + 1);
  BitWriter values(values_out);
  for (size_t i = 0; i < widths.size(); ++i) values.put(bits[i], 3 * widths[i]);
}

Bytes encode_chunk(ByteView kicks, ByteView predictions, Chunk chunk) {
  const auto differences = std::make_unique_for_overwrite<Differences>();
  find_differences(kicks, predictions, chunk, *differences);
  const std::span widths(differences->widths.data(), chunk.size());

  // Neighbours often have the same width. With separate counters, one increment need not wait for the one before.
  std::array<std::array<uint32_t, kWidths>, 4> partial_counts{};
  for (size_t i = 0; i < widths.size(); ++i) ++partial_counts[i % 4][widths[i]];
  std::array<size_t, kWidths> counts{};
  for (const auto& partial : partial_counts) std::ranges::transform(counts, partial, counts.begin(), std::plus());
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
  vectorized([&] { write_bits(widths, differences->bits.data(), rank_of, &code[start], &code[start + rank_bytes]); });
  code.resize(code.size() - sizeof(uint64_t));
  return code;
}

}  // namespace

Bytes predict_kicks(ByteView last_kicks, const Indices& holes, size_t count) {
  Bytes predictions(count * kCodedKickBytes, 0);
  if (last_kicks.empty()) return predictions;
  const size_t old_count = last_kicks.size() / kCodedKickBytes;
  DW_CHECK(holes.size() <= old_count && old_count - holes.size() <= count);
  const Indices sources = fillers(old_count, holes);
  const auto from = columns_of(last_kicks.data(), old_count, 0);
  const auto to = columns_of(predictions.data(), count, 0);
  for (int axis = 0; axis < 3; ++axis) {
    std::copy_n(from[axis], old_count - holes.size(), to[axis]);
    for (size_t k = 0; k < sources.size(); ++k) to[axis][holes[k]] = from[axis][sources[k]];
  }
  return predictions;
}

void encode_kicks(ByteView kicks, ByteView predictions, Bytes& out) {
  DW_CHECK(kicks.size() == predictions.size() && kicks.size() % kCodedKickBytes == 0);
  const std::vector<Bytes> chunks =
      map_chunks(kicks.size() / kCodedKickBytes, [&](Chunk chunk) { return encode_chunk(kicks, predictions, chunk); });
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
