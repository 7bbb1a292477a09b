// Arithmetic on SIMD lanes that gives the same bits on every instruction set. Lanes always hold targets and sources are
// broadcast, so no sum runs across a vector, and its width cannot matter.
//
// Like every *-inl.h file, this is compiled once for each instruction set: see Highway's foreach_target.h.
#if defined(DRIFTWELL_GRAVITY_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_LANES_INL_H
#undef DRIFTWELL_GRAVITY_LANES_INL_H
#else
#define DRIFTWELL_GRAVITY_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <cmath>

#include "gravity/software_fma.h"
#include "gravity/tree/cell.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kLanes> kFloats;
constexpr hn::CappedTag<int32_t, kLanes> kInts;
constexpr int kWidth = hn::MaxLanes(kFloats);  // Sixteen lanes take kLanes / kWidth vectors.
using Floats = hn::Vec<decltype(kFloats)>;
using Ints = hn::Vec<decltype(kInts)>;
using Mask = hn::Mask<decltype(kFloats)>;
using Floats3 = std::array<Floats, 3>;

HWY_INLINE Floats all(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Ints all_ints(int32_t value) { return hn::Set(kInts, value); }
HWY_INLINE Floats load(const float* from) { return hn::LoadU(kFloats, from); }
HWY_INLINE Ints load(const int32_t* from) { return hn::LoadU(kInts, from); }
HWY_INLINE void store(Floats values, float* to) { hn::StoreU(values, kFloats, to); }
HWY_INLINE void store(Ints values, int32_t* to) { hn::StoreU(values, kInts, to); }
HWY_INLINE Floats3 load(const std::array<Lanes<float>, 3>& from, int lane) {
  return {load(&from[0][lane]), load(&from[1][lane]), load(&from[2][lane])};
}

// GCC would copy a whole array in small pieces, and then keep it in memory. Adding -0 changes no bit.
template <size_t kCount>
HWY_INLINE void copy_vectors(const std::array<Floats, kCount>& from, std::array<Floats, kCount>& to) {
  DW_UNROLL for (size_t i = 0; i < kCount; ++i) to[i] = from[i] + all(-0.F);
}

// a * b + c, rounded once. Highway rounds twice where the CPU has no instruction for it.
HWY_INLINE Floats fma(Floats a, Floats b, Floats c) {
#if HWY_NATIVE_FMA
  return hn::MulAdd(a, b, c);
#else
  float x[kWidth], y[kWidth], z[kWidth];
  store(a, x), store(b, y), store(c, z);
  for (int i = 0; i < kWidth; ++i) z[i] = fma_in_software(x[i], y[i], z[i]);
  return load(z);
#endif
}
HWY_INLINE Floats fma(Floats a, float b, Floats c) { return fma(a, all(b), c); }
HWY_INLINE Floats fma(Floats a, Floats b, float c) { return fma(a, b, all(c)); }
HWY_INLINE Floats fma(Floats a, float b, float c) { return fma(a, all(b), all(c)); }

HWY_INLINE Floats dot(const Floats3& a, const Floats3& b) { return fma(a[0], b[0], fma(a[1], b[1], a[2] * b[2])); }
HWY_INLINE Floats3 scaled(const Floats3& a, Floats factor) { return {a[0] * factor, a[1] * factor, a[2] * factor}; }

// One bit for each lane, and back.
HWY_INLINE uint32_t bits_of(Mask mask) {
#if HWY_TARGET <= HWY_AVX3
  return mask.raw;
#elif HWY_TARGET == HWY_AVX2
  return _mm256_movemask_ps(mask.raw);
#else
  uint8_t bytes[8] = {};
  hn::StoreMaskBits(kFloats, mask, bytes);
  uint16_t bits;
  std::memcpy(&bits, bytes, sizeof bits);
  return bits;
#endif
}
HWY_INLINE Mask mask_of(uint32_t bits) {
  const uint64_t padded = bits & ((1 << kWidth) - 1);
  return hn::LoadMaskBits(kFloats, reinterpret_cast<const uint8_t*>(&padded));
}

#if HWY_TARGET == HWY_AVX2
// For each mask, the lanes that it chooses. Highway has such a table, but GCC 12 copies it to the stack on every use.
alignas(32) inline constexpr auto kChosenLanes = [] {
  std::array<std::array<int32_t, 8>, 256> table{};
  for (int mask = 0; mask < 256; ++mask) {
    for (int lane = 0, count = 0; lane < 8; ++lane) {
      if (mask >> lane & 1) table[mask][count++] = lane;
    }
  }
  return table;
}();
#endif

// Appends the chosen values, and returns their number. May write a whole vector.
HWY_INLINE int append(Ints values, hn::Mask<decltype(kInts)> chosen, int32_t* to) {
#if HWY_TARGET == HWY_AVX2
  const int32_t* lanes = kChosenLanes[bits_of(hn::RebindMask(kFloats, chosen))].data();
  store(hn::TableLookupLanes(values, hn::SetTableIndices(kInts, lanes)), to);
#elif HWY_TARGET <= HWY_AVX3
  // With Highway's form, which clears the other lanes, AMD's CPUs wait for the last value of the result's register.
  store(Ints{_mm512_mask_compress_epi32(values.raw, chosen.raw, values.raw)}, to);
#else
  store(hn::Compress(values, chosen), to);
#endif
  return static_cast<int>(hn::CountTrue(kInts, chosen));
}

// first, first + 1, ...
HWY_INLINE Ints counting_from(int first) {
  alignas(64) static constexpr Lanes<int32_t> kCounting{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load(kCounting.data()) + all_ints(first);
}

// A first guess y at 1/sqrt(x), from the bits of x alone: the CPUs' own estimates differ. Then x y^2 is in
// [3/4, 27/32], and the polynomials below are minimax fits of its powers over that range.
HWY_INLINE Floats guess_inverse_root(Floats x) {
  constexpr hn::CappedTag<uint32_t, kLanes> kBits;
  return hn::BitCast(kFloats, hn::Set(kBits, 0x5f200000) - hn::ShiftRight<1>(hn::BitCast(kBits, x)));
}

// x^(-1/2), to 1.6e-5 or, with a step of Newton's method, to rounding.
HWY_INLINE Floats inverse_root(Floats x, bool precise) {
  const Floats guess = guess_inverse_root(x), t = x * guess * guess;
  const Floats root = guess * fma(fma(t, 0.6631532F, -1.7609289F), t, 2.1023552F);
  return precise ? root * fma(x * root * root, -0.5F, 1.5F) : root;
}

// factor * x^(-3/2), to 1.1e-4, over a constant that a caller can apply once to a whole sum. The polynomial is
// written as a square plus a constant, which takes two operations.
constexpr float kInverseRootCubedUnit = 4.161861F;
HWY_INLINE Floats times_inverse_root_cubed(Floats factor, Floats x) {
  const Floats guess = guess_inverse_root(x), square = guess * guess, u = fma(x, square, -1.11598730F);
  return (guess * factor * square) * fma(u, u, 0.23594307F);
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
