// Estimates how many bytes a second a disk can write and sync, from the writes that a server makes anyway.
#pragma once

#include <cmath>
#include <optional>

#include "cluster/retention/storage_params.h"
#include "env/runtime.h"

namespace driftwell {

class WriteSpeed {
 public:
  void add(uint64_t bytes, Duration took, Instant now) {
    if (bytes < kMinTimedWriteBytes) return;
    // The past fades with bytes and with time, so that the estimate soon follows a disk that turns slow or fast.
    const double kept =
        std::exp(-static_cast<double>(bytes) / kWriteSpeedMemoryBytes - seconds(took) / kWriteSpeedMemoryS);
    bytes_ = kept * bytes_ + static_cast<double>(bytes);
    busy_s_ = kept * busy_s_ + seconds(took);
    last_sample_ = now;
  }

  // 0 if it is not known.
  double bytes_per_second() const { return busy_s_ > 0 ? bytes_ / busy_s_ : 0; }
  bool is_slow() const { return busy_s_ > 0 && bytes_per_second() < kSlowDiskBytesPerSecond; }
  // A slow disk is given little to write, so only a test write can show that it has recovered.
  bool needs_test(Instant now) const { return is_slow() && now - last_sample_ > kSlowDiskTestEvery; }

 private:
  double bytes_ = 0;
  double busy_s_ = 0;
  Instant last_sample_{};
};

}  // namespace driftwell
