#include "platform/network/stripe_window.h"

#include <algorithm>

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
  // A window that is not used says nothing about the path.
  if (is_open_ && now - last_needed_ > kOverflowLasts) return;
  size_ += static_cast<int64_t>((bytes - repaid) / kDeliveredForAByte);
  is_open_ |= size_ >= 2 * kLeastSharedBytes;
}

void StripeWindow::note_lost(uint64_t packets, Instant now) {
  if (packets == 0) return;
  debt_bytes_ = std::min(debt_bytes_ + packets * kDebtOfALoss, kMaxDebtBytes);
  if (now >= losses_end_) {
    losses_end_ = now + kOverflowLasts;
    losses_ = 0;
  }
  const bool is_new_overflow = losses_ < kLossesOfAnOverflow && losses_ + packets >= kLossesOfAnOverflow;
  losses_ += packets;
  if (!is_new_overflow) return;
  size_ = size_ / 3 * 2;
  is_open_ &= size_ >= kLeastSharedBytes;
}

}  // namespace driftwell
