// The choice of instruction set. All give the same bits, and the best one that the CPU has is the default. Tests may
// choose a lesser one here, or with the environment variable DRIFTWELL_SIMD.
#pragma once

#include <string_view>

// These gain little without a fused multiply-add, or have vectors of no fixed size.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)

namespace driftwell {

// Allows nothing better than "avx512", "avx2" or "portable" in the whole process. Throws InputError for other names.
void limit_simd(std::string_view name);

// Does that once, if DRIFTWELL_SIMD is set.
void limit_simd_from_environment();

// Whether the force pass runs without vectors and a fused multiply-add, and how many times as long it then takes
// (journal/decisions/running-on-older-systems.md).
bool lacks_fast_arithmetic();
constexpr int kSlowdownWithoutFastArithmetic = 30;

}  // namespace driftwell
