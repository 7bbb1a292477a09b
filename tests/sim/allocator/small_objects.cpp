// The simulator's operator new. The heaps of many servers take turns on one core, so most accesses miss the caches and
// the TLB. Small objects therefore lie on huge pages, with no headers, and the last that was freed is used first.
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

namespace {

constexpr size_t kGrainBytes = alignof(std::max_align_t);
constexpr size_t kSizeClasses = 65;
constexpr size_t kSlabBytes = 64 << 10;
constexpr size_t kSlabs = 1 << 18;

struct FreeBlock {
  FreeBlock* next;
  FreeBlock* next_list = nullptr;  // Only in the first block of a list that a thread has left.
};
static_assert(sizeof(FreeBlock) <= kGrainBytes);

thread_local constinit std::array<FreeBlock*, kSizeClasses> free_blocks{};
constinit std::array<uint8_t, kSlabs> size_class_of_slab{};
constinit std::atomic<size_t> slabs_taken = 0;

// Each simulated request has a thread of its own, so the free blocks of a thread that ends must go to later ones.
class Bequest {
 public:
  ~Bequest() {
    const std::lock_guard lock(mutex_);
    for (size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
      if (FreeBlock* const list = std::exchange(free_blocks[size_class], nullptr))
        list->next_list = std::exchange(lists_[size_class], list);
    }
  }

  // Null if no thread has left any blocks of this size.
  FreeBlock* take_list(size_t size_class) {
    const std::lock_guard lock(mutex_);
    FreeBlock*& first = lists_[size_class];
    return first != nullptr ? std::exchange(first, first->next_list) : nullptr;
  }

 private:
  static inline constinit std::mutex mutex_;
  static inline constinit std::array<FreeBlock*, kSizeClasses> lists_{};
};

// Null if the machine refuses so many addresses.
char* slabs() {
  static char* const start = [] {
    void* const mapped = ::mmap(nullptr, kSlabs * kSlabBytes, PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) return static_cast<char*>(nullptr);
    ::madvise(mapped, kSlabs * kSlabBytes, MADV_HUGEPAGE);
    return static_cast<char*>(mapped);
  }();
  return start;
}

bool refill(size_t size_class) {
  thread_local Bequest bequest;
  free_blocks[size_class] = bequest.take_list(size_class);
  if (free_blocks[size_class] != nullptr) return true;
  const size_t slab = slabs_taken++;
  if (slab >= kSlabs || slabs() == nullptr) return false;
  size_class_of_slab[slab] = static_cast<uint8_t>(size_class);
  const size_t bytes = size_class * kGrainBytes;
  for (size_t i = kSlabBytes / bytes; i-- > 0;) {
    free_blocks[size_class] = new (slabs() + slab * kSlabBytes + i * bytes) FreeBlock{free_blocks[size_class]};
  }
  return true;
}

}  // namespace

void* operator new(size_t bytes) {
  const size_t size_class = bytes == 0 ? 1 : (bytes - 1) / kGrainBytes + 1;
  if (size_class < kSizeClasses && (free_blocks[size_class] != nullptr || refill(size_class))) {
    FreeBlock* const block = free_blocks[size_class];
    free_blocks[size_class] = block->next;
    __builtin_prefetch(block->next, 1);
    return block;
  }
  if (void* const block = std::malloc(bytes)) return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept {
  const size_t slab = (reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(slabs())) / kSlabBytes;
  if (slab >= kSlabs || slabs() == nullptr) return std::free(block);
  FreeBlock*& first = free_blocks[size_class_of_slab[slab]];
  first = new (block) FreeBlock{first};
}

void operator delete(void* block, size_t) noexcept { operator delete(block); }
