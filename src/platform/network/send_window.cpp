#include "platform/network/send_window.h"

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

// Longer than TCP puts off an acknowledgement. A full queue takes about twice this to send.
constexpr Duration kMoment = std::chrono::milliseconds(50);
// All of a server's links keep the same turns, so that a queue which they share is drained as a whole.
constexpr Duration kTrialEvery = std::chrono::seconds(2);
constexpr int kMostSlowTurns = 15;

Duration most_of(Duration time) { return 3 * time / 4; }

}  // namespace

size_t SendWindow::room() const {
  const bool is_draining = trial_ && !trial_->is_drained;
  return is_draining || 4 * outstanding() > 3 * size_ ? 0 : size_ - outstanding();
}

// The window is twice what a round trip and a moment deliver, so it grows until the link is full. It shrinks only if
// bytes have waited for longer than that, and so a link keeps its window from one step to the next.
void SendWindow::observe(const TcpDelivery& delivery, Instant now) {
  const bool was_full = room() == 0;
  const bool is_new_turn = std::exchange(observed_, now) / kTrialEvery != now / kTrialEvery;
  acknowledged_ = std::clamp(delivery.acknowledged_bytes, acknowledged_, written_);
  if (trial_) continue_trial(now);
  proven_round_trip_ = std::min(proven_round_trip_, delivery.present_round_trip);
  // The kernel remembers a shorter path for minutes.
  const Duration period = std::max(delivery.shortest_round_trip, proven_round_trip_) + kMoment;
  shortest_of_turn_ = std::min(shortest_of_turn_, delivery.present_round_trip);
  if (is_new_turn) {
    // Queues that other links keep full pass a trial too. But the pool's own windows explain only two periods and a
    // late acknowledgement, and they seldom keep a queue full for long.
    const Duration lasting = std::exchange(shortest_of_turn_, delivery.present_round_trip);
    slow_turns_ = most_of(lasting) > period ? slow_turns_ + 1 : 0;
    const bool is_unexplained = lasting > 2 * period + kMoment || slow_turns_ >= kMostSlowTurns;
    if (is_unexplained && was_full && !trial_) trial_ = {.round_trip = lasting, .written = written_};
  }

  const double periods = seconds(now - period_.began) / seconds(period);
  const auto delivered = static_cast<double>(acknowledged_ - period_.acknowledged);
  const bool is_behind = periods >= 1 && acknowledged_ < period_.written && outstanding() > kLeastBytes;
  size_ = std::max(
      {kLeastBytes, is_behind ? size_ / 2 : size_, static_cast<size_t>(2 * delivered / std::max(periods, 1.0))});
  if (periods >= 1) period_ = {now, written_, acknowledged_};
}

// The path has become longer if the first bytes on the empty link take most of the time that the full one took.
void SendWindow::continue_trial(Instant now) {
  if (!trial_->is_drained) {
    trial_->is_drained = acknowledged_ >= trial_->written;
    if (trial_->is_drained) trial_->written = written_;
  } else if (acknowledged_ > trial_->written + 1) {  // The kernel may count the opening of the link as a byte.
    trial_.reset();
  } else if (!trial_->resumed) {
    if (written_ > trial_->written) trial_->resumed = now;
  } else if (now - *trial_->resumed > most_of(trial_->round_trip)) {
    proven_round_trip_ = trial_->round_trip;
    trial_.reset();
  }
}

}  // namespace driftwell
