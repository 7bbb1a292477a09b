// A link has had an uplink of 10 Mbit/s to itself, and must suddenly share it.
#include <deque>

#include "cluster/consensus/timing.h"
#include "platform/network/send_window.h"
#include "tests/support/known_issue.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(SharedUplink, LetsAProbeThroughBeforeItsServerCountsAsSilent) {
  constexpr double kUplinkBytesPerS = 1.25e6, kShareLeft = 0.1;  // A real link was seen to get that share.
  constexpr Duration kRoundTrip = 40ms, kFullQueue = 50ms, kLookEvery = 4ms;
  SendWindow window;
  TcpDelivery delivery{.acknowledged_bytes = 0, .shortest_round_trip = kRoundTrip, .present_round_trip = kRoundTrip};
  std::deque<uint64_t> under_way(kRoundTrip / kLookEvery);
  for (Instant now = 1h; now < 1h + 3s; now += kLookEvery) {
    delivery.acknowledged_bytes = under_way.front();
    under_way.pop_front();
    window.observe(delivery, now);
    window.note_written(window.room());
    under_way.push_back(
        std::min(window.written(), under_way.back() + static_cast<uint64_t>(kUplinkBytesPerS * seconds(kLookEvery))));
  }

  // The next step begins on all links at once, and fills the uplink's queue.
  delivery.acknowledged_bytes = window.written();
  window.observe(delivery, 1h + 4s);
  delivery.present_round_trip += kFullQueue;
  const double probe_waits_s = static_cast<double>(window.room()) / (kShareLeft * kUplinkBytesPerS);
  EXPECT_KNOWN_ISSUE("full-uplinks-look-like-silence",
                     probe_waits_s < seconds(Timing().suspicion + delivery.expected_stall()));
}

}  // namespace
}  // namespace driftwell
