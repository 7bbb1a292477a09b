#include "gravity/tree/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace driftwell::fmm {
namespace {

constexpr size_t kCacheLine = 64;
constexpr size_t kHugePage = 2 << 20;
constexpr size_t kMaxDoublings = 7;  // Blocks grow from one page to 4 MiB.

}  // namespace

void ask_for_huge_pages(void* memory, size_t bytes) {
  if (std::align(kHugePage, kHugePage, memory, bytes) != nullptr)
    madvise(memory, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
}

void Buffer::reserve(size_t bytes) {
  if (bytes <= capacity_) return;
  if (capacity_ > 0) bytes += bytes / 16;  // What has grown once will grow again.
  const size_t alignment = bytes >= kHugePage ? kHugePage : kCacheLine;
  bytes = (bytes + alignment - 1) / alignment * alignment;
  memory_.reset();
  memory_.reset(std::aligned_alloc(alignment, bytes));
  capacity_ = memory_ ? bytes : 0;
  if (!memory_) throw std::bad_alloc();
  ask_for_huge_pages(memory_.get(), bytes);
}

std::byte* Arena::take_page() {
  const std::lock_guard lock(mutex_);
  if (rest_.empty()) {
    if (blocks_used_ == blocks_.size()) blocks_.emplace_back();
    rest_ = blocks_[blocks_used_].hold<std::byte>(kPageBytes << std::min(blocks_used_, kMaxDoublings));
    ++blocks_used_;
  }
  std::byte* page = rest_.data();
  rest_ = rest_.subspan(kPageBytes);
  return page;
}

void Arena::reset() {
  blocks_used_ = 0;
  rest_ = {};
}

}  // namespace driftwell::fmm
