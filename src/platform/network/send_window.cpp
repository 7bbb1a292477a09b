#include "platform/network/send_window.h"

#include <algorithm>

namespace driftwell {
namespace {

// Longer than TCP puts off an acknowledgement. A full queue takes about twice this to send.
constexpr Duration kMoment = std::chrono::milliseconds(50);

}  // namespace

// The window is twice what a round trip and a moment deliver, so it grows until the link is full. It shrinks only if
// bytes have waited for longer than that, and so a link keeps its window from one step to the next.
void SendWindow::observe(uint64_t acknowledged, Duration round_trip, Instant now) {
  acknowledged_ = std::clamp(acknowledged, acknowledged_, written_);
  const double periods = seconds(now - period_.began) / seconds(round_trip + kMoment);
  const auto delivered = static_cast<double>(acknowledged_ - period_.acknowledged);
  const bool is_behind = periods >= 1 && acknowledged_ < period_.written && outstanding() > kLeastBytes;
  size_ = std::max(
      {kLeastBytes, is_behind ? size_ / 2 : size_, static_cast<size_t>(2 * delivered / std::max(periods, 1.0))});
  if (periods >= 1) period_ = {now, written_, acknowledged_};
}

}  // namespace driftwell
