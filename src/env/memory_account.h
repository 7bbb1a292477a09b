// The one account of a server's memory. Particles and caches enter what they take, and each cache asks how much it may
// keep. Whatever else the process holds is measured, and comes off the caches' room too
// (journal/decisions/one-memory-account.md).
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace driftwell {

// Each use makes way for those before it. Work is what a server does for the answers of any server.
enum class MemoryUse { particles, hot_slices, answers, work, queries };

// Any thread, but only one at a time may measure.
class MemoryAccount {
 public:
  // The account of this process, which has no limit until something measures for it (platform/memory_watch.h).
  static MemoryAccount& of_process();
  // The share of the limit that a use can always have. The particles are never planned to take that quarter.
  static constexpr double sure_share(MemoryUse use) {
    return use < MemoryUse::answers ? 0 : use == MemoryUse::answers ? 1.0 / 8 : 1.0 / 16;
  }

  // What one part takes. It is used by one thread at a time.
  class Claim {
   public:
    Claim(MemoryAccount& account, MemoryUse use) : account_(account), use_(use) {}
    Claim(const Claim&) = delete;
    ~Claim() { set(0); }

    void set(uint64_t bytes);
    uint64_t bytes() const { return bytes_; }
    // Blocks until the later uses have made way, as far as the limit is in danger, but only briefly, and only once for
    // each shortage.
    void await_room();
    uint64_t room() const { return account_.room_for(use_); }
    bool is_limited() const { return account_.limit_ != 0; }

   private:
    MemoryAccount& account_;
    const MemoryUse use_;
    uint64_t bytes_ = 0;
    bool has_waited_in_vain_ = false;
  };

  uint64_t claimed(MemoryUse use) const { return claimed_[static_cast<size_t>(use)]; }
  // What all parts of that use may take together.
  uint64_t room_for(MemoryUse use) const;
  bool has_room(MemoryUse use, uint64_t more_bytes) const { return claimed(use) + more_bytes <= room_for(use); }
  // Whether so many more bytes leave the process clear of its limit, once the open slices have made way.
  bool can_afford(uint64_t bytes) const;
  // Whether that use has more than its room, and the claims together are near the limit.
  bool must_make_way(MemoryUse use) const;

  // The process holds `resident` bytes, and would be killed at `limit`. Returns whether it should give its free memory
  // back to the system now, and then call `trimmed`.
  bool measured(uint64_t resident, uint64_t limit);
  void trimmed(uint64_t resident);

 private:
  uint64_t all_claimed() const;

  std::array<std::atomic<uint64_t>, 5> claimed_{};
  std::atomic<uint64_t> limit_ = 0;
  std::atomic<uint64_t> unclaimed_ = 0;  // Messages, work in progress, and gaps in the heap that cannot be given back.
  uint64_t most_claimed_ = 0;            // Since the last trim.
};

}  // namespace driftwell
