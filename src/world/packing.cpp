// The packed form of particles: their count, then each chunk behind its length. A chunk is a series of blocks, and a
// block stores each column as bit-packed offsets from its least value.
#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "world/chunks.h"
#include "world/particles.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Headers cost a third of a byte a particle, and an outlier widens only its own block.
constexpr size_t kBlockParticles = 256;
// A block with more distinct masses than this stores them as a plain column.
constexpr size_t kMostMasses = 16;
// Any field up to this wide lies within one unaligned word. Wider ones take all 64 bits.
constexpr unsigned kWidestField = 56;

// Room for a block's column, and for the last word to be read or written whole.
using ColumnBuffer = std::array<char, (kBlockParticles + 1) * sizeof(uint64_t)>;

size_t column_bytes(size_t count, unsigned width) { return (count * width + 7) / 8; }

template <class T>
int64_t to_word(T value) {
  if constexpr (sizeof(T) == sizeof(int64_t)) return std::bit_cast<int64_t>(value);
  return static_cast<int64_t>(value);
}

template <class T>
T from_word(uint64_t word) {
  if constexpr (sizeof(T) == sizeof(uint64_t)) return std::bit_cast<T>(word);
  return static_cast<T>(word);
}

// Stores (value - base) >> shift in `width` bits. The shift drops the zeros that single-precision input leaves.
template <class T>
void put_column(Bytes& out, const T* values, size_t count, unsigned least_width = 0) {
  int64_t low = INT64_MAX, high = INT64_MIN;
  uint64_t varying = 0;
  for (size_t i = 0; i < count; ++i) {
    low = std::min(low, to_word(values[i]));
    high = std::max(high, to_word(values[i]));
    varying |= to_word(values[i]) ^ to_word(values[0]);
  }
  const uint64_t base = low;
  const unsigned shift = varying == 0 ? 0 : std::countr_zero(varying);
  unsigned width = std::max<unsigned>(least_width, std::bit_width((high - base) >> shift));
  if (width > kWidestField) width = 64;
  out.push_back(static_cast<char>(width));
  out.push_back(static_cast<char>(shift));
  out.append(reinterpret_cast<const char*>(&base), sizeof base);
  if (width == 0) return;

  ColumnBuffer buffer;
  uint64_t pending = 0;  // The bits of the last, unfinished byte.
  for (size_t i = 0, bit = 0; i < count; ++i, bit += width) {
    const uint64_t word = pending | (to_word(values[i]) - base) >> shift << bit % 8;
    std::memcpy(&buffer[bit / 8], &word, sizeof word);
    pending = width == 64 ? 0 : word >> ((bit % 8 + width) & ~7U);
  }
  out.append(buffer.data(), column_bytes(count, width));
}

template <class T>
void get_column(ByteReader& in, T* values, size_t count) {
  const unsigned width = in.get<uint8_t>();
  const unsigned shift = in.get<uint8_t>();
  const auto base = in.get<uint64_t>();
  if (shift > 63 || (width > kWidestField && width != 64)) throw DataError("a packed column has a bad header");
  const ByteView bytes = in.take(column_bytes(count, width));
  ColumnBuffer buffer;
  std::fill_n(std::copy(bytes.begin(), bytes.end(), buffer.begin()), sizeof(uint64_t), 0);
  const uint64_t mask = width == 64 ? UINT64_MAX : (1ULL << width) - 1;
  for (size_t i = 0, bit = 0; i < count; ++i, bit += width) {
    uint64_t word;
    std::memcpy(&word, &buffer[bit / 8], sizeof word);
    values[i] = from_word<T>(base + ((word >> bit % 8 & mask) << shift));
  }
}

// The number of distinct masses, those masses and a column of indices; or zero and a column of masses.
void put_masses(Bytes& out, const double* masses, size_t count) {
  std::array<int64_t, kMostMasses> known;
  std::array<uint8_t, kBlockParticles> indices;
  size_t distinct = 0;
  for (size_t i = 0; i < count; ++i) {
    size_t index = distinct;
    for (size_t k = 0; k < distinct; ++k) index = known[k] == to_word(masses[i]) ? k : index;
    if (index == kMostMasses) {
      out.push_back(0);
      return put_column(out, masses, count);
    }
    if (index == distinct) known[distinct++] = to_word(masses[i]);
    indices[i] = index;
  }
  out.push_back(static_cast<char>(distinct));
  out.append(reinterpret_cast<const char*>(known.data()), distinct * sizeof known[0]);
  put_column(out, indices.data(), count);
}

void get_masses(ByteReader& in, double* masses, size_t count) {
  const size_t distinct = in.get<uint8_t>();
  if (distinct == 0) return get_column(in, masses, count);
  if (distinct > kMostMasses) throw DataError("a packed block lists too many masses");
  std::array<double, kMostMasses> known;
  for (size_t k = 0; k < distinct; ++k) known[k] = in.get<double>();
  std::array<uint8_t, kBlockParticles> indices;
  get_column(in, indices.data(), count);
  for (size_t i = 0; i < count; ++i) {
    if (indices[i] >= distinct) throw DataError("a packed particle has an unlisted mass");
    masses[i] = known[indices[i]];
  }
}

Bytes pack_chunk(const Particles& particles, Chunk chunk) {
  constexpr size_t kUsualBytes = 32, kHeaderBytes = 128;
  Bytes out;
  out.reserve(chunk.size() * kUsualBytes + kHeaderBytes);
  for (size_t at = chunk.begin; at < chunk.end; at += kBlockParticles) {
    const size_t count = std::min(kBlockParticles, chunk.end - at);
    put_column(out, &particles.id[at], count, 8);  // A byte a particle, so that `unpack` can bound their number.
    put_column(out, &particles.type[at], count);
    put_masses(out, &particles.mass[at], count);
    for (const auto& column : particles.position) put_column(out, &column[at], count);
    for (const auto& column : particles.velocity) put_column(out, &column[at], count);
  }
  return out;
}

void unpack_chunk(ByteView bytes, Chunk chunk, Particles& particles) {
  ByteReader in(bytes);
  for (size_t at = chunk.begin; at < chunk.end; at += kBlockParticles) {
    const size_t count = std::min(kBlockParticles, chunk.end - at);
    get_column(in, &particles.id[at], count);
    get_column(in, &particles.type[at], count);
    get_masses(in, &particles.mass[at], count);
    for (auto& column : particles.position) get_column(in, &column[at], count);
    for (auto& column : particles.velocity) get_column(in, &column[at], count);
    for (size_t i = at; i < at + count; ++i) {
      if (particles.type[i] >= kTypes || !std::isfinite(particles.mass[i]) || particles.mass[i] < 0) {
        throw DataError("packed particle {} has a senseless type or mass", particles.id[i]);
      }
    }
  }
  if (!in.done()) throw DataError("a packed chunk is too long");
}

}  // namespace

Bytes pack(const Particles& particles) { return pack(particles, 0, particles.size()); }

Bytes pack(const Particles& particles, size_t begin, size_t end) {
  const auto chunks = map_chunks(end - begin, [&](Chunk chunk) {
    return vectorized([&] { return pack_chunk(particles, {chunk.index, begin + chunk.begin, begin + chunk.end}); });
  });
  size_t size = sizeof(uint64_t);
  for (const Bytes& chunk : chunks) size += sizeof(uint64_t) + chunk.size();
  ByteWriter out;
  out.reserve(size);
  out.put<uint64_t>(end - begin);
  for (const Bytes& chunk : chunks) out.put_array(chunk);
  return out.take();
}

Particles unpack(ByteView bytes) {
  ByteReader in(bytes);
  const auto count = in.get<uint64_t>();
  if (count > bytes.size()) throw DataError("{} particles cannot fit in {} bytes", count, bytes.size());
  std::vector<ByteView> chunks(chunk_count(count));
  for (ByteView& chunk : chunks) chunk = in.get_bytes();
  if (!in.done()) throw DataError("bytes follow the packed particles");
  Particles particles;
  particles.resize(count);
  for_chunks(count, [&](Chunk chunk) { unpack_chunk(chunks[chunk.index], chunk, particles); });
  return particles;
}

}  // namespace driftwell
