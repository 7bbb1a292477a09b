#include "query/series/states.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

using State = pb::SeriesState;

State state(uint64_t order, uint64_t serial, State::Stage stage, uint64_t id = 1) {
  State made;
  made.set_id(id);
  made.set_order(order);
  made.set_serial(serial);
  made.set_stage(stage);
  return made;
}

TEST(SeriesStates, ADeletionEndsItsOwnOrderAndNoLaterOne) {
  const State late_deletion = state(10, 99, State::DELETED);
  EXPECT_TRUE(is_later(late_deletion, state(10, 100, State::WHOLE)));
  EXPECT_FALSE(is_later(late_deletion, state(20, 20, State::OPEN)));
  EXPECT_TRUE(is_later(state(0, 100, State::OPEN), late_deletion)) << "an order through release 0.6";
}

TEST(SeriesStates, NoLateNewsBringsTheRowsOfAnEarlierReleaseBack) {
  State superseded = state(10, 11, State::OPEN), renewed = state(10, 12, State::OPEN);
  superseded.set_is_superseded(true);
  renewed.set_release(9000);
  const State late = state(10, 13, State::WHOLE);
  EXPECT_TRUE(is_later(superseded, late));
  EXPECT_TRUE(is_later(renewed, superseded));
  EXPECT_TRUE(is_later(renewed, late));
  EXPECT_TRUE(is_later(state(10, 11, State::DELETED), renewed));
  EXPECT_EQ(generation_of(superseded), generation_of(late));
  EXPECT_NE(generation_of(renewed), generation_of(late));
}

TEST(SeriesStates, SummedUpDeletionsCoverOnlyOldOrdersThatAreNotSpared) {
  pb::SeriesDeletions deletions;
  deletions.set_until_serial(50);
  deletions.add_spared(2);
  EXPECT_TRUE(is_covered_by(deletions, state(10, 60, State::OPEN)));
  EXPECT_FALSE(is_covered_by(deletions, state(10, 10, State::WHOLE, 2)));
  EXPECT_FALSE(is_covered_by(deletions, state(51, 51, State::OPEN)));
  EXPECT_FALSE(is_covered_by(deletions, state(10, 51, State::DELETED)));
}

}  // namespace
}  // namespace driftwell
