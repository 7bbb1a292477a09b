#include "store/whole_version.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

using testing::ElementsAre;

Listing listing(ServerId holder, SliceId slice, uint64_t digest, uint64_t copied_in = 0) {
  return {holder, {.slice = slice, .tally = {1, {digest, 0}}, .copied_in = {copied_in}}};
}

constexpr Tally kWhole{2, {30, 0}};

TEST(WholeVersion, NeedsEverySlice) {
  EXPECT_FALSE(whole_slices(std::vector{listing(1, 0, 10), listing(2, 0, 10, 5)}, kWhole));
  const auto slices = whole_slices(std::vector{listing(1, 0, 10), listing(2, 0, 10, 5), listing(3, 1, 20, 6)}, kWhole);
  ASSERT_TRUE(slices);
  EXPECT_THAT(slices->at(0).holders, ElementsAre(1, 2));
}

TEST(WholeVersion, ALaterSliceUnderTheSameNameIsNoCopy) {
  const auto slices = whole_slices(std::vector{listing(1, 0, 11, 5), listing(2, 0, 10), listing(3, 1, 20)}, kWhole);
  ASSERT_TRUE(slices);
  EXPECT_THAT(slices->at(0).holders, ElementsAre(2));
}

TEST(WholeVersion, InventedSlicesAreLeftOutEvenIfATrueOneWasCopiedLater) {
  const auto slices = whole_slices(
      std::vector{listing(1, 7, 1, 5), listing(1, 8, 2, 6), listing(2, 0, 10), listing(3, 1, 20, 9)}, kWhole);
  ASSERT_TRUE(slices);
  EXPECT_THAT(*slices, ElementsAre(testing::Key(0), testing::Key(1)));
}

TEST(WholeVersion, TheLengthOfAnAttackMakesNoDifference) {
  constexpr uint64_t kEpochs = 20'000;
  std::vector listings{listing(1, 0, 10)};
  for (uint64_t epoch = 1; epoch <= kEpochs; ++epoch) {
    listings.push_back(listing(2, static_cast<SliceId>(epoch), 7 + epoch, epoch));
  }
  EXPECT_FALSE(whole_slices(listings, kWhole));
  for (const uint64_t copied_in : {uint64_t{0}, kEpochs + 1}) {
    listings.push_back(listing(3, 1, 20, copied_in));
    const auto slices = whole_slices(listings, kWhole);
    ASSERT_TRUE(slices);
    EXPECT_THAT(*slices, ElementsAre(testing::Key(0), testing::Key(1)));
    EXPECT_THAT(slices->at(1).holders, ElementsAre(3));
    listings.pop_back();
  }
}

}  // namespace
}  // namespace driftwell
