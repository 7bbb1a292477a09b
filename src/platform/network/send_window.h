// How many bytes the kernel may hold for one link, sent or not, before further bulk data waits in the outbox. An urgent
// packet cannot pass them. So they are kept to what the link delivers in a moment, however slow it is and however many
// others share it, or the answers to probes would take seconds and a sound server would seem silent.
#pragma once

#include <cstddef>
#include <cstdint>

#include "env/runtime.h"

namespace driftwell {

class SendWindow {
 public:
  void note_written(size_t bytes) { written_ += bytes; }
  // Takes the kernel's count of all the bytes that the peer has acknowledged, and the link's shortest round trip.
  void observe(uint64_t acknowledged, Duration round_trip, Instant now);

  // As of the last observation.
  size_t outstanding() const { return written_ - acknowledged_; }
  // For more bulk data. It is 0 while that would not be worth a frame.
  size_t room() const { return 4 * outstanding() > 3 * size_ ? 0 : size_ - outstanding(); }

 private:
  static constexpr size_t kLeastBytes = 16 << 10;

  struct Period {
    Instant began{};
    uint64_t written = 0;  // By then.
    uint64_t acknowledged = 0;
  };

  size_t size_ = 2 * kLeastBytes;
  uint64_t written_ = 0;
  uint64_t acknowledged_ = 0;
  Period period_;
};

}  // namespace driftwell
