#include "cluster/repair/scrub_pace.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

struct Round {
  Duration length{};
  Duration reading{};
};

Round scrub(uint64_t stored_bytes, double bytes_per_s) {
  ScrubPace pace;
  Round round;
  for (uint64_t left = stored_bytes; left > 0;) {
    if (!pace.is_due(Instant(round.length))) {
      round.length += 50ms;
      continue;
    }
    const uint64_t piece = std::min(pace.begin_piece(stored_bytes, Instant(round.length)), left);
    const auto took = std::chrono::duration_cast<Duration>(1s * (static_cast<double>(piece) / bytes_per_s));
    round.length += took;
    round.reading += took;
    pace.end_piece(piece, Instant(round.length));
    left -= piece;
  }
  return round;
}

TEST(ScrubPace, ALargeDiskIsCheckedWithinTwentyMinutes) {
  EXPECT_LT(scrub(3'000'000'000, 100e6).length, 20min);
  EXPECT_LT(scrub(50'000'000'000, 100e6).length, 20min);
  EXPECT_LT(scrub(550'000'000'000, 2e9).length, 20min);
}

TEST(ScrubPace, SoIsOneThatNeedsNearlyAllOfThatTimeToRead) {
  EXPECT_LT(seconds(scrub(75'000'000'000, 100e6).length), 20 * 60);
  EXPECT_LT(seconds(scrub(110'000'000'000, 100e6).length), 20 * 60);
}

// See journal/bugs/open/scrub-is-late-on-slow-disks.md.
TEST(ScrubPace, DISABLED_SoIsOneThatNeedsLonger) { EXPECT_LT(seconds(scrub(550'000'000'000, 100e6).length), 20 * 60); }

TEST(ScrubPace, ADiskThatIsTooSlowForThatIsBusyHalfOfTheTime) {
  const Round round = scrub(550'000'000'000, 100e6);
  EXPECT_NEAR(seconds(round.reading) / seconds(round.length), 0.5, 0.03);
}

}  // namespace
}  // namespace driftwell
