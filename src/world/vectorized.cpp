#include "world/vectorized.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "world/vectorized.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace driftwell::HWY_NAMESPACE {
int64_t this_target() { return HWY_TARGET; }
}  // namespace driftwell::HWY_NAMESPACE

#if HWY_ONCE
namespace driftwell {

HWY_EXPORT(this_target);
int64_t chosen_simd_target() { return HWY_DYNAMIC_DISPATCH(this_target)(); }

}  // namespace driftwell
#endif
