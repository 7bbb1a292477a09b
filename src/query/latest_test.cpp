#include "query/latest.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

TEST(LatestVoter, HoldsAStepAgainstAllButItsProposer) {
  LatestVoter voter;
  const auto vote = [&](uint64_t step, uint64_t proposer, Duration hold, Instant now) {
    pb::Version version;
    version.set_step(step);
    pb::Inventory::Proposal proposal;
    proposal.set_proposer(proposer);
    proposal.set_hold_us(hold.count());
    return voter.vote(version, proposal, now).step();
  };
  EXPECT_EQ(vote(10, 1, 5s, 0s), 10U);
  EXPECT_EQ(vote(12, 2, 5s, 1s), 10U);
  EXPECT_EQ(vote(13, 1, 5s, 4s), 13U);
  EXPECT_EQ(vote(12, 2, 0s, 20s), 13U);
  EXPECT_EQ(vote(14, 2, 0s, 20s), 14U);
}

}  // namespace
}  // namespace driftwell
