#include "platform/network/frame_size.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Returns how long an urgent packet would wait behind what the kernel and the link hold, after two seconds of bulk
// data.
double wait_s(FrameSize& size, Instant& now, double bytes_per_s) {
  for (const Instant end = now + 2s; now < end;) {
    const Instant began = now;
    now += Duration(1 + static_cast<int64_t>(static_cast<double>(size.bytes()) / bytes_per_s / seconds(Duration(1))));
    size.note_write(size.bytes(), began, now);
  }
  return static_cast<double>(size.bytes() + size.unsent_bytes()) / bytes_per_s;
}

TEST(FrameSize, AnUrgentPacketWaitsOnlyAMomentAtAnySpeed) {
  FrameSize size;
  Instant now(1h);
  for (const double bytes_per_s : {3e5, 1e8, 1e6, 1e5, 1e7}) EXPECT_LT(wait_s(size, now, bytes_per_s), 0.2);
}

TEST(FrameSize, AFastLinkGetsTheLargestFrames) {
  FrameSize size;
  Instant now(1h);
  wait_s(size, now, 3e5);
  wait_s(size, now, 1e8);
  EXPECT_EQ(size.bytes(), kFrameBytes);
}

}  // namespace
}  // namespace driftwell
