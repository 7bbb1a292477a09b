// For commands that call many servers at once, and mostly wait for them.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace driftwell {

// Calls `work` with each number below `count`, on many threads. It must not throw.
inline void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  constexpr size_t kMaxAtOnce = 256;  // Well within the usual limit on open files.
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(std::min(count, kMaxAtOnce));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

}  // namespace driftwell
