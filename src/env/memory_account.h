// The one account of a server's memory. Particles and caches enter what they take, and each cache asks how much it may
// keep. Whatever else the process holds is measured, and comes off the caches' room too
// (journal/one-memory-account.md).
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace driftwell {

// Each use makes way for those before it.
enum class MemoryUse { particles, hot_slices, answers, queries };

// Any thread, but only one at a time may measure.
class MemoryAccount {
 public:
  // The account of this process, which has no limit until something measures for it (platform/memory_watch.h).
  static MemoryAccount& of_process();

  // What one part takes. It is used by one thread at a time.
  class Claim {
   public:
    Claim(MemoryAccount& account, MemoryUse use) : account_(account), use_(use) {}
    Claim(const Claim&) = delete;
    ~Claim() { set(0); }

    void set(uint64_t bytes);
    uint64_t room() const { return account_.room_for(use_); }
    bool is_limited() const { return account_.limit_ != 0; }

   private:
    MemoryAccount& account_;
    const MemoryUse use_;
    uint64_t bytes_ = 0;
  };

  uint64_t claimed(MemoryUse use) const { return claimed_[static_cast<size_t>(use)]; }
  // What all parts of that use may take together.
  uint64_t room_for(MemoryUse use) const;

  // The process holds `resident` bytes, and would be killed at `limit`. Returns whether it should give its free memory
  // back to the system now, and then call `trimmed`.
  bool measured(uint64_t resident, uint64_t limit);
  void trimmed(uint64_t resident);

 private:
  uint64_t all_claimed() const;

  std::array<std::atomic<uint64_t>, 4> claimed_{};
  std::atomic<uint64_t> limit_ = 0;
  std::atomic<uint64_t> unclaimed_ = 0;  // Messages, work in progress, and gaps in the heap that cannot be given back.
  uint64_t most_claimed_ = 0;            // Since the last trim.
};

}  // namespace driftwell
