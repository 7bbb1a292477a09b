#include "query/series/definition.h"

#include <gtest/gtest.h>

namespace driftwell {
namespace {

TEST(SeriesDefinition, TheRoomForBoundMassesCoversTheirMembers) {
  pb::SeriesDefinition series;
  series.set_query("bound");
  series.set_rows(10);
  EXPECT_LT(estimate_bytes(series), 20'000U);
  pb::SeriesDefinition::Parameter& members = *series.add_parameters();
  members.set_name("members");
  members.set_value("true");
  EXPECT_GE(estimate_bytes(series), series.rows() * kDefaultBoundSample * sizeof(uint64_t));
}

}  // namespace
}  // namespace driftwell
