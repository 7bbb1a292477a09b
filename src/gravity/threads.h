// How work is dealt to the threads that the caller allows.
#pragma once

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>

namespace driftwell::fmm {

inline size_t thread_count() {
  const size_t allowed = tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism);
  return std::min<size_t>(allowed, tbb::this_task_arena::max_concurrency());
}

// Calls `visit(i)` for each i below `count`. Threads take them one at a time, so that all finish together.
template <class Visit>
void deal(size_t count, const Visit& visit) {
  std::atomic<size_t> next = 0;
  const auto work = [&](size_t) {
    for (size_t i = next++; i < count; i = next++) visit(i);
  };
  const size_t threads = count > 1 ? std::min(count, thread_count()) : 1;
  threads > 1 ? tbb::parallel_for(size_t{0}, threads, work) : work(0);
}

}  // namespace driftwell::fmm
