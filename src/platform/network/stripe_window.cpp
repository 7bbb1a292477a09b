#include "platform/network/stripe_window.h"

#include <algorithm>
#include <utility>

namespace driftwell {

using namespace stripes;

void StripeWindow::note_outstanding(int64_t change, Instant now) {
  outstanding_ += change;
  DW_CHECK(outstanding_ >= 0);
  if (2 * outstanding_ >= size_) last_needed_ = now;
}

void StripeWindow::note_delivered(uint64_t bytes, Instant now) {
  const uint64_t repaid = std::min(bytes, debt_bytes_);
  debt_bytes_ -= repaid;
  if (bytes == repaid) return;
  debt_limit_ -= std::min(debt_limit_ - kFirstDebtLimit, (bytes - repaid) / 2);
  // A window that is not used says nothing about the path.
  if (is_open_ && now - last_needed_ > kOverflowLasts) return;
  size_ += static_cast<int64_t>((bytes - repaid) / kDeliveredForAByte);
  has_grown_ = true;
  is_open_ |= size_ >= 2 * kLeastSharedBytes;
}

void StripeWindow::note_lost(uint64_t packets, Instant now) {
  if (packets == 0) return;
  if (now >= losses_end_) {
    losses_end_ = now + kOverflowLasts;
    losses_ = 0;
  }
  const bool is_new_overflow = losses_ < kLossesOfAnOverflow && losses_ + packets >= kLossesOfAnOverflow;
  losses_ += packets;
  if (is_new_overflow) {
    if (std::exchange(has_grown_, false)) debt_limit_ = std::min(2 * debt_limit_, kMaxDebtLimit);
    size_ = std::max(size_ / 3 * 2, kLeastSharedBytes / 2);
    is_open_ &= size_ >= kLeastSharedBytes;
  }
  debt_bytes_ = std::min(debt_bytes_ + packets * kDebtOfALoss, debt_limit_);
}

}  // namespace driftwell
