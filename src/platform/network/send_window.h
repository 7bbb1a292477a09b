// How many bytes the kernel may hold for one link, sent or not, before further bulk data waits in the outbox. An urgent
// packet cannot pass them. So they are kept to what the link delivers in a moment, however slow it is and however many
// others share it, or the answers to probes would take seconds and a sound server would seem silent.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "env/runtime.h"
#include "platform/network/queueing_delay.h"

namespace driftwell {

class SendWindow {
 public:
  void note_written(size_t bytes) { written_ += bytes; }
  void observe(const TcpDelivery& delivery, Instant now);

  uint64_t written() const { return written_; }
  // As of the last observation.
  uint64_t acknowledged() const { return acknowledged_; }
  size_t outstanding() const { return written_ - acknowledged_; }
  // For more bulk data. It is 0 while that would not be worth a frame, and while the link is being drained.
  size_t room() const;

 private:
  static constexpr size_t kLeastBytes = 16 << 10;

  struct Period {
    Instant began{};
    uint64_t written = 0;  // By then.
    uint64_t acknowledged = 0;
  };

  // Tells a longer path from a queue of this server's own making: the link is drained, and the next bytes are timed.
  struct Trial {
    Duration round_trip;  // The one that is in question.
    uint64_t written;     // When the trial began, and then when the link had been drained.
    bool is_drained = false;
    std::optional<Instant> resumed;
  };

  void continue_trial(Instant now);

  size_t size_ = 2 * kLeastBytes;
  uint64_t written_ = 0;
  uint64_t acknowledged_ = 0;
  Period period_;
  Instant observed_{};
  Duration shortest_of_turn_{};  // A round trip is tried only if it has lasted for a whole turn.
  int slow_turns_ = 0;           // In a row.
  std::optional<Trial> trial_;
  Duration proven_round_trip_{};  // By the last trial that the link passed, unless it has been quicker since.
};

}  // namespace driftwell
