// Notices a write that never ends. Heartbeats go on while a disk hangs, so nobody else would.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/common/context.h"

namespace driftwell {

class DiskWatch {
 public:
  explicit DiskWatch(const Context& context) : context_(context) {}

  bool writing() const { return began_.has_value(); }
  void begin() { began_ = context_.now(); }
  void end() {
    slowest_ = std::max(context_.now() - *began_, slowest_ - slowest_ / kMemoryWrites);
    began_.reset();
  }
  // This server was paused, and its disk is not to blame.
  void forgive() {
    if (began_) begin();
  }

  // Null unless the write under way has taken far longer than any recent one.
  std::exception_ptr failure() const {
    const Duration limit = kTolerance * std::max(context_.suspicion_timeout, slowest_);
    if (!began_ || context_.now() - *began_ < limit) return nullptr;
    return std::make_exception_ptr(DiskError("a write has not ended in {:.0f} s", seconds(limit)));
  }

 private:
  static constexpr int kTolerance = 8;
  static constexpr int kMemoryWrites = 64;

  const Context& context_;
  std::optional<Instant> began_;
  Duration slowest_{};
};

}  // namespace driftwell
