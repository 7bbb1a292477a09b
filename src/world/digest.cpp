#include "world/digest.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <cstring>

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

// The two halves of a full product, folded together.
void multiply_and_fold(uint64_t& a, const uint64_t& b) {
  const __uint128_t product = static_cast<__uint128_t>(a) * b;
  a = static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

void load_types(uint64_t& to, const uint8_t* from) { to = *from; }

#if defined(__x86_64__)
// The same for eight particles. Vectors go by reference, since only some of their users are compiled for AVX-512.
using EightWords = uint64_t __attribute__((vector_size(64)));

[[gnu::target("avx512f")]] EightWords product_of_low_halves(EightWords a, EightWords b) {
  return EightWords(_mm512_maskz_mul_epu32(0xff, __m512i(a), __m512i(b)));
}

[[gnu::target("avx512f")]] void multiply_and_fold(EightWords& a, const EightWords& b) {
  const EightWords low = product_of_low_halves(a, b), first = product_of_low_halves(a >> 32, b) + (low >> 32);
  const EightWords second = product_of_low_halves(a, b >> 32) + (first & UINT32_MAX);
  a = (product_of_low_halves(a >> 32, b >> 32) + (first >> 32) + (second >> 32)) ^ (second << 32) ^ (low & UINT32_MAX);
}

[[gnu::target("avx512f")]] void load_types(EightWords& to, const uint8_t* from) {
  to = EightWords(_mm512_maskz_cvtepu8_epi64(0xff, _mm_loadu_si64(from)));
}
#endif

// Changes `a`. Each use takes its own pair of salts.
template <size_t kUse, class Words>
void mix(Words& a, const Words& b) {
  multiply_and_fold(a ^= kSalt[2 * kUse], b ^ kSalt[2 * kUse + 1]);
}

// Takes as many particles at a time as `Words` has words, and leaves any that are left over. Every field passes through
// two products before it is summed, so that changes to two particles cannot cancel.
template <class Words>
Tally tally_by(const Particles& particles, size_t begin, size_t end) {
  constexpr size_t kWidth = sizeof(Words) / sizeof(uint64_t);
  Words sums[3] = {};
  size_t i = begin;
  for (; i + kWidth <= end; i += kWidth) {
    if (i % kWordsInLine < kWidth && i + kLookAhead < particles.size()) {
      Particles::for_columns([i](const auto& column) { __builtin_prefetch(column.data() + i + kLookAhead); },
                             particles);
    }
    const auto load = [i](Words& to, const auto& column) { std::memcpy(&to, &column[i], sizeof to); };
    Words who, other, type, motion[3];
    load(who, particles.id);
    load(other, particles.mass);
    load_types(type, &particles.type[i]);
    type += who;
    mix<0>(who, other);
    for (int axis = 0; axis < 3; ++axis) load(motion[axis], particles.position[axis]);
    load(other, particles.velocity[0]);
    mix<2>(motion[0], other);
    load(other, particles.velocity[1]);
    mix<3>(motion[1], other);
    load(other, particles.velocity[2]);
    mix<4>(motion[2], other);
    mix<1>(who, type);
    Words low = who + motion[0], high = who + motion[1];
    mix<5>(low, motion[1] + motion[2]);
    mix<6>(high, motion[0] - motion[2]);
    sums[0] += low;
    sums[1] += high;
    sums[2] += who;
  }
  uint64_t words[3][kWidth];
  std::memcpy(words, sums, sizeof words);
  Tally sum{.count = i - begin};
  for (size_t k = 0; k < kWidth; ++k) sum += {0, {words[0][k], words[1][k]}, words[2][k]};
  return sum;
}

}  // namespace

std::string Digest::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

[[gnu::flatten]] Tally tally(const Particles& particles, size_t begin, size_t end) {
  Tally sum;
#if defined(__x86_64__)
  if (chosen_simd_target() <= HWY_AVX3)
    sum = detail::with_avx512([&] { return tally_by<EightWords>(particles, begin, end); });
#endif
  return sum += tally_by<uint64_t>(particles, begin + sum.count, end);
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
