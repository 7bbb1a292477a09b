// How fast a server reads its stored slices to find rot. It reads in turns, with a rest of a second after each. A round
// takes ten minutes of rest, which is how long a checkpoint lasts, and the time of the reading itself. The rests are
// shorter if the round ends within twenty minutes only so. A disk that is too slow even for that is busy for about half
// of the time.
#pragma once

#include <algorithm>

#include "env/runtime.h"

namespace driftwell {

class ScrubPace {
 public:
  bool is_due(Instant now) const { return now >= next_turn_; }

  // Returns how many bytes to check next.
  uint64_t begin_piece(uint64_t stored_bytes, Instant now) {
    if (checked_in_turn_ == 0) turn_began_ = now;
    turn_bytes_ = std::max(kMinTurnBytes, stored_bytes / kTurnsInARound);
    return piece_bytes();
  }

  // Fewer bytes than were asked for mean that the round has ended.
  void end_piece(uint64_t checked_bytes, Instant now) {
    checked_in_turn_ += checked_bytes;
    const Duration took = now - turn_began_;
    const bool is_in_time = seconds(took) * static_cast<double>(turn_bytes_) <=
                            seconds(kLongestTurnWithRest) * static_cast<double>(checked_in_turn_);
    const bool has_had_its_time =
        turn_bytes_ > kMinTurnBytes && checked_in_turn_ >= kMinTurnBytes && took >= kRest && !is_in_time;
    if (checked_bytes >= piece_bytes() && checked_in_turn_ < turn_bytes_ && !has_had_its_time) return;
    const Duration rest =
        is_in_time && turn_bytes_ > kMinTurnBytes ? std::clamp(kLongestTurnWithRest - took, Duration{}, kRest) : kRest;
    next_turn_ = now + rest * std::max<int64_t>(static_cast<int64_t>(checked_in_turn_ / turn_bytes_), 1);
    checked_in_turn_ = 0;
  }

 private:
  static constexpr Duration kRest = std::chrono::seconds(1);
  static constexpr uint64_t kTurnsInARound = 600;
  static constexpr Duration kLongestTurnWithRest = std::chrono::milliseconds(1900);  // A turn may begin a tick late.
  static_assert(kTurnsInARound * kLongestTurnWithRest < std::chrono::minutes(20));
  static constexpr uint64_t kMinTurnBytes = 4 << 20;
  // Small records cost a seek each, so a turn is cut into pieces, between which other work can be done.
  static constexpr uint64_t kPiecesInATurn = 32;

  uint64_t piece_bytes() const { return std::min(turn_bytes_ / kPiecesInATurn, kMinTurnBytes); }

  Instant next_turn_{};
  Instant turn_began_{};
  uint64_t turn_bytes_ = kMinTurnBytes;
  uint64_t checked_in_turn_ = 0;
};

}  // namespace driftwell
