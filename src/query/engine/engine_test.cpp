#include <gmock/gmock.h>

#include "env/cache_files.h"
#include "query/engine/test_engines.h"
#include "query/holder/binner.h"
#include "query/params.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kParticles = 20000;
constexpr size_t kLargeRun = 330'000;  // On three servers.

pb::QueryTask sums_task() {
  pb::QueryTask task;
  pb::Binning& binning = *task.mutable_binning();
  *binning.add_axes() = type_axis();
  binning.set_count(true);
  binning.set_mass_words(2);
  binning.add_moments()->set_first(pb::QUANTITY_LZ);
  return task;
}

pb::QueryTask pick_task() {
  pb::QueryTask task;
  task.mutable_pick()->set_max_per_part(UINT64_MAX);
  return task;
}

// Empty if the scan fails.
Bytes sums(TestEngines& pool, size_t server, uint64_t step = 0) {
  const auto result = pool.scan(server, step, sums_task());
  if (!result) return {};
  Sums total;
  for (const Bytes& encoded : result->sums()) total.add(encoded);
  return total.encode();
}

Particles picked(TestEngines& pool, size_t server, const pb::QueryTask& task = pick_task()) {
  Particles all;
  const pb::PartialResult result = pool.scan(server, 0, task).value();
  for (const auto& part : result.picked()) all.append(unpack(part.particles()));
  return all;
}

Bytes sums_on_two_servers() {
  TestEngines pool(2, kParticles);
  Bytes expected = sums(pool, 1);
  EXPECT_FALSE(expected.empty());
  return expected;
}

size_t most_peers(const TestEngines& pool) {
  size_t most = 0;
  for (const auto& [server, peers] : pool.contacts) most = std::max(most, peers.size());
  return most;
}

TEST(QueryEngine, AWideQueryGoesThroughTheTreeAndGivesTheSameBits) {
  TestEngines pool(300, kParticles);
  EXPECT_EQ(sums(pool, 299), sums_on_two_servers());
  EXPECT_LT(most_peers(pool), 100U);
}

TEST(QueryEngine, NarrowQueriesAllOverALargePoolOpenNoLinks) {
  constexpr size_t kServers = 300;
  TestEngines pool(kServers, kParticles);
  const size_t peers_before = most_peers(pool);
  for (size_t i = 0; i < 2 * kServers; ++i) {
    // One server asks about everywhere, and all servers about one place.
    const Particle particle = pool.sample.particles(i % 2 == 0 ? i / 2 : 0).get(0);
    pb::QueryTask task = pick_task();
    for (int axis = 0; axis < 3; ++axis) {
      task.mutable_selection()->add_sphere(pool.sample.physics().grid.position(axis, particle.position[axis]));
    }
    task.mutable_selection()->add_sphere(1e-6);
    EXPECT_EQ(picked(pool, i % 2 == 0 ? 299 : i / 2, task).id, std::vector{particle.id});
  }
  EXPECT_EQ(most_peers(pool), peers_before);
  // The count includes the overlay's standing links, which exist before any query. The topology promises no more than
  // about three times the square root of the pool's size, which is 52 here, and 64 is that with some slack.
  EXPECT_LE(most_peers(pool), 64U);
}

TEST(QueryEngine, AServerThatHearsNobodyDoesNotCallEverybody) {
  TestEngines pool(200, kParticles);
  ASSERT_TRUE(pool.locate(199, 0));
  pool.cut_off({199});
  EXPECT_EQ(sums(pool, 199), "");
  EXPECT_LE(most_peers(pool), 80U);
}

TEST(QueryEngine, RoutesAroundASilentLeaderAndRelays) {
  TestEngines pool(100, kParticles);
  ASSERT_TRUE(pool.locate(99, 0));
  pool.cut_off({0, 2, 24, 29, 50});
  EXPECT_EQ(sums(pool, 99), sums_on_two_servers());
  EXPECT_EQ(sums(pool, 77), sums_on_two_servers());
}

TEST(QueryEngine, ASilentHolderCostsUnderASecond) {
  TestEngines pool(20, kParticles);
  picked(pool, 1);
  pool.cut_off({7});
  const Instant before = pool.now();
  EXPECT_EQ(picked(pool, 1).size(), kParticles);
  EXPECT_LT(pool.now() - before, 1s);
}

TEST(QueryEngine, TheOtherHolderHelpsASlowOne) {
  TestEngines pool(20, kParticles);
  pool.hosts[7].executor.job_time = 10s;
  const Instant before = pool.now();
  EXPECT_EQ(picked(pool, 1).size(), kParticles);
  EXPECT_EQ(sums(pool, 1), sums_on_two_servers());
  EXPECT_LT(pool.now() - before, 1s);
}

TEST(QueryEngine, AHolderThatNoLongerHasASlicePassesItOnAtOnce) {
  TestEngines pool(3, kParticles, {.memory_bytes = 0});
  const StepMapPtr map = pool.locate(0, 0).value().front();
  const pb::StepMap::Slice& slice = map->slices(0);
  TestEngines::Host& host = pool.hosts[slice.holders(0) == TestEngines::id(0) ? 0 : 1];
  ASSERT_TRUE(host.store.drop(slice.id(), from_wire(map->version())));
  host.executor.job_time = 10s;
  host.engine.scheduler().submit({.work_class = WorkClass::indexing, .run = [] { return 0; }});
  host.executor.job_time = 1ms;

  const Instant before = pool.now();
  bool is_answered = false;
  const net::Handle scan = pool.hosts[2].engine.scan(
      {{map}, pick_task(), {parts_touched({map}, {}).front()}},
      [&](const auto& outcome) { is_answered = std::holds_alternative<pb::PartialResult>(outcome); });
  while (!is_answered && pool.now() - before < 1s) pool.run(1ms);
  EXPECT_LT(pool.now() - before, query_params::kSmallPatience);
}

// Of a step that the owners have open, and of which the backups have only a log.
Duration time_to_scan(const pb::QueryTask& task, Duration owners_job_time) {
  TestEngines pool(3, 60'000);
  pool.step();
  pool.show(0, 3);
  EXPECT_TRUE(pool.scan(0, 1, task));
  pool.hosts[1].executor.job_time = owners_job_time;
  const Instant before = pool.now();
  EXPECT_TRUE(pool.scan(0, 1, task));
  return pool.now() - before;
}

TEST(QueryEngine, ABackupRebuildsASliceForAWideQueryOnlyIfItsOwnerIsVeryLate) {
  EXPECT_GE(time_to_scan(sums_task(), 1500ms), 1500ms);
  EXPECT_LT(time_to_scan(sums_task(), 10s), 2200ms);
}

TEST(QueryEngine, ABackupRebuildsASliceForASmallQueryAsSoonAsItIsAsked) {
  EXPECT_GE(time_to_scan(pick_task(), 150ms), 150ms);
  EXPECT_LT(time_to_scan(pick_task(), 10s), 300ms);
}

TEST(QueryEngine, ABackupThatStandsInDoesNotQueueBehindIndexing) {
  TestEngines pool(3, 60'000);
  pool.step();
  pool.show(0, 3);
  ASSERT_TRUE(pool.scan(0, 1, pick_task()));
  pool.cut_off({1});
  TestEngines::Host& backup = pool.hosts[2];
  backup.executor.job_time = 10s;
  backup.engine.scheduler().submit({.work_class = WorkClass::indexing, .run = [] { return 0; }});
  backup.executor.job_time = 1ms;
  const Instant before = pool.now();
  EXPECT_TRUE(pool.scan(0, 1, pick_task()));
  EXPECT_LT(pool.now() - before, 1s);
}

TEST(QueryEngine, BackupsAnswerForADeadOwnerInEveryStepWithoutWriting) {
  TestEngines pool(3, 60'000);
  std::vector<Bytes> expected;
  for (uint64_t step = 1; step <= 6; ++step) {
    pool.step();
    pool.show(0, 3);
    expected.push_back(sums(pool, 0, step));
  }
  pool.cut_off({1});
  const uint64_t written = pool.hosts[2].disk.bytes_written();
  // Some of these start from a step that was rebuilt before them.
  for (const uint64_t step : {3, 6, 1, 4, 2, 5}) EXPECT_EQ(sums(pool, 0, step), expected[step - 1]);
  EXPECT_EQ(pool.hosts[2].disk.bytes_written(), written);
  EXPECT_EQ(pool.hosts[2].store.losses(), 0U);
}

TEST(QueryEngine, LostAndRepeatedPacketsChangeNoAnswer) {
  TestEngines pool(50, kParticles);
  std::mt19937_64 random(1);
  pool.filter = [&](auto&&...) { return random() % 20 != 0; };
  pool.repeats = [&] { return random() % 20 == 0; };
  const Bytes expected = sums_on_two_servers();
  for (const size_t server : {0, 3, 49}) EXPECT_EQ(sums(pool, server), expected);
  const Particles all = picked(pool, 7);
  EXPECT_EQ(std::set(all.id.begin(), all.id.end()).size(), kParticles);
  EXPECT_EQ(all.size(), kParticles);
}

TEST(QueryEngine, RefusesRatherThanLeaveOutASlice) {
  TestEngines pool(7, kParticles);
  ASSERT_TRUE(pool.locate(0, 0));
  pool.cut_off({3, 4});
  EXPECT_EQ(sums(pool, 0), "");

  pb::QueryTask task = pick_task();
  task.mutable_selection()->add_ids(pool.sample.particles(1).id[5]);
  EXPECT_EQ(picked(pool, 0, task).size(), 1U) << "an ID that has been found cannot be in the missing slice";
  task.mutable_selection()->add_ids(pool.sample.particles(3).id[5]);
  EXPECT_FALSE(pool.scan(0, 0, task));
}

TEST(QueryEngine, IgnoresAVersionThatIsNotWhole) {
  TestEngines pool(3, kParticles);
  SliceRecord stray = SampleRun(2, kParticles, 1).bases().front();
  stray.info.version.epoch = Epoch{9};
  for (TestEngines::Host& host : pool.hosts) host.store.write({stray});
  EXPECT_EQ(sums(pool, 2), sums_on_two_servers());
}

TEST(QueryEngine, CannotSeeAStepThatIsStoredButNotShown) {
  TestEngines pool(3, kParticles);
  pool.step();
  EXPECT_EQ(pool.latest(1), 0);
  EXPECT_FALSE(pool.locate(1, 1));
}

TEST(QueryEngine, NeverServesADamagedBlock) {
  TestEngines pool(3, 60'000, {.memory_bytes = 0});
  const Tally whole = tally(picked(pool, 0));  // This replaces the plain bases by indexed ones.
  for (uint64_t seed = 0; seed < 5; ++seed) {
    pool.hosts[1].disk.corrupt(seed);
    EXPECT_EQ(tally(picked(pool, 0)), whole);
  }
  EXPECT_GT(pool.hosts[1].store.losses(), 0U);
}

TEST(QueryEngine, EitherHolderFollowsIdsThroughItsLogAndNeverThroughDamage) {
  TestEngines pool(3, kLargeRun);
  pb::QueryTask task = pick_task();
  for (size_t i = 0; i < 30; ++i) task.mutable_selection()->add_ids(pool.sample.particles(1).id[3600 * i]);
  std::map<uint64_t, Tally> expected;
  for (uint64_t step = 1; step <= 5; ++step) {
    pool.step();
    for (SliceId slice = 0; slice < 3; ++slice) {
      const Particles& all = pool.sample.particles(slice);
      for (const uint64_t id : task.selection().ids()) {
        const size_t place = std::find(all.id.data(), all.id.data() + all.size(), id) - all.id.data();
        if (place < all.size()) expected[step] += tally(all, place, place + 1);
      }
    }
  }
  pool.show(0, 3);
  const auto check_every_step = [&] {
    for (const auto& [step, right] : expected) {
      const pb::PartialResult result = pool.scan(0, step, task).value();
      Tally found;
      for (const auto& part : result.picked()) found += tally(unpack(part.particles()));
      EXPECT_EQ(found, right) << step;
    }
  };
  check_every_step();
  pool.cut_off({1});
  check_every_step();
  pool.cut_off({});
  pool.run(10s);
  // A slice that had been rebuilt would be in memory, and its holder would not notice these.
  for (uint64_t seed = 0; seed < 20; ++seed) {
    pool.hosts[1].disk.corrupt(seed);
    check_every_step();
  }
  EXPECT_GT(pool.hosts[1].store.losses(), 0U);
}

TEST(QueryEngine, AReaderInPassingGetsTheSameAnswersInAnyOrderOfStepsAndSortsNothing) {
  TestEngines pool(3, 60'000), sorting(3, 60'000);
  for (TestEngines* each : {&pool, &sorting}) {
    for (int step = 0; step < 5; ++step) each->step();
    each->show(0, 3);
  }
  pb::QueryTask summing = sums_task(), picking = pick_task();
  for (const double value : {-13.0, -3.0, 0.0, 40.0}) summing.mutable_selection()->add_sphere(value);
  for (size_t i = 0; i < 300; ++i) picking.mutable_selection()->add_ids(pool.sample.particles(i % 3).id[i]);
  const auto answers = [&](TestEngines& of, uint64_t step, bool is_passing) {
    summing.set_is_passing(is_passing);
    picking.set_is_passing(is_passing);
    const pb::PartialResult summed = of.scan(0, step, summing).value(), found = of.scan(0, step, picking).value();
    Sums total;
    for (const Bytes& encoded : summed.sums()) total.add(encoded);
    Tally particles;
    for (const auto& part : found.picked()) particles += tally(unpack(part.particles()));
    EXPECT_EQ(particles.count, 300U);
    return std::pair(total.encode(), particles);
  };
  for (const uint64_t step : {0, 1, 3, 4, 2, 5}) EXPECT_EQ(answers(pool, step, true), answers(sorting, step, false));
  EXPECT_EQ(answers(pool, 0, true), answers(sorting, 0, false));
  const SliceKey first{pool.hosts[1].store.versions(SampleRun::kRun).front(), 1};
  EXPECT_EQ(ServedSlice::open(pool.hosts[1].store, first), nullptr);
  EXPECT_NE(ServedSlice::open(sorting.hosts[1].store, first), nullptr);
}

// Server 0 stands in for server 1, and so has two slices to sum.
TEST(QueryEngine, SlicesThatAreSummedTogetherCountOnceEvenIfOneIsHelpedMeanwhile) {
  TestEngines pool(2, kParticles);
  pb::StepMap map = *pool.locate(0, 0).value().front();
  map.mutable_slices(0)->mutable_holders()->RemoveLast();
  map.mutable_slices(1)->mutable_holders()->SwapElements(0, 1);
  const StepMaps maps{std::make_shared<const pb::StepMap>(map)};
  for (const Duration job_time : {1ms, 1ms, 10'000ms}) {
    pool.hosts[0].executor.job_time = job_time;
    Sums total;
    const net::Handle scan =
        pool.hosts[0].engine.scan({maps, sums_task(), parts_touched(maps, {})}, [&](const auto& outcome) {
          for (const Bytes& encoded : std::get<pb::PartialResult>(outcome).sums()) total.add(encoded);
        });
    pool.run(24s);
    EXPECT_EQ(total.encode(), sums_on_two_servers());
  }
}

TEST(QueryEngine, StopsWorkThatIsCancelled) {
  TestEngines pool(3, 60'000);
  const StepMaps maps = pool.locate(0, 0).value();
  for (TestEngines::Host& host : pool.hosts) host.executor.job_time = 100ms;
  const uint64_t written = pool.hosts[1].disk.bytes_written();
  {
    const net::Handle scan =
        pool.hosts[0].engine.scan({maps, sums_task(), parts_touched(maps, {})}, [](auto) { FAIL(); });
    pool.run(50ms);
  }
  pool.run(10s);
  EXPECT_EQ(pool.hosts[1].disk.bytes_written(), written) << "it went on to index its slice";
}

TEST(QueryEngine, AMapDoesNotWaitForALateServerButComesToIncludeIt) {
  TestEngines pool(7, kParticles);
  pool.cut_off({3});
  const Instant before = pool.now();
  EXPECT_EQ(pool.locate(5, 0).value().front()->slices(3).holders_size(), 1);
  EXPECT_LT(pool.now() - before, 300ms);
  pool.cut_off({});
  pool.run(2s);
  const StepMapPtr map = pool.locate(5, 0).value().front();
  EXPECT_EQ(map->slices(3).holders_size(), 2);
  EXPECT_FALSE(map->provisional());
}

TEST(Latest, WaitsOnlyForAMajority) {
  for (const size_t servers : {5, 100}) {
    TestEngines pool(servers, kParticles);
    pool.cut_off({2, servers - 1});
    const Instant before = pool.now();
    EXPECT_EQ(pool.latest(1), 0);
    EXPECT_LT(pool.now() - before, 100ms);
  }
}

TEST(Latest, DoesNotGoBackOnAServerThatLags) {
  TestEngines pool(5, kParticles);
  pool.step();
  pool.show(0, 1);
  EXPECT_EQ(pool.latest(0), 1);
  pool.cut_off({0});
  EXPECT_EQ(pool.latest(3), 1);
  EXPECT_EQ(pool.latest(0), std::nullopt);
}

TEST(Latest, ALargeRunMovesOnInTimeToAStepThatIsStoredForReading) {
  TestEngines pool(3, kLargeRun, {.memory_bytes = 0});
  // Only by its owner. Server 1 is also the backup of slice 0.
  const auto is_stored_for_reading = [&](uint64_t step) {
    const Version version{SampleRun::kRun, {step}, Epoch{1}};
    return ServedSlice::open(pool.hosts[1].store, {version, 1}) != nullptr && !pool.hosts[1].store.has_base(0, version);
  };
  std::set<uint64_t> steps{pool.latest(1).value()};
  for (uint64_t newest = 1; newest <= 30; ++newest) {
    pool.step();
    pool.show(0, 3);
    pool.run(1s);
    const uint64_t latest = pool.latest(newest % 3).value();
    EXPECT_GE(latest, *steps.rbegin());
    EXPECT_LE(newest - latest, 15U);
    EXPECT_TRUE(latest == 0 || is_stored_for_reading(latest));
    steps.insert(latest);
  }
  EXPECT_EQ(steps.size(), 3U);

  TestEngines unasked(3, kLargeRun);
  for (uint64_t step = 0; step < *steps.rbegin(); ++step) {
    unasked.step();
    unasked.show(0, 3);
    const uint64_t written = unasked.hosts[1].disk.bytes_written();
    unasked.run(1s);
    EXPECT_EQ(unasked.hosts[1].disk.bytes_written(), written);
  }
  EXPECT_EQ(sums(pool, 2, *steps.rbegin()), sums(unasked, 0, *steps.rbegin()));
}

// Visitors stay on every step that has been the latest. A sorted slice takes about 0.8 MB here.
class VisitedPool : public TestEngines {
 public:
  explicit VisitedPool(uint64_t memory_bytes)
      : TestEngines(3, 60'000, {.memory_bytes = memory_bytes, .small_run_particles_per_server = 0}) {
    for (uint64_t newest = 1; newest <= 24; ++newest) {
      step();
      show(0, 3);
      run(4s);
      const uint64_t visited = latest(0).value();
      if (answers.contains(visited)) continue;
      *config->mutable_retention()->add_holds() = hold_on_step(pb::Hold::LEASE, SampleRun::kRun, {visited}, 2);
      answers[visited] = sums(*this, 0, visited);
    }
    for (const auto& [visited, answer] : answers) EXPECT_EQ(sums(*this, 2, visited), answer);
  }

  // One letter for each visited step of server 1's own slice: written, or not.
  std::string written() const {
    std::string letters;
    for (const auto& entry : answers) {
      letters += hosts[1].store.may_have_sorted(1, {SampleRun::kRun, {entry.first}, Epoch{1}}) ? 'w' : '-';
    }
    return letters;
  }

  std::map<uint64_t, Bytes> answers;
};

TEST(SortedSteps, AreWrittenOnlyWhenTheyMustLeaveTheMemory) {
  EXPECT_THAT(VisitedPool(100 << 20).written(), testing::MatchesRegex("-{5,8}"));
  EXPECT_THAT(VisitedPool(3 << 20).written(), testing::MatchesRegex("w{3,6}-{2,3}"));
}

TEST(SortedSteps, ACacheFileThatIsGoneTornOrSpoiltChangesNoAnswerAndIsNoLoss) {
  VisitedPool pool(0);
  MemoryDisk& disk = pool.hosts[1].disk;
  size_t harmed = 0;
  for (const std::string& name : disk.list()) {
    if (!is_cache_file(name)) continue;
    Bytes bytes = disk.read(name, 0, disk.size(name).value());
    bytes[bytes.size() / 2] ^= 1;
    const ByteView left = ByteView(bytes).substr(0, harmed % 3 == 1 ? bytes.size() / 3 : bytes.size());
    disk.remove(name);
    if (harmed++ % 3 > 0) disk.create(name)->append({&left, 1});
  }
  ASSERT_GE(harmed, 6U);
  pool.cut_off({2});  // The backup.
  for (const auto& [step, answer] : pool.answers) EXPECT_EQ(sums(pool, 0, step), answer) << step;
  EXPECT_EQ(pool.hosts[1].store.losses(), 0U);
}

TEST(Latest, CountsTheTimeInWhichTheRunStoodStill) {
  TestEngines pool(3, kParticles, {.small_run_particles_per_server = 0});
  ASSERT_EQ(pool.latest(1), 0);
  pool.run(20s);
  pool.show(0, 3);
  pool.step();
  pool.show(0, 3);
  pool.cut_off({0});  // The leader cannot publish a step, as during the turn of a replay.
  pool.run(20s);
  pool.step();
  pool.show(0, 3);
  EXPECT_EQ(pool.latest(1), 2);
}

TEST(Latest, KeepsItsPromiseWithAsFewStepsAsItCan) {
  TestEngines pool(3, kParticles, {.small_run_particles_per_server = 0});
  std::set<uint64_t> steps;
  for (uint64_t newest = 1; newest <= 120; ++newest) {
    pool.step();
    pool.show(0, 3);
    pool.run(1s);
    const uint64_t latest = pool.latest(newest % 3).value();
    EXPECT_LE(newest - latest, 15U);
    steps.insert(latest);
  }
  EXPECT_LE(steps.size(), 11U) << "each step takes room, so it must not move more often than the promise needs";
}

TEST(QueryEngine, HoldersKeepNoMoreLongListsThanTheyHaveMemoryFor) {
  constexpr uint64_t kLimit = 4'000'000;
  constexpr size_t kServers = 3;
  TestEngines pool(kServers, kParticles);
  const StepMaps maps = pool.locate(0, 0).value();
  pb::QueryTask task = sums_task();
  for (uint64_t id = 0; id < 20'000; ++id) task.mutable_selection()->add_ids(id);
  MemoryAccount& account = MemoryAccount::of_process();
  account.measured(0, kLimit);
  for (size_t server = 0; server < kServers; ++server) pool.hosts[server].executor.job_time = 200ms;
  for (int query = 0; query < 40; ++query)
    pool.hosts[0].engine.scan({maps, task, parts_touched(maps, task.selection())}, [](const auto&) {}).detach();
  pool.run(150ms);
  EXPECT_GT(account.claimed(MemoryUse::work), 0U);
  EXPECT_LE(account.claimed(MemoryUse::work), kServers * kLimit);
  for (size_t server = 0; server < kServers; ++server) pool.hosts[server].executor.job_time = 1ms;
  pool.run(30s);
  EXPECT_TRUE(pool.scan(0, 0, task));
  account.measured(0, 0);
}

}  // namespace
}  // namespace driftwell
