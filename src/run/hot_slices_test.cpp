#include "run/hot_slices.h"

#include <gmock/gmock.h>

#include <deque>

#include "env/memory_disk.h"
#include "run/params.h"
#include "run/slice_warmer.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

constexpr size_t kParticles = 4000;
constexpr uint64_t kBytesOfBoth = kParticles * kHotBytesPerParticle;

// Server 2, which backs up the two slices of server 1. Its jobs run when the test says so.
class HotSlicesTest : public testing::Test, Executor {
 protected:
  HotSlicesTest() {
    hot_.set_room(UINT64_MAX);
    const std::vector<SliceRecord> bases = run_.bases();
    Plan plan{.parents = {{1, 0}, {2, 1}}};
    for (const SliceRecord& base : bases) plan.slices.push_back({base.info.slice, base.info.from, 1, {2}});
    warmer_.add_plan({1000}, std::make_shared<Layout>(std::make_shared<Plan>(plan), 2, std::set<ServerId>()));
    warmer_.set_idle(true);
    receive(bases);
    commit();
  }

  void receive(const std::vector<SliceRecord>& records) {
    for (const SliceRecord& record : records) hot_.add(record);
    store_.write(records);
  }
  void commit(bool run_goes_on = true) {
    warmer_.mark_committed(run_.version(), run_goes_on);
    for (; !jobs_.empty(); jobs_.pop_front()) jobs_.front()();
  }
  void take_steps(uint64_t steps) {
    for (; steps > 0; --steps) {
      receive(run_.step());
      commit();
    }
  }
  // Whatever the cache gives must be right, in the same order and with the same last kicks.
  bool gives(SliceId slice, HotSlices::Use use = HotSlices::Use::copy) {
    const std::optional<SliceState> state = hot_.get(run_.physics(), slice, run_.version(), use);
    if (!state) return false;
    EXPECT_TRUE(state->particles == run_.particles(slice));
    EXPECT_TRUE(state->last_kicks == run_.last_kicks(slice));
    EXPECT_EQ(state->info.version, run_.version());
    return true;
  }

  SampleRun run_{2, kParticles, 1};
  MemoryDisk disk_;
  Store store_{disk_, {}};
  MemoryAccount account_;
  HotSlices hot_{store_, account_};
  SliceWarmer warmer_{2, *this, Queue::compute, store_, hot_, run_.physics()};
  int reads_ = 0;

 private:
  void submit(Queue queue, Task job, Task done) override {
    reads_ += queue == Queue::background ? 1 : 0;
    jobs_.push_back(std::move(job));
    jobs_.push_back(std::move(done));
  }
  bool is_busy(Queue) const override { return false; }
  void cpu_probe(Duration, std::function<void(double)>) override {}
  Duration process_cpu_time() const override { return {}; }

  std::deque<Task> jobs_;
};

TEST_F(HotSlicesTest, LastKicksThatHaveChangedInMemoryAreNotTakenOver) {
  take_steps(2);
  SliceState state = *hot_.get(run_.physics(), 0, run_.version(), HotSlices::Use::take);
  ASSERT_FALSE(state.last_kicks.empty());
  char& byte = state.last_kicks[state.last_kicks.size() / 2];
  hot_.put(std::move(state));  // The bytes stay where they are.
  ASSERT_TRUE(gives(0));
  byte ^= 1;
  commit();
  EXPECT_FALSE(hot_.get(run_.physics(), 0, run_.version(), HotSlices::Use::take));
}

TEST_F(HotSlicesTest, FollowsTheRecordsWithoutTheDisk) {
  take_steps(5);
  EXPECT_EQ(hot_.bytes(), kBytesOfBoth);
  receive(run_.step());
  run_.step();
  receive(run_.bases());
  receive(run_.step());
  EXPECT_TRUE(gives(0));
  EXPECT_TRUE(gives(0, HotSlices::Use::take));
  EXPECT_FALSE(gives(0));
  EXPECT_TRUE(gives(1));
  EXPECT_EQ(reads_, 0);
}

TEST_F(HotSlicesTest, StillHasTheCommittedStepAfterALoan) {
  take_steps(2);
  const SampleRun committed = run_;
  receive(run_.step());
  EXPECT_TRUE(gives(0));
  run_ = committed;
  EXPECT_TRUE(gives(0));
}

TEST_F(HotSlicesTest, MakeWayForTheParticlesOfAnotherRun) {
  account_.measured(0, 100 * kBytesOfBoth);
  take_steps(2);
  EXPECT_EQ(account_.claimed(MemoryUse::hot_slices), kBytesOfBoth);
  MemoryAccount::Claim replay(account_, MemoryUse::particles);
  replay.set(75 * kBytesOfBoth);
  take_steps(1);
  EXPECT_EQ(hot_.bytes(), 0U);
}

TEST_F(HotSlicesTest, IsNoCopy) {
  for (const SliceRecord& record : run_.step()) hot_.add(record);
  EXPECT_FALSE(gives(0));
}

TEST_F(HotSlicesTest, GivesNothingStaleAndThenReadsOneSliceInEachStep) {
  store_.write(run_.step());
  receive(run_.step());
  EXPECT_FALSE(gives(0) || gives(1));
  commit();
  EXPECT_EQ(reads_, 1);
  take_steps(3);
  EXPECT_EQ(reads_, 2);
  EXPECT_TRUE(gives(0) && gives(1));
}

TEST_F(HotSlicesTest, DoesNotTakeOneEpochsStepForAnothers) {
  const SampleRun before = run_;
  take_steps(1);
  run_ = before;
  store_.write(run_.step({2}));
  EXPECT_FALSE(gives(0));
}

TEST_F(HotSlicesTest, FindsAFlippedBitAndMendsItself) {
  SliceState state = store_.load(run_.physics(), 0, run_.version());
  state.particles.position[1][7] ^= 1;
  hot_.put(std::move(state));
  take_steps(2);
  EXPECT_FALSE(gives(0));
  EXPECT_TRUE(gives(1));
  take_steps(1);
  EXPECT_TRUE(gives(0));
  EXPECT_EQ(store_.losses(), 0U);
}

TEST_F(HotSlicesTest, SurvivesARecordThatIsGarbledInMemory) {
  const std::vector<SliceRecord> records = run_.step();
  hot_.add({records[0].info, records[0].parent, share(records[0].payload->substr(0, 40))});
  receive(records);
  EXPECT_FALSE(gives(0));
  take_steps(1);
  EXPECT_TRUE(gives(0));
}

TEST_F(HotSlicesTest, StaysWithinItsRoomWithoutReadingAgainAndAgain) {
  hot_.set_room(kBytesOfBoth * 3 / 4);
  take_steps(10);
  EXPECT_LE(hot_.bytes(), kBytesOfBoth * 3 / 4);
  EXPECT_NE(gives(0), gives(1));

  hot_.set_room(0);
  receive(run_.step());
  EXPECT_EQ(hot_.bytes(), 0U);
  EXPECT_FALSE(gives(0) || gives(1));

  hot_.set_room(UINT64_MAX);
  run_.step();
  receive(run_.bases());
  take_steps(2);
  EXPECT_TRUE(gives(0) && gives(1));
  EXPECT_EQ(reads_, 0);
}

TEST_F(HotSlicesTest, IsFreedWhileTheRunIsPaused) {
  commit(false);
  EXPECT_EQ(hot_.bytes(), 0U);
  receive(run_.step());  // It was planned before the pause.
  commit(false);
  EXPECT_EQ(hot_.bytes(), 0U);
  take_steps(2);
  EXPECT_TRUE(gives(0) && gives(1));
}

TEST_F(HotSlicesTest, WaitsForIdleTimeButNotForEver) {
  warmer_.set_idle(false);
  take_steps(kMaxLagOfHotSlices - 1);
  EXPECT_GT(hot_.bytes(), kBytesOfBoth);
  EXPECT_TRUE(gives(0));
  take_steps(1);
  EXPECT_EQ(hot_.bytes(), kBytesOfBoth);
}

}  // namespace
}  // namespace driftwell
