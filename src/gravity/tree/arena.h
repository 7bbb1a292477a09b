// Memory that is kept from one force pass to the next, so that a steady step takes no page faults.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "world/prefetch.h"

namespace driftwell::fmm {

// For those that lie wholly within this memory, before its first use.
void ask_for_huge_pages(void* memory, size_t bytes);

// An uninitialised block that only grows. Large ones lie on huge pages, since they are written at random.
class Buffer {
 public:
  // Loses the contents if it has to grow.
  template <class T>
  std::span<T> hold(size_t count) {
    reserve(count * sizeof(T));
    return {static_cast<T*>(memory_.get()), count};
  }

 private:
  struct Free {
    void operator()(void* memory) const { std::free(memory); }
  };
  void reserve(size_t bytes);

  std::unique_ptr<void, Free> memory_;
  size_t capacity_ = 0;
};

// Hands out pages to any thread, and takes them all back at once.
class Arena {
 public:
  static constexpr size_t kPageBytes = 32 << 10;

  std::byte* take_page();
  void reset();

 private:
  std::mutex mutex_;
  std::vector<Buffer> blocks_;
  size_t blocks_used_ = 0;
  std::span<std::byte> rest_;
};

// One thread's place in an arena. Nothing made here is ever destroyed.
class ArenaCursor {
 public:
  explicit ArenaCursor(Arena& arena) : arena_(&arena) {}

  // Uninitialised. Sizes must be multiples of the largest alignment asked of this cursor.
  template <class T>
  T* take(size_t count = 1) {
    const size_t bytes = count * sizeof(T);
    if (rest_.size() < bytes) rest_ = {arena_->take_page(), Arena::kPageBytes};
    T* taken = reinterpret_cast<T*>(rest_.data());
    // The memory is cold, and whoever fills it would otherwise wait for each line.
    const std::byte* ahead = rest_.data() + std::min(kLookAhead, rest_.size() - bytes);
    for (size_t line = 0; line < bytes; line += kCacheLineBytes) __builtin_prefetch(ahead + line, 1);
    rest_ = rest_.subspan(bytes);
    return taken;
  }

 private:
  static constexpr size_t kLookAhead = 1536;

  Arena* arena_;
  std::span<std::byte> rest_;
};

}  // namespace driftwell::fmm
