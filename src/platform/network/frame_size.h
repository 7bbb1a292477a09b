// How much a link hands to the kernel at once. An urgent packet cannot pass what the kernel holds already, so that must
// take only a moment to send, however slow the link is and however many others share it. A fast link gets large frames,
// which cost less CPU time.
#pragma once

#include <algorithm>

#include "platform/network/frames.h"

namespace driftwell {

class FrameSize {
 public:
  size_t bytes() const { return bytes_; }
  // The most that the kernel may hold without having sent it.
  size_t unsent_bytes() const { return (bytes_ == kFrameBytes ? 4 : 2) * bytes_; }

  // The kernel has taken so many bytes, which were offered to it at `began`.
  void note_write(size_t bytes, Instant began, Instant now) {
    for (Duration taken = now - began; taken > kLongestWrite; taken /= 2) bytes_ = std::max(bytes_ / 2, kLeastBytes);
    if (now - counted_since_ > 2 * kLongestWrite) {
      counted_since_ = now;
      counted_ = 0;
    }
    // This is far more than the kernel takes without sending it.
    if ((counted_ += bytes) < 8 * bytes_) return;
    bytes_ = std::min(2 * bytes_, kFrameBytes);
    counted_ = 0;
  }

 private:
  static constexpr size_t kLeastBytes = 4 << 10;
  static constexpr Duration kLongestWrite = std::chrono::milliseconds(50);

  size_t bytes_ = 4 * kLeastBytes;
  size_t counted_ = 0;
  Instant counted_since_{};
};

}  // namespace driftwell
