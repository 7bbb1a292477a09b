// Plays the working day's visits in virtual time, to see whether their steps fit on the disks. The pins, the holds, the
// disk planner, and each store's catalog and compaction are the product's. Records have their real sizes but no bytes.
// Nothing fails, so there are no spare copies, and no slice changes hands.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "cluster/catalog/view.h"
#include "cluster/retention/pins.h"
#include "cluster/retention/retention_policy.h"
#include "cluster/retention/storage_params.h"
#include "store/compaction_schedule.h"

namespace driftwell {
namespace {

constexpr RunId kRun = 7;
constexpr double kDayS = 600;
constexpr uint32_t kStepsBetweenBases = 96;
constexpr double kBaseBytes = 33;

// In millions of particles. The speeds are the working day's, and so is the mean change of 3.4 bytes.
struct Share {
  double owned, backed_up, own_change_bytes;
};
constexpr Share kShares[] = {{3.7, 1.6, 2.2}, {3.0, 2.3, 2.8}, {2.8, 2.5, 3.4}, {2.6, 2.7, 3.8}, {1.9, 3.4, 6.0},
                             {1.6, 2.0, 2.4}, {1.4, 1.8, 3.4}, {1.3, 1.8, 4.4}, {1.2, 1.5, 3.4}, {0.5, 0.4, 3.4}};
constexpr double kBackupsChangeBytes = 3.4;
constexpr uint64_t kParticles = 2'000'000 * std::size(kShares);

// Slice 0 stands for all that a server owns, and slice 1 for all that it backs up.
class Server {
 public:
  Server(const Share& share, uint64_t disk_bytes) : share_(share), disk_bytes_(disk_bytes) {}

  void store(Step step) {
    for (const SliceId slice : {0, 1}) write(slice, step, step == Step{0});  // Kept steps renew the bases.
  }

  // As query/holder/slice_cache.h does, with 768 MiB of which a step takes 33 bytes a particle, and its IDs 5.
  void publish(Step step) {
    const auto pinned = static_cast<double>(retention_.runs[kRun].visited.size());
    in_memory_.push_back(step);
    while (!in_memory_.empty() &&
           share_.owned * (kBaseBytes * static_cast<double>(in_memory_.size()) + 5 * pinned) > 700) {
      if (own_bases_pay(catalog_, retention_, {kRun, in_memory_.front()})) write(0, in_memory_.front(), true);
      in_memory_.pop_front();
    }
  }

  void collect_garbage(const Retention& retention) {
    retention_ = retention;
    for (bool has_more = true; has_more;) {
      catalog_.prune(retention_);
      const auto due = CompactionSchedule(kStepsBetweenBases).next(catalog_, retention_, space());
      for (const SliceInfo& info : due) write(info.slice, info.version.step, true);
      has_more = !due.empty();
    }
  }

  Disk::Space space() const {
    uint64_t used = 0;
    for (const auto& [version, slices] : catalog_.versions()) {
      for (const auto& [id, entry] : slices)
        used += (entry.base ? entry.base->size : 0) + (entry.change ? entry.change->size : 0);
    }
    return {used, disk_bytes_};
  }

  double written = 0;

 private:
  void write(SliceId slice, Step step, bool is_base) {
    const double count = 1e6 * (slice == 0 ? share_.owned : share_.backed_up);
    const double bytes = count * (is_base ? kBaseBytes : slice == 0 ? share_.own_change_bytes : kBackupsChangeBytes);
    StoredRecord record{.info = {.slice = slice, .version = {kRun, step}}, .made_here = slice == 0};
    record.info.tally.count = static_cast<uint64_t>(count);
    record.location.size = static_cast<uint64_t>(bytes);
    if (!is_base) record.parent = Version{kRun, step - 1};
    ASSERT_TRUE(catalog_.add(record));
    written += bytes;
  }

  const Share share_;
  const uint64_t disk_bytes_;
  Catalog catalog_;
  Retention retention_;
  std::deque<Step> in_memory_;
};

class Day {
 public:
  Day(double step_s, uint64_t disk_gib) : step_s_(step_s) {
    pb::Run& run = *config_.add_runs();
    run.set_id(kRun);
    run.set_keep_every(100);
    open_slots(config_, run);
    for (const Share& share : kShares) {
      machines_[servers_.size()] = std::to_string(servers_.size());
      servers_.emplace_back(share, disk_gib << 30);
    }
    for (Visitor& visitor : visitors_) visitor.next_s = think();
    for (; now_s() < kDayS; newest_ = newest_ + 1) {
      commit();
      move_latest();
      for (Visitor& visitor : visitors_) {
        while (visitor.next_s < now_s()) ask(visitor);
      }
    }
    double written = 0;
    for (const Server& server : servers_) written += server.written;
    fmt::print(
        "Steps of {:.1f} s on {:2} GiB: {:4} of {} queries need a replay, from {:3.0f} s on. The fullest disk reaches "
        "{:.0f}%, "
        "and {:.1f} bytes are written.\n",
        step_s, disk_gib, replayed, asked_, first_replay_s_, 100 * fullest,
        written / kParticles / static_cast<double>(newest_.value));
  }

  int replayed = 0;
  double fullest = 0;

 private:
  struct Visitor {
    double next_s = 0;
    uint64_t queries_left = 0;
    Step step;
  };

  double now_s() const { return static_cast<double>(newest_.value) * step_s_; }
  double think() { return std::exponential_distribution(0.1)(random_); }

  RetentionInputs inputs() const {
    const auto recent = static_cast<uint64_t>(std::ceil(seconds(timing_.retention) / step_s_));
    const auto clock_ms = static_cast<uint64_t>(1e3 * now_s());
    return {config_, histories_, timing_, clock_ms, disks_.outlook(), newest_ - std::min(newest_.value, recent),
            newest_};
  }

  void commit() {
    pb::Commit commit;
    commit.set_step(newest_.value);
    commit.set_interval_s(step_s_);
    commit.mutable_tally()->set_count(kParticles);
    (*commit.mutable_costs()->mutable_bytes())["written"] = static_cast<uint64_t>(2 * kBackupsChangeBytes * kParticles);
    histories_[kRun].add(commit);
    for (Server& server : servers_) server.store(newest_);
    review_holds(*config_.mutable_retention(), inputs());
    if (now_s() < next_report_s_) return;
    next_report_s_ = now_s() + 2;

    pb::ClusterConfig holds_alone;
    for (const pb::Hold& hold : wanted(config_)) *holds_alone.mutable_retention()->add_holds() = hold;
    Retention retention = store_retention(holds_alone, {kRun, newest_});
    retention.runs[kRun].physics.emplace();
    for (ServerId id = 0; id < servers_.size(); ++id) {
      servers_[id].collect_garbage(retention);
      pb::DiskReport report;
      report.set_server(id);
      report.set_used_bytes(servers_[id].space().used);
      report.set_usable_bytes(servers_[id].space().usable());
      disks_.take(report);
      fullest = std::max(fullest, disks_.used_share(id));
    }
    disks_.review(machines_, servers_.size(), {});
  }

  // A step is published 3 s before it becomes the latest.
  void move_latest() {
    if (now_s() >= published_s_ + 3) latest_ = published_;
    if (now_s() < published_s_ + 12) return;
    published_s_ += 12;
    published_ = newest_;
    keep_askable(published_, "");
    for (Server& server : servers_) server.publish(published_);
  }

  void ask(Visitor& visitor) {
    // One who has thought for longer than the step was promised gets a 410, and begins anew.
    const bool is_gone = !is_held(config_, kRun, visitor.step) && !is_owed(config_.retention(), kRun, visitor.step);
    const bool begins = visitor.queries_left == 0 || is_gone;
    if (begins) {
      visitor.queries_left = 1 + random_() % 40;
      visitor.step = random_() % 5 == 0 ? Step{0} : latest_;
    }
    --visitor.queries_left;
    visitor.next_s += think();
    ++asked_;
    if (!is_held(config_, kRun, visitor.step) && replayed++ == 0) first_replay_s_ = now_s();
    if (visitor.step > Step{0}) keep_askable(visitor.step, begins ? "" : std::to_string(&visitor - visitors_.data()));
  }

  // As query/answers/commands.cpp does.
  void keep_askable(Step step, const std::string& token) {
    const pb::Hold* held = find_pin(config_.retention(), kRun, step, "");
    if (held && held->expires_ms() > inputs().clock_ms + 58'000) return;
    pb::Command::Pin pin;
    pin.set_step(step.value);
    pin.set_seconds(75);
    pin.set_charged_to(token);
    pin.set_may_be_owed(true);
    add_pin(*config_.mutable_retention(), inputs(), config_.runs(0), pin);
  }

  const double step_s_;
  pb::ClusterConfig config_;
  Histories histories_;
  Timing timing_;
  DiskPlanner disks_{timing_.retention};
  std::map<ServerId, std::string> machines_;
  std::vector<Server> servers_;
  std::vector<Visitor> visitors_{200};
  std::mt19937_64 random_{1};
  Step newest_, published_, latest_;
  double published_s_ = 0, next_report_s_ = 0, first_replay_s_ = kDayS;
  int asked_ = 0;
};

TEST(RoomForVisitors, NoQueryNeedsAReplayIfTheStepsFit) {
  for (const double step_s : {3.0, 2.0}) EXPECT_EQ(Day(step_s, 8).replayed, 0);
  for (const double step_s : {1.0, 0.7}) EXPECT_EQ(Day(step_s, 12).replayed, 0);
}

TEST(RoomForVisitors, StepsThatDoNotFitCostFewReplaysAndFillNoDisk) {
  for (const double step_s : {1.4, 1.0, 0.7}) {
    const Day day(step_s, 8);
    EXPECT_LT(day.replayed, 150);
    EXPECT_LT(day.fullest, kFullShare);
  }
}

}  // namespace
}  // namespace driftwell
