// A Disk usually reads past the kernel's page cache, so that a scrub checks the disk itself and nothing is copied
// twice. But queries read the same logs again and again, for each step and each list of IDs.
#pragma once

#include <utility>

namespace driftwell {

// While it lives, what this thread reads from a Disk may come from the page cache, and stay there.
class CachedReads {
 public:
  CachedReads() : were_allowed_(std::exchange(are_allowed_, true)) {}
  ~CachedReads() { are_allowed_ = were_allowed_; }
  CachedReads(const CachedReads&) = delete;
  CachedReads& operator=(const CachedReads&) = delete;

  static bool are_allowed() { return are_allowed_; }

 private:
  static inline thread_local bool are_allowed_ = false;
  const bool were_allowed_;
};

}  // namespace driftwell
