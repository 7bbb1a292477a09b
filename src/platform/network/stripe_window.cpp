#include "platform/network/stripe_window.h"

#include <algorithm>

namespace driftwell {

using namespace stripes;

void StripeWindow::note_outstanding(int64_t change, Instant now) {
  outstanding_ += change;
  DW_CHECK(outstanding_ >= 0);
  if (2 * outstanding_ >= size_) last_needed_ = now;
}

// A window that is not used says nothing about the path, and so does not grow.
void StripeWindow::note_delivered(uint64_t bytes, Instant now) {
  if (size_ >= kFirstWindowBytes && now - last_needed_ > kOverflowLasts) return;
  size_ += static_cast<int64_t>(bytes) / kDeliveredForAByte;
  is_congested_ &= size_ < kFirstWindowBytes / 2;
}

void StripeWindow::note_lost(uint64_t packets, Instant now) {
  if (packets == 0) return;
  if (now >= overflow_ends_) {
    overflow_ends_ = now + kOverflowLasts;
    least_in_overflow_ = std::max(std::min(size_, size_ / 3 * 2) - 4 * kPriceOfALoss, -kMaxDebtBytes);
  }
  size_ = std::max(size_ - static_cast<int64_t>(packets) * kPriceOfALoss, least_in_overflow_);
  is_congested_ |= size_ == -kMaxDebtBytes;
}

}  // namespace driftwell
