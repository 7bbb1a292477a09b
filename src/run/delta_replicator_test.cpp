#include "run/delta_replicator.h"

#include <gmock/gmock.h>

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ServerId kSelf = 1, kBackup = 2, kOtherBackup = 3;

// The server has finished step 5 in one second, and has one record for itself and two backups.
class DeltaReplicatorTest : public testing::Test, Clock, RunHost {
 protected:
  DeltaReplicatorTest() {
    replicator.end_step({5}, 1, {{{{.version = {.step = {5}}}}, {kBackup, kOtherBackup, kSelf}}});
  }

  void pass(Duration time) {
    now_ += time;
    while (!timers_.empty() && timers_.begin()->first <= now_) timers_.extract(timers_.begin()).mapped()();
  }

  std::vector<ServerId> sent;
  int times_early = 0;
  DeltaReplicator replicator{kSelf, *this, *this, [this] { ++times_early; }};

 private:
  Instant now() const override { return now_; }
  Duration thread_cpu_time() const override { return {}; }
  void after(Duration delay, Task task) override { timers_.emplace(now_ + delay, std::move(task)); }
  void store(std::span<const ServerId> to, const SliceRecord&) override {
    sent.insert(sent.end(), to.begin(), to.end());
  }
  void send(std::span<const ServerId>, pb::StepMessage) override {}
  void report(pb::Report) override {}
  void request_audit(ServerId, const Version&, Bytes) override {}
  void fail(const std::exception_ptr&) override {}
  void set_idle(bool) override {}
  void worked(double, double) override {}
  void moved_many_particles() override {}
  void step_ended(double, pb::Costs&) override {}
  void event(const char*) override {}

  Instant now_{};
  std::multimap<Instant, Task> timers_;
};

TEST_F(DeltaReplicatorTest, SendsOnlyWhenBothEndsAreEarlyInTheSameStep) {
  replicator.holder_is_early(kBackup, {6});
  replicator.holder_is_early(kOtherBackup, {5});
  replicator.idle();
  pass(100ms);
  replicator.busy();
  pass(500ms);
  EXPECT_THAT(sent, IsEmpty());

  replicator.idle();
  pass(60ms);
  EXPECT_THAT(sent, ElementsAre(kBackup, kSelf));

  replicator.busy();
  replicator.holder_is_early(kOtherBackup, {6});
  EXPECT_EQ(sent.size(), 2U);
  replicator.idle();
  EXPECT_THAT(sent, ElementsAre(kBackup, kSelf, kOtherBackup));
  EXPECT_EQ(times_early, 1);
}

TEST_F(DeltaReplicatorTest, EvenTheLastServerSendsWhileItWaitsForTheTopOfTheTree) {
  replicator.holder_is_early(kBackup, {6});
  replicator.idle_until_walk();
  EXPECT_THAT(sent, ElementsAre(kBackup, kSelf));
  pass(500ms);
  EXPECT_EQ(times_early, 1);
}

TEST_F(DeltaReplicatorTest, SendsAnywayAfterALongWait) {
  replicator.idle();
  pass(900ms);
  EXPECT_THAT(sent, ElementsAre(kSelf));
  pass(200ms);
  EXPECT_THAT(sent, ElementsAre(kSelf, kBackup, kOtherBackup));
}

TEST_F(DeltaReplicatorTest, SendsAnywayAtTheDeadline) {
  replicator.send_before({5});
  EXPECT_THAT(sent, IsEmpty());
  replicator.send_before({6});
  EXPECT_THAT(sent, ElementsAre(kBackup, kOtherBackup, kSelf));
}

}  // namespace
}  // namespace driftwell
