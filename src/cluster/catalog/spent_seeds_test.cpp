#include "cluster/catalog/spent_seeds.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

constexpr int64_t kNow = 1'800'000'000;

Order submission(const std::string& submitter, int64_t date_of_seed, uint32_t random = 0) {
  Order order{.serial = kNow, .signer = pb::AccessRecord()};
  order.signer->set_name(submitter);
  order.signer->mutable_submitter();
  order.command.mutable_submit();
  order.command.mutable_expected_settings()->set_id(dated_seed(date_of_seed, random));
  return order;
}

TEST(SpentSeedsTest, NoSeedComesBackThoughTheListIsBounded) {
  pb::ClusterConfig config;
  for (int64_t age = 1000; age > 0; --age) {
    ASSERT_EQ(objection_to_seed(config, submission("ada", kNow - age)), "");
    note_spent_seed(config, submission("ada", kNow - age));
  }
  for (int64_t age = 1000; age > 0; --age) {
    EXPECT_NE(objection_to_seed(config, submission("ada", kNow - age)), "");
    EXPECT_EQ(objection_to_seed(config, submission("grace", kNow - age)), "");
  }
  EXPECT_EQ(objection_to_seed(config, submission("ada", kNow - 1, 1)), "");
  EXPECT_LT(config.ByteSizeLong(), 1100U);
}

TEST(SpentSeedsTest, ALongUploadOutlastsTheDeletionOfLaterRuns) {
  pb::ClusterConfig config;
  for (uint32_t run = 1; run < kSpentSeedsListed; ++run) note_spent_seed(config, submission("ada", kNow, run));
  EXPECT_EQ(objection_to_seed(config, submission("ada", kNow - 86400)), "");
}

TEST(SpentSeedsTest, SeedsFromTheFutureShutNobodyOut) {
  pb::ClusterConfig config;
  EXPECT_NE(objection_to_seed(config, submission("ada", kNow + 86400)), "");
  for (uint32_t run = 0; run < kSpentSeedsListed; ++run) note_spent_seed(config, submission("ada", kNow + 86400, run));
  EXPECT_EQ(objection_to_seed(config, submission("ada", kNow)), "");
}

}  // namespace
}  // namespace driftwell
