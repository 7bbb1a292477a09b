#include "cluster/catalog/spent_ids.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

struct SpentIdsTest : testing::Test {
  pb::Run submit(RunId id) {
    pb::Run run;
    run.set_id(id);
    run.set_number(next_number());
    config.set_runs_submitted(run.number());
    return run;
  }
  void submit_and_delete(size_t count) {
    while (count-- > 0) note_spent_id(config, submit(1000 + next_number()));
  }
  uint64_t next_number() const { return config.runs_submitted() + 1; }

  pb::ClusterConfig config;
};

TEST_F(SpentIdsTest, AnIdNeverPassesAgain) {
  submit_and_delete(3);
  const uint64_t least_number = next_number();
  note_spent_id(config, submit(7));
  for (size_t later = 0; later < 3 * kSpentIdsListed; ++later) {
    ASSERT_TRUE(may_be_spent(config, 7, least_number));
    ASSERT_TRUE(may_be_spent(config, 7, 0));
    ASSERT_FALSE(may_be_spent(config, 8, next_number()));
    submit_and_delete(1);
  }
  EXPECT_LT(config.ByteSizeLong(), 20 * kSpentIdsListed);
}

TEST_F(SpentIdsTest, AnyNewIdPassesUntilOneHasBeenForgotten) {
  submit_and_delete(kSpentIdsListed);
  EXPECT_FALSE(may_be_spent(config, 7, 0));
  submit_and_delete(1);
  EXPECT_TRUE(may_be_spent(config, 7, 0));
}

TEST_F(SpentIdsTest, AnIdNeedsItsNumberIfAnEarlierReleaseHasDeletedARun) {
  *config.add_runs() = submit(5);
  EXPECT_FALSE(may_be_spent(config, 7, 0));
  submit(7);  // It has gone without a note.
  EXPECT_TRUE(may_be_spent(config, 7, 0));
  EXPECT_FALSE(may_be_spent(config, 8, next_number()));
}

TEST_F(SpentIdsTest, AnIdThatWasChosenFreelyPassesWithNoLaterNumber) {
  const pb::Run run = *config.add_runs() = submit(7);
  note_free_id(config, 7);
  config.clear_runs();
  note_spent_id(config, run);
  submit_and_delete(kSpentIdsListed);
  EXPECT_TRUE(may_be_spent(config, 7, next_number()));
  EXPECT_FALSE(may_be_spent(config, 8, next_number()));
}

TEST_F(SpentIdsTest, AnUploadOutlastsTheDeletionOfAllEarlierRunsAndOfManyLaterOnes) {
  std::vector<pb::Run> earlier;
  for (RunId id = 100; id < 900; ++id) earlier.push_back(submit(id));
  const uint64_t least_number = next_number();
  for (const pb::Run& run : earlier) note_spent_id(config, run);
  submit_and_delete(kSpentIdsListed);
  EXPECT_FALSE(may_be_spent(config, 7, least_number));
}

TEST_F(SpentIdsTest, ANumberThatIsStillToComeIsRefused) { EXPECT_TRUE(may_be_spent(config, 7, next_number() + 1)); }

}  // namespace
}  // namespace driftwell
