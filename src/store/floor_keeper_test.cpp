#include <gmock/gmock.h>

#include "env/memory_disk.h"
#include "store/base_record.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

using testing::ElementsAre;

constexpr RunId kRun = SampleRun::kRun;

// Steps 0 to 42, of which only the last is held.
class FloorTest : public testing::Test {
 protected:
  FloorTest() {
    store.write(run.bases());
    for (int i = 0; i < 42; ++i) store.write(run.step());
    retention.runs[kRun] = {run.physics(), {StepRange{{42}, {42}}}};
    retention.runs[kRun].floor = {.first = Step{0},
                                  .newest_checkpoint = Step{33},
                                  .first_is_irreplaceable = true,
                                  .kept = StepRange{.stride = 5},
                                  .older_checkpoints = {{7}}};
  }

  std::vector<uint64_t> collect() {
    store.retain(retention);
    while (store.collect_garbage()) continue;
    std::vector<uint64_t> steps;
    for (const Version& version : store.versions(kRun)) steps.push_back(version.step.value);
    return steps;
  }

  // By a hair.
  void make_disk_short() {
    uint64_t capacity = 4 * disk.space().used;
    const auto is_short = [&] { return disk.space().used > Floor::kShortShare * disk.space().usable(); };
    for (; !is_short(); capacity -= 64) disk.set_capacity(capacity);
  }

  SampleRun run{1, 90, 1};
  MemoryDisk disk;
  Store store{disk, {.log_bytes = 1}};
  Retention retention;
};

TEST_F(FloorTest, ItStaysWithoutHoldsAndIsCountedApart) {
  EXPECT_THAT(collect(), ElementsAre(0, 5, 7, 10, 15, 20, 25, 30, 33, 35, 40, 42));
  const uint64_t held_bytes = store.bytes_stored() - store.floor_bytes();
  retention.runs[kRun].floor = {};
  EXPECT_THAT(collect(), ElementsAre(42));
  EXPECT_EQ(store.bytes_stored(), held_bytes);
  EXPECT_EQ(store.floor_bytes(), 0);
}

TEST_F(FloorTest, AShortDiskGivesItUpEvenlyAndNoFurtherThanItMust) {
  std::vector<uint64_t> left = collect();
  std::vector<uint64_t> given_up;
  for (int i = 0; i < 12; ++i) {
    make_disk_short();
    const std::vector<uint64_t> before = std::exchange(left, collect());
    EXPECT_LE(before.size() - left.size(), 1);
    std::ranges::set_difference(before, left, std::back_inserter(given_up));
  }
  EXPECT_THAT(given_up, ElementsAre(5, 15, 25, 35, 10, 30, 20, 40, 7));
  EXPECT_THAT(left, ElementsAre(0, 33, 42));
  EXPECT_FALSE(store.has_garbage_left());
}

TEST_F(FloorTest, ItKeepsNoMoreStepsThanTheRunAllows) {
  retention.runs[kRun].floor.max_kept = 4;
  EXPECT_THAT(collect(), ElementsAre(0, 7, 10, 20, 30, 33, 40, 42));
}

TEST_F(FloorTest, OnlyAShortDiskDropsItsStepsAndNeverAnIrreplaceableOne) {
  retention.runs[kRun].held = {{.stride = 10}};
  collect();
  store.retain(std::nullopt);  // As between two epochs.
  const Version first{kRun, {0}, {0}};
  const Version kept{kRun, {10}, {1}};
  EXPECT_FALSE(store.drop(0, kept));
  make_disk_short();
  EXPECT_FALSE(store.drop(0, first));
  EXPECT_TRUE(store.drop(0, kept));
  EXPECT_TRUE(store.holds(0, first));
  EXPECT_FALSE(store.holds(0, kept));
}

}  // namespace
}  // namespace driftwell
