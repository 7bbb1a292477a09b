// Software pipelines. The work on one source is a long chain of operations, each of which takes some cycles, and a CPU
// looks too little ahead to overlap enough such chains. So these loops cut the chain into stages, and run the first
// stage of a later source beside the last stage of an earlier one. See journal/decisions/pipelines.md.
#if defined(DRIFTWELL_GRAVITY_PIPELINE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_PIPELINE_INL_H
#undef DRIFTWELL_GRAVITY_PIPELINE_INL_H
#else
#define DRIFTWELL_GRAVITY_PIPELINE_INL_H
#endif

#include <atomic>

#include "gravity/lanes-inl.h"

#define DW_STAGE __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

// Makes the compiler compute these here, and not just before they are used.
template <class... Values>
HWY_INLINE void compute_now([[maybe_unused]] Values&... values) {
#if HWY_TARGET <= HWY_AVX2
  const auto pin = [](Floats& value) DW_STAGE { asm volatile("" : "+v"(value.raw)); };
  (pin(values), ...);
#endif
}

// Calls each stage with each particle of a leaf, `kLag` particles behind the stage before. A stage must end with
// `compute_now` of its results.
template <int kLag = 2, class... Stages>
HWY_INLINE void for_particles_in_stages(const Stages&... stages) {
#if HWY_TARGET <= HWY_AVX2
  DW_UNROLL
#endif
  for (int turn = 0; turn < kLanes + kLag * static_cast<int>(sizeof...(stages) - 1); ++turn) {
    int j = turn + kLag;
    ((j -= kLag, j >= 0 && j < kLanes ? stages(j) : void()), ...);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Loading a particle again is quicker than keeping it.
  }
}

// Calls `second(i, first(i))` for each i in [begin, end).
template <class First, class Second>
HWY_INLINE void for_each_in_two_stages(int begin, int end, const First& first, const Second& second) {
  if (begin == end) return;
  auto next = first(begin);
  for (int i = begin + 1; i < end; ++i) {
    const auto ready = next;
    next = first(i);
    second(i - 1, ready);
  }
  second(end - 1, next);
}

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
