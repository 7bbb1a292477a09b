// No small query waits for one server, or for other work on it.
#include <gtest/gtest.h>

#include "query/engine/test_engines.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kParticles = 20000;

pb::QueryTask picking(const std::vector<uint64_t>& ids = {}) {
  pb::QueryTask task;
  task.mutable_pick()->set_max_per_part(UINT64_MAX);
  task.mutable_selection()->mutable_ids()->Assign(ids.begin(), ids.end());
  return task;
}

struct Timed {
  Tally found;
  Duration took{};
};

Timed ask(TestEngines& pool, const pb::QueryTask& task, uint64_t step = 0) {
  const Instant before = pool.now();
  const pb::PartialResult result = pool.scan(0, step, task).value();
  Timed timed{.took = pool.now() - before};
  for (const auto& part : result.picked()) timed.found += tally(unpack(part.particles()));
  return timed;
}

void occupy(TestEngines::Host& host, WorkClass work_class, bool is_awaited = true) {
  host.executor.job_time = 10s;
  host.engine.scheduler().submit({.work_class = work_class, .is_awaited = is_awaited, .run = [] { return 0; }});
  host.executor.job_time = 1ms;
}

// One of each lab's ten servers is its relay.
TEST(Hedging, ASilentHolderOrRelayIsNotWaitedForAndNoPartCountsTwice) {
  TestEngines pool(80, kParticles);
  const Tally whole = ask(pool, picking()).found;
  for (size_t silent = 30; silent < 40; ++silent) {
    pool.cut_off({silent});
    const Timed timed = ask(pool, picking());
    EXPECT_EQ(timed.found, whole);
    EXPECT_LT(timed.took, 450ms) << silent;
    pool.cut_off({});
    pool.run(12s);
  }
}

TEST(Hedging, AHolderThatAnswersAfterAllChangesNothing) {
  TestEngines pool(80, kParticles);
  const Tally whole = ask(pool, picking()).found;
  // Nobody can help with slice 50, so the scan is still under way when server 33 is heard again.
  pool.hosts[50].executor.job_time = pool.hosts[51].executor.job_time = 2s;
  pool.cut_off({33});
  pool.after(400ms, [&] { pool.cut_off({}); });
  EXPECT_EQ(ask(pool, picking()).found, whole);
}

TEST(Hedging, AListOfIdsEndsOnceAllAreFoundEvenBesideASilentServer) {
  TestEngines pool(600, kParticles);
  const pb::QueryTask task = picking({pool.sample.particles(315).id[0], pool.sample.particles(77).id[0]});
  ask(pool, picking());
  pool.cut_off({313});
  const Timed timed = ask(pool, task);
  EXPECT_EQ(timed.found.count, 2U);
  EXPECT_LT(timed.took, 150ms);
}

TEST(Hedging, NobodyHedgesWhenAllAreLate) {
  TestEngines pool(20, kParticles);
  ask(pool, picking());
  for (TestEngines::Host& host : pool.hosts) host.executor.job_time = 1s;
  size_t requests = 0;
  pool.filter = [&](ServerId, ServerId, const pb::Frame& frame, const SharedBytes&) {
    requests += frame.rpc().method() == pb::METHOD_SCAN ? 1 : 0;
    return true;
  };
  ask(pool, picking());
  EXPECT_EQ(requests, 19U);
}

TEST(Hedging, ABackupThatIsAlwaysBusyStillHelpsAStuckOwner) {
  TestEngines pool(3, kParticles);
  ask(pool, picking());
  pool.hosts[1].executor.job_time = 1h;
  pool.hosts[2].executor.job_time = 150ms;
  for (int piece = 0; piece < 1000; ++piece) {
    pool.hosts[2].engine.scheduler().submit(
        {.work_class = WorkClass::small, .user = "ada", .estimated_seconds = 0.1, .run = [] { return 0; }});
  }
  EXPECT_LT(ask(pool, picking()).took, 2s);
}

TEST(Hedging, ASmallScanDoesNotWaitBehindAReplayOrALookup) {
  TestEngines pool(3, kParticles);
  ask(pool, picking());
  for (TestEngines::Host& host : pool.hosts) {
    occupy(host, WorkClass::preparing);
    occupy(host, WorkClass::lookup);
  }
  EXPECT_LT(ask(pool, picking()).took, 20ms);
}

TEST(Hedging, ASmallQueryDoesNotWaitBehindThePublisher) {
  TestEngines pool(3, kParticles);
  pool.step();
  pool.show(0, 3);
  for (TestEngines::Host& host : pool.hosts) occupy(host, WorkClass::indexing, false);
  pb::QueryTask publishing;
  publishing.set_publish(true);
  publishing.set_urgency(pb::QueryTask::WIDE);
  const StepMaps maps = pool.locate(0, 1).value();
  const net::Handle published = pool.hosts[0].engine.scan({maps, publishing, parts_touched(maps, {})}, [](auto) {});
  pool.run(100ms);
  const Timed timed = ask(pool, picking(), 1);
  EXPECT_EQ(timed.found.count, kParticles);
  EXPECT_LT(timed.took, 20ms);
}

TEST(Hedging, AQueryDoesNotWaitForOneOfTheStepsJobsForEachSlice) {
  constexpr Duration kJob = 500ms;
  TestEngines* running = nullptr;
  const auto copy_between_jobs = [&](SliceId slice, const Version& version, const auto& done) {
    const SliceCopy copy = [=] { return running->hosts[slice].store.load(running->sample.physics(), slice, version); };
    running->after(kJob - running->now() % kJob, [=] { done(copy); });
  };
  TestEngines pool(3, kParticles, {.copy_slice = copy_between_jobs});
  running = &pool;
  StepMaps maps;
  for (uint64_t step = 1; step <= 3; ++step) {
    pool.step();
    pool.show(0, 3);
    maps.push_back(pool.locate(0, step).value().front());
  }
  int parts = 0;
  const net::Handle scan = pool.hosts[0].engine.scan(
      {maps, picking(), parts_touched(maps, {})},
      [&](const auto& outcome) { parts = std::get<pb::PartialResult>(outcome).picked_size(); });
  pool.run(kJob + 50ms);
  EXPECT_EQ(parts, 9);
}

TEST(Hedging, SortingIsAwaitedOnceItsStepHasBecomeTheLatest) {
  TestEngines* running = nullptr;
  const auto copy = [&](SliceId, const Version&, const auto& done) {
    running->after({}, [=] { done([] { return SliceState(); }); });
  };
  TestEngines pool(3, kParticles, {.copy_slice = copy});
  running = &pool;
  pool.step();
  pool.show(0, 3);
  pool.hosts[1].executor.job_time = 1h;
  pool.hosts[1].executor.is_computing = true;
  pb::QueryTask publishing;
  publishing.set_publish(true);
  publishing.set_urgency(pb::QueryTask::WIDE);
  const StepMaps maps = pool.locate(0, 1).value();
  const net::Handle published = pool.hosts[0].engine.scan({maps, publishing, parts_touched(maps, {})}, [](auto) {});
  pool.run(2s);
  EXPECT_EQ(pool.hosts[1].executor.precedence[Queue::indexing], Precedence::none);
  pool.run(1s);
  EXPECT_EQ(pool.hosts[1].executor.precedence[Queue::indexing], Precedence::share);
}

// After a restart, an owner no longer knows that it computed its slices, so it is in the place of a backup.
TEST(Hedging, AHolderDoesNotReplayWhatTheOtherHasReadyUnlessThatOneIsStuck) {
  TestEngines pool(3, 180'000);
  pool.step();
  pool.show(0, 3);
  const Tally whole = ask(pool, picking(), 1).found;
  pb::StepMap map = *pool.locate(0, 1).value().front();
  map.mutable_slices(1)->mutable_holders()->SwapElements(0, 1);
  const StepMaps maps{std::make_shared<const pb::StepMap>(map)};
  const auto found_within = [&](Duration time) {
    Tally found;
    const net::Handle scan =
        pool.hosts[0].engine.scan({maps, picking(), parts_touched(maps, {})}, [&](const auto& outcome) {
          for (const auto& part : std::get<pb::PartialResult>(outcome).picked())
            found += tally(unpack(part.particles()));
        });
    pool.run(time);
    return found;
  };
  occupy(pool.hosts[2], WorkClass::preparing);
  EXPECT_EQ(found_within(50ms), whole);
  pool.run(10s);
  pool.hosts[1].executor.job_time = 1h;
  EXPECT_EQ(found_within(300ms), whole);
}

TEST(Hedging, ABackupThatStandsInForASilentOwnerNeedsItsThreadsForReplaysOnlyTheFirstTime) {
  TestEngines pool(3, 180'000);
  for (int step = 0; step < 3; ++step) pool.step();
  *pool.config->mutable_retention()->add_holds() = hold_on_step(pb::Hold::PIN, SampleRun::kRun, {3}, 2);
  pool.show(0, 3);
  const pb::QueryTask task = picking({pool.sample.particles(1).id[7]});
  const Tally from_owner = ask(pool, task, 3).found;
  EXPECT_EQ(from_owner.count, 1U);
  for (const bool is_stuck : {false, true}) {
    if (is_stuck) {
      occupy(pool.hosts[2], WorkClass::preparing);
      occupy(pool.hosts[2], WorkClass::indexing);
    }
    pool.cut_off({1});
    const Timed timed = ask(pool, task, 3);
    EXPECT_EQ(timed.found, from_owner);
    EXPECT_LT(timed.took, is_stuck ? 400ms : 700ms);
    pool.cut_off({});
    pool.run(12s);
  }
}

// On a slowed CPU each piece of work is short, and yet the queue grows.
TEST(Hedging, ABackupWithTimeToSpareTakesAWideQueryFromAnOwnerThatFallsBehind) {
  for (const bool has_time : {true, false}) {
    TestEngines pool(3, 180'000);
    pool.step();
    pool.show(0, 3);
    pb::QueryTask task = picking();
    task.set_urgency(pb::QueryTask::WIDE);
    const Tally whole = ask(pool, task, 1).found;
    pool.hosts[1].executor.job_time = 100ms;
    for (int piece = 0; piece < 60; ++piece) {
      pool.hosts[1].engine.scheduler().submit({.work_class = WorkClass::wide, .run = [] { return 0; }});
    }
    pool.hosts[2].executor.is_computing = true;
    if (!has_time) pool.hosts[2].engine.scheduler().charge(WorkClass::indexing, 1, 0);
    const Timed timed = ask(pool, task, 1);
    EXPECT_EQ(timed.found, whole);
    EXPECT_EQ(timed.took < 2500ms, has_time);
  }
}

TEST(Hedging, ABackupReplaysALargeSliceForAStuckOwnerButNotForABusyOne) {
  TestEngines pool(3, 180'000);
  pool.step();
  pool.show(0, 3);
  const Tally whole = ask(pool, picking(), 1).found;
  pool.hosts[1].executor.job_time = 100ms;
  for (int piece = 0; piece < 30; ++piece) {
    pool.hosts[1].engine.scheduler().submit({.work_class = WorkClass::small, .run = [] { return 0; }});
  }
  EXPECT_GE(ask(pool, picking(), 1).took, 3s);

  pool.hosts[1].executor.job_time = 1h;
  const Timed timed = ask(pool, picking(), 1);
  EXPECT_EQ(timed.found, whole);
  EXPECT_LT(timed.took, 1500ms);
}

}  // namespace
}  // namespace driftwell
