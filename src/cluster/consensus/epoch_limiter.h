// Bounds how fast a server's promise can rise. A promise is never taken back, so without a bound one message with the
// highest possible epoch would leave the pool without a leader for ever.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/consensus/config.h"
#include "cluster/consensus/params.h"
#include "env/runtime.h"

namespace driftwell {

class EpochLimiter {
 public:
  // The latest epoch that the server may promise now. Each call charges the rise of `promised` since the last one.
  Epoch ceiling(Epoch promised, Instant now) {
    const uint64_t count = promised.value >> kEpochRandomBits;
    if (std::exchange(has_promised_, promised != Epoch{})) {
      allowance_ = std::min(allowance_ + election::kEpochsPerSecond * seconds(now - asked_), election::kEpochBurst);
      allowance_ = std::max(allowance_ - static_cast<double>(count - count_), 0.0);
    }
    count_ = count;
    asked_ = now;
    const uint64_t rise = has_promised_ ? static_cast<uint64_t>(allowance_) : election::kMaxFirstEpoch;
    constexpr uint64_t kMaxCount = (~uint64_t{0} >> kEpochRandomBits) - 1;
    return {((std::min(count + rise, kMaxCount) + 1) << kEpochRandomBits) - 1};
  }

 private:
  bool has_promised_ = false;
  uint64_t count_ = 0;
  Instant asked_{};
  double allowance_ = election::kEpochBurst;
};

}  // namespace driftwell
