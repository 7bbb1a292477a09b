#include "world/digest.h"

#include <bit>

#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// The fractional parts of the square roots of the first primes: any well-mixed constants would do.
constexpr std::array<uint64_t, 14> kSalt{0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
                                         0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
                                         0xcbbb9d5dc1059ed8, 0x629a292a367cd507, 0x9159015a3070dd17, 0x152fecd8f70e5939,
                                         0x67332667ffc00b31, 0x8eb44a8768581511};

// Hashing keeps the CPU busy and the memory idle, so it fetches the particles that its caller will most likely want
// next. That is a block ahead (dynamics/leapfrog.cpp).
constexpr size_t kLookAhead = 512;
constexpr size_t kWordsInLine = 8;

// The two halves of a full product, folded together. Each use takes its own pair of salts.
template <size_t kUse>
uint64_t mix(uint64_t a, uint64_t b) {
  const __uint128_t product = static_cast<__uint128_t>(a ^ kSalt[2 * kUse]) * (b ^ kSalt[2 * kUse + 1]);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

}  // namespace

std::string Digest::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

// Every field passes through two products before it is summed, so that changes to two particles cannot cancel.
[[gnu::flatten]] Tally tally(const Particles& particles, size_t begin, size_t end) {
  const auto& position = particles.position;
  const auto& velocity = particles.velocity;
  Tally sum{.count = end - begin};
  for (size_t i = begin; i < end; ++i) {
    if (i % kWordsInLine == 0 && i + kLookAhead < particles.size()) {
      Particles::for_columns([i](const auto& column) { __builtin_prefetch(column.data() + i + kLookAhead); },
                             particles);
    }
    const uint64_t id = particles.id[i];
    const uint64_t who = mix<1>(mix<0>(id, std::bit_cast<uint64_t>(particles.mass[i])), id + particles.type[i]);
    const uint64_t x = mix<2>(position[0][i], velocity[0][i]);
    const uint64_t y = mix<3>(position[1][i], velocity[1][i]);
    const uint64_t z = mix<4>(position[2][i], velocity[2][i]);
    sum.identity += who;
    sum.state += {mix<5>(who + x, y + z), mix<6>(who + y, x - z)};
  }
  return sum;
}

GridBox bounds(const Particles& particles, size_t begin, size_t end) {
  GridBox box;
  for (int axis = 0; axis < 3; ++axis) {
    std::tie(box.low[axis], box.high[axis]) = vectorized([begin, end, column = particles.position[axis].data()] {
      int64_t low = INT64_MAX, high = INT64_MIN;
      for (size_t i = begin; i < end; ++i) {
        low = std::min(low, column[i]);
        high = std::max(high, column[i]);
      }
      return std::pair(low, high);
    });
  }
  return box;
}

Tally tally(const Particles& particles) {
  return sum_chunks(particles.size(), [&](Chunk chunk) { return tally(particles, chunk.begin, chunk.end); });
}

GridBox bounds(const Particles& particles) {
  return sum_chunks(particles.size(), [&](Chunk chunk) { return bounds(particles, chunk.begin, chunk.end); });
}

}  // namespace driftwell
