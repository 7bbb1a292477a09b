// Bounds how fast a server's promise can rise. A promise is never taken back, so without a bound one message with the
// highest possible generation would leave the pool without a leader for ever.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/consensus/params.h"
#include "cluster/view.h"

namespace driftwell {

constexpr uint64_t kHalfGenerationBurst = static_cast<uint64_t>(consensus::kGenerationBurst / 2)
                                          << kGenerationCountShift;

class GenerationLimiter {
 public:
  // The latest generation that the server may promise now. Each call charges the rise of `promised` since the last one.
  Generation ceiling(Generation promised, Instant now) {
    const uint64_t count = promised.value >> kGenerationCountShift;
    if (std::exchange(has_promised_, promised != Generation{})) {
      allowance_ =
          std::min(allowance_ + consensus::kGenerationsPerSecond * seconds(now - asked_), consensus::kGenerationBurst);
      allowance_ = std::max(allowance_ - static_cast<double>(count - count_), 0.0);
    }
    count_ = count;
    asked_ = now;
    const uint64_t rise = has_promised_ ? static_cast<uint64_t>(allowance_) : consensus::kMaxFirstGeneration;
    constexpr uint64_t kMaxCount = (~uint64_t{0} >> kGenerationCountShift) - 1;
    return {((std::min(count + rise, kMaxCount) + 1) << kGenerationCountShift) - 1};
  }

 private:
  bool has_promised_ = false;
  uint64_t count_ = 0;
  Instant asked_{};
  double allowance_ = consensus::kGenerationBurst;
};

}  // namespace driftwell
