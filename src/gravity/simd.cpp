#include "gravity/simd.h"

#include <hwy/targets.h>

#include <cstdlib>
#include <mutex>

#include "base/errors.h"
#include "world/vectorized.h"

namespace driftwell {

void limit_simd(std::string_view name) {
  if (name == "avx512") return hwy::DisableTargets(0);
  if (name == "avx2") return hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  if (name == "portable") return hwy::DisableTargets(~int64_t{HWY_STATIC_TARGET});
  throw InputError("DRIFTWELL_SIMD must be avx512, avx2 or portable, not '{}'", name);
}

void limit_simd_from_environment() {
  static std::once_flag once;
  // Off by default, since the widest instructions are the fastest. Turn it on to test that narrower ones give the same
  // bits. It has no measured gain. See journal/decisions/packing-and-loops.md.
  const char* name = std::getenv("DRIFTWELL_SIMD");
  if (name != nullptr && *name != '\0') std::call_once(once, limit_simd, name);
}

bool lacks_fast_arithmetic() {
  limit_simd_from_environment();
  return HWY_ARCH_X86 != 0 && chosen_simd_target() > HWY_AVX2;  // Better targets have lower numbers.
}

}  // namespace driftwell
