// Lets the compiler vectorise plain loops for the CPU that the program finds itself on. Only for loops whose result
// cannot depend on the width of a vector: element-wise arithmetic, and sums, least and greatest of integers.
#pragma once

#include <hwy/detect_targets.h>

#include <cstdint>

namespace driftwell {

// Highway's choice, so that disabling a target there disables it here.
int64_t chosen_simd_target();

#if defined(__x86_64__)
namespace detail {

template <class Loops>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512vl,avx512bw,bmi2")]] auto with_avx512(const Loops& loops) {
  return loops();
}

template <class Loops>
[[gnu::flatten, gnu::target("avx2,bmi2")]] auto with_avx2(const Loops& loops) {
  return loops();
}

}  // namespace detail
#endif

// Calls `loops()`, compiled once for each instruction set along with all that it can inline.
template <class Loops>
auto vectorized(const Loops& loops) {
#if defined(__x86_64__)
  const int64_t target = chosen_simd_target();  // Better targets have lower numbers.
  if (target <= HWY_AVX3) return detail::with_avx512(loops);
  if (target <= HWY_AVX2) return detail::with_avx2(loops);
#endif
  return loops();
}

}  // namespace driftwell
