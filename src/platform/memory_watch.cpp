#include "platform/memory_watch.h"

#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <numeric>
#include <string>

namespace driftwell {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::milliseconds kMeasureEvery{250}, kMeasureWhenShortEvery{50};
// No thread can allocate during a trim, so trims take at most one part in so many of the time. That does not
// hold once half of the room that the last one left has been used.
constexpr int kPausePerTrim = 20;
// A heap that keeps what is freed (`tune_process`) gains tens of megabytes of gaps between two trims, whatever its
// size. A server with less memory than this cannot afford them, and gives each large block back at once.
constexpr uint64_t kLeastMemoryToKeepBlocks = 512 << 20;

void keep_no_large_blocks() {
  constexpr int kLargeBlockBytes = 128 << 10;
  ::mallopt(M_MMAP_MAX, kLeastMemoryToKeepBlocks / kLargeBlockBytes);
  ::mallopt(M_MMAP_THRESHOLD, kLargeBlockBytes);
  ::malloc_trim(0);
}

// Without the pages of files, which the kernel drops before it kills anyone.
uint64_t resident_bytes() {
  uint64_t mapped = 0, resident = 0, of_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> of_files;
  return (resident - of_files) * ::getpagesize();
}

// What the kernel could still hand out, or `otherwise` if it does not say.
uint64_t free_bytes_of_machine(uint64_t otherwise) {
  std::ifstream file("/proc/meminfo");
  uint64_t kilobytes = 0;
  for (std::string word; file >> word;) {
    if (word == "MemAvailable:" && file >> kilobytes) return kilobytes << 10;
  }
  return otherwise;
}

struct Trim {
  steady_clock::time_point pause_ends;
  uint64_t left = 0;
};

Trim trim(MemoryAccount& account, uint64_t resident) {
  const steady_clock::time_point began = steady_clock::now();
  ::malloc_trim(0);
  const steady_clock::duration taken = steady_clock::now() - began;
  const uint64_t left = resident_bytes();
  account.trimmed(left);
  spdlog::debug("Memory trimmed from {} to {} MiB in {} ms: particles={} hot_slices={} queries={} room_for_queries={}",
                resident >> 20, left >> 20, taken / std::chrono::milliseconds(1),
                account.claimed(MemoryUse::particles) >> 20, account.claimed(MemoryUse::hot_slices) >> 20,
                account.claimed(MemoryUse::queries) >> 20, account.room_for(MemoryUse::queries) >> 20);
  return {steady_clock::now() + kPausePerTrim * taken, left};
}

void watch(const std::stop_token& stop, MemoryAccount& account, uint64_t limit_bytes) {
  ::pthread_setname_np(::pthread_self(), "memory");
  if (limit_bytes < kLeastMemoryToKeepBlocks) keep_no_large_blocks();
  Trim last;
  for (bool is_short = false; !stop.stop_requested();
       std::this_thread::sleep_for(is_short ? kMeasureWhenShortEvery : kMeasureEvery)) {
    const uint64_t resident = resident_bytes();
    if (resident == 0) continue;  // No file could be opened.
    const uint64_t limit = std::min(limit_bytes, resident + free_bytes_of_machine(limit_bytes));
    is_short = account.measured(resident, limit);
    const bool is_urgent = last.left < limit && resident > std::midpoint(last.left, limit);
    if (is_short && (is_urgent || steady_clock::now() >= last.pause_ends)) last = trim(account, resident);
  }
}

}  // namespace

MemoryWatch::MemoryWatch(MemoryAccount& account, uint64_t limit_bytes)
    : thread_(watch, std::ref(account), limit_bytes) {}

}  // namespace driftwell
