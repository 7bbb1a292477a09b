#include <gtest/gtest.h>

#include "cluster/consensus/generation_limiter.h"
#include "cluster/consensus/restore_timer.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

Generation generation(uint64_t count) { return {count << kGenerationCountShift}; }

TEST(Generation, AllOfItsEpochsLieBelowTheNextOne) {
  const Generation latest_possible = generation_after(generation(6), UINT32_MAX);
  EXPECT_LT(latest_possible + kMaxIndex, generation_after(latest_possible, 0));
}

TEST(GenerationLimiter, AnAttackerWhoTakesAllThatIsAllowedGainsOneInTwoSeconds) {
  GenerationLimiter limiter;
  Generation promised = generation(7);
  for (Instant now = 1h; now < 2h; now += 100ms) promised = limiter.ceiling(promised, now);
  EXPECT_LE(promised, generation(8 + (1 << 12) + 1800));
  EXPECT_GT(limiter.ceiling(promised, 2h + 20s), promised + generation(8).value);
}

TEST(GenerationLimiter, ANewServerCanJoinAnOldPool) {
  GenerationLimiter limiter;
  EXPECT_GT(limiter.ceiling({}, 1h), generation(1 << 23));
  EXPECT_GT(limiter.ceiling(generation(1 << 23), 1h), generation((1 << 23) + 1000));
}

TEST(RestoreTimer, DefersToOtherCandidatesButNotForEver) {
  const Turn turn({}, {}, 1, 0, 1s);
  RestoreTimer timer;
  Instant now = 1h;
  timer.leader_lost(now, turn, {});
  for (timer.candidate_heard(now, turn); !timer.is_due(now); now += 100ms) timer.candidate_heard(now, turn);
  EXPECT_EQ(now, 1h + consensus::kMaxDeferrals * 1s);
}

}  // namespace
}  // namespace driftwell
