#include "store/store.h"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <thread>

#include "env/cache_files.h"
#include "env/memory_disk.h"
#include "store/base_record.h"
#include "store/catalog.h"
#include "store/frame.h"
#include "store/indexed_slice.h"
#include "store/journal.h"
#include "store/sample_run.h"
#include "store/seal.h"
#include "store/sorted_files.h"

namespace driftwell {
namespace {

constexpr RunId kRun = SampleRun::kRun;
constexpr Store::Options kSmall{.compaction_steps = 6, .log_bytes = 20'000};

void collect_all_garbage(Store& store, const SampleRun& run, uint64_t steps_retained, std::set<Step> kept = {}) {
  const Step floor = run.version().step - std::min(steps_retained, run.version().step.value);
  Retention retention{.committed = run.version()};
  retention.runs[kRun] = {run.physics(), {{floor}}};
  for (const Step step : kept) retention.runs[kRun].held.push_back({step, step});
  store.retain(retention);
  while (store.collect_garbage()) continue;
}

// Loads all that is listed, and returns how many of the loads failed.
size_t load_all(Store& store, const Physics& physics) {
  size_t failed = 0;
  for (const Version& version : store.versions(kRun)) {
    for (const SliceInfo& info : store.slices(version)) {
      try {
        EXPECT_EQ(tally(store.load(physics, info.slice, version).particles), info.tally);
      } catch (const DataError&) {
        EXPECT_FALSE(store.holds(info.slice, version));
        ++failed;
      }
    }
  }
  return failed;
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { store.write(run.bases()); }

  void advance(int steps, Epoch epoch = {1}) {
    for (int i = 0; i < steps; ++i) store.write(run.step(epoch));
  }
  Particles load(const Version& version, std::optional<SliceState> start = std::nullopt) {
    return store.load(run.physics(), 1, version, std::move(start)).particles;
  }

  SampleRun run{3, 90, 1};
  MemoryDisk disk;
  Store store{disk, kSmall};
};

// The store owns slice 0 and backs up slice 1. Every fifth of the first 30 steps is visited.
class VisitedStepsTest : public testing::Test {
 protected:
  VisitedStepsTest() {
    write(run.bases());
    for (uint64_t step = 1; step <= 40; ++step) write(run.step());
    retention = {.committed = run.version()};
    retention.runs[kRun] = {.physics = run.physics(), .held = {{run.version().step}}};
    for (uint64_t step = 5; step <= 30; step += 5) retention.runs[kRun].visited.insert({step});
    collect();
  }
  void write(std::vector<SliceRecord> records) {
    records[1].from_peer = true;
    store.write(records);
  }
  void collect() {
    store.retain(retention);
    while (store.collect_garbage()) continue;
  }
  static Version version(uint64_t step) { return {kRun, {step}, Epoch{1}}; }

  SampleRun run{2, 20'000, 1};
  MemoryDisk disk;
  Store store{disk, {.log_bytes = 1}};
  Retention retention;
};

TEST_F(VisitedStepsTest, NeitherHolderWritesForThem) {
  for (uint64_t step = 1; step <= 30; ++step) {
    for (const SliceId slice : {0, 1})
      EXPECT_TRUE(store.holds(slice, version(step)) && !store.has_base(slice, version(step)));
  }
}

TEST_F(VisitedStepsTest, TheBasesThatAnOwnerIsGivenFreeItsLogBesideABackups) {
  for (const Step step : retention.runs[kRun].visited) {
    const SliceState slice = store.load(run.physics(), 0, version(step.value));
    store.write({{slice.info, std::nullopt, share(base_payload(slice))}});
  }
  collect();
  for (uint64_t step = 1; step <= 30; ++step) {
    EXPECT_EQ(store.has_base(0, version(step)), step % 5 == 0);
    EXPECT_EQ(store.holds(0, version(step)), step % 5 == 0);
    EXPECT_FALSE(store.has_base(1, version(step)));
  }
  // The owner's changes are gone from the disk too, so a restart does not find them.
  Store restarted(disk, {});
  EXPECT_FALSE(restarted.holds(0, version(12)));
  EXPECT_TRUE(restarted.holds(1, version(12)));
  EXPECT_EQ(load_all(restarted, run.physics()), 0U);
}

TEST_F(VisitedStepsTest, ABackupCompactsAStepThatIsAlsoKept) {
  retention.runs[kRun].held.push_back({Step{10}, Step{10}});
  collect();
  EXPECT_TRUE(store.has_base(1, version(10)));
  EXPECT_FALSE(store.has_base(1, version(15)));
}

TEST_F(VisitedStepsTest, ABackupThatIsShortOfRoomCompactsOnlyALongLog) {
  retention.runs[kRun].visited = {Step{25}, Step{30}};
  collect();
  EXPECT_FALSE(store.has_base(1, version(25)));
  disk.set_capacity(2 * disk.space().used);  // A quarter of so small a disk is its reserve.
  collect();
  EXPECT_TRUE(store.has_base(1, version(25)));
  EXPECT_FALSE(store.has_base(1, version(30)));
}

TEST_F(VisitedStepsTest, ASortedSliceReplacesOnlyALongLogAndIsOtherwiseCachedWhileItsStepLasts) {
  retention.runs[kRun].visited = {Step{3}, Step{4}, Step{10}};
  collect();
  for (const uint64_t step : {4, 10}) {
    const SliceState slice = store.load(*retention.runs[kRun].physics, 0, version(step));
    store.write_sorted(slice.info, share(base_payload(pack_indexed(slice.particles), slice.last_kicks)));
    EXPECT_TRUE(is_indexed(store.read_sorted(0, version(step), 0, 100).value()));
  }
  EXPECT_FALSE(store.has_base(0, version(4)));
  EXPECT_TRUE(store.has_base(0, version(10)));
  EXPECT_TRUE(Store(disk, {}).may_have_sorted(0, version(4))) << "after a restart";

  retention.runs[kRun].visited = {Step{3}, Step{5}};
  collect();
  EXPECT_FALSE(store.may_have_sorted(0, version(4)));
  EXPECT_TRUE(std::ranges::none_of(disk.list(), is_cache_file));
}

// Its checksums are right, as they would be if it had been spoilt in a peer's memory.
TEST(Store, TheScrubFindsAChangeThatMissesItsDigestAndReplaysEachLogOnce) {
  SampleRun run(3, 3000, 5);
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  for (int step = 1; step <= 9; ++step) {
    std::vector<SliceRecord> changes = run.step();
    Bytes payload = *changes[1].payload;
    if (step == 4) payload[payload.size() - 100] ^= 1;
    changes[1].payload = share(payload);
    store.write(changes);
  }
  const uint64_t for_checksums = store.scrub(SIZE_MAX);  // The store does not know the run's physics yet.
  ASSERT_EQ(store.losses(), 0U);
  collect_all_garbage(store, run, 100);
  EXPECT_LT(store.scrub(SIZE_MAX), 2 * for_checksums);
  EXPECT_EQ(store.losses(), 1U);
  for (uint64_t step = 1; step <= 9; ++step) EXPECT_EQ(store.slices({kRun, {step}, Epoch{1}}).size(), step < 4 ? 3 : 2);
  EXPECT_LT(store.scrub(SIZE_MAX), for_checksums);
}

TEST(Store, KeptStepsThatComeOftenEnoughKeepTheLogsShortWithNoOtherBase) {
  SampleRun run(1, 90, 1);
  MemoryDisk disk;
  Store store(disk, {});
  store.write(run.bases());
  Retention retention;
  retention.runs[kRun] = {run.physics(), {{}, {.stride = 100}}};
  for (int step = 1; step <= 350; ++step) {
    store.write(run.step());
    retention.committed = run.version();
    store.retain(retention);
    while (store.collect_garbage()) continue;
    EXPECT_LE(store.records_of(0, run.version()).size(), 116U);
  }
  for (const Version& version : store.versions(kRun))
    EXPECT_EQ(store.has_base(0, version), version.step.value % 100 == 0);
  EXPECT_TRUE(store.kept_steps_renew_bases(kRun));
  retention.runs[kRun].held.back().stride = 200;
  store.retain(retention);
  EXPECT_FALSE(store.kept_steps_renew_bases(kRun));
}

TEST(Store, AVeryTightDiskCompactsTheShortLogOfARunThatWaits) {
  SampleRun run(1, 20'000, 1);
  MemoryDisk disk;
  Store store(disk, {.log_bytes = 1});
  store.write(run.bases());
  const uint64_t base_bytes = disk.space().used;
  for (int step = 0; step < 20; ++step) store.write(run.step());
  disk.set_capacity(disk.space().used * 7 / 4);  // A quarter of so small a disk is its reserve.
  collect_all_garbage(store, run, 0);
  EXPECT_LT(disk.space().used, base_bytes * 3 / 2);
}

// The first step stays, so the newest step is nothing but changes, which are in files that the slices share.
TEST(Store, AVeryTightDiskEndsTheLogsOfAllSlicesTogether) {
  SampleRun run(8, 20'000, 1);
  MemoryDisk disk;
  Store store(disk, {.log_bytes = 1});
  store.write(run.bases());
  for (int step = 0; step < 8; ++step) store.write(run.step());
  disk.set_capacity(disk.space().used * 7 / 4);
  collect_all_garbage(store, run, 0, {Step{0}});
  EXPECT_EQ(store.versions(kRun).size(), 2);
}

TEST(Store, TheLogOfASlowRunKeepsNoneOfAFastRunsOnTheDisk) {
  SampleRun fast(1, 20'000, 1);
  SampleRun slow(1, 100, 2);
  MemoryDisk disk;
  Store store(disk, {.log_bytes = 200'000});
  const auto write_slow = [&](std::vector<SliceRecord> records) {
    records[0].info.version.run = kRun + 1;
    if (records[0].parent) records[0].parent->run = kRun + 1;
    store.write(records);
  };
  store.write(fast.bases());
  write_slow(slow.bases());
  const uint64_t base_bytes = disk.space().used;
  for (int step = 0; step < 20; ++step) {
    store.write(fast.step());
    write_slow(slow.step());
  }
  Retention retention;
  retention.runs[kRun] = {fast.physics(), {{fast.version().step, fast.version().step}}};
  retention.runs[kRun + 1] = {slow.physics(), {StepRange{}}};
  store.retain(retention);
  while (store.collect_garbage()) continue;
  EXPECT_LT(disk.space().used, base_bytes * 3 / 2);
  EXPECT_EQ(store.versions(kRun + 1).size(), 21);
}

TEST(Store, AFullDiskKeepsNoLogThatABaseWouldShrink) {
  SampleRun run(1, 20'000, 1);
  MemoryDisk disk;
  Store store(disk, {.log_bytes = 1});
  store.write(run.bases());
  for (int step = 0; step < 3; ++step) store.write(run.step());
  disk.create("other")->append(std::array{ByteView(Bytes(8 * disk.space().used, 'x'))});
  disk.set_capacity(disk.space().used * 3 / 2);
  collect_all_garbage(store, run, 0);
  EXPECT_EQ(store.versions(kRun).size(), 1);
}

TEST_F(StoreTest, ARecordThatHasChangedSinceItWasSealedIsNotWritten) {
  SliceRecord record = run.step()[1];
  seal_with({record.payload, checksum(*record.payload)}, record);
  SliceRecord in_payload = record, in_tally = record;
  Bytes flipped = *record.payload;
  flipped[flipped.size() / 2] ^= 1;
  in_payload.payload = share(std::move(flipped));
  in_tally.info.tally.state.low ^= 1;
  for (const SliceRecord& changed : {in_payload, in_tally}) {
    EXPECT_THROW(store.write({changed}), DataError);
    EXPECT_FALSE(store.holds(1, run.version()));
  }
  store.write({record});
  EXPECT_TRUE(load(run.version()) == run.particles(1));
}

TEST_F(StoreTest, RebuildsSlicesAfterARestart) {
  advance(5);
  MemoryDisk after_cut = disk.durable();
  Store reopened(after_cut, {.read_only = true});
  EXPECT_EQ(reopened.versions(kRun).size(), 6);
  EXPECT_EQ(reopened.slices(run.version()), store.slices(run.version()));
  EXPECT_EQ(reopened.load(run.physics(), 1, run.version()).particles, run.particles(1));
}

TEST_F(StoreTest, APeersBaseNeverReplacesAHeldSlice) {
  advance(1);
  const uint64_t written = disk.bytes_written();
  for (const Version& version : store.versions(kRun)) {
    const SliceState held = store.load(run.physics(), 1, version);
    store.write({{.info = held.info, .payload = share(pack_indexed(held.particles)), .from_peer = true}});
    store.write({{.info = held.info, .payload = share(base_payload(held)), .from_peer = true}});
  }
  EXPECT_EQ(disk.bytes_written(), written);
}

TEST_F(StoreTest, APeersBaseMustBePackedAndFitItsDescription) {
  const SliceState slice = store.load(run.physics(), 1, run.version());
  MemoryDisk other_disk;
  Store other(other_disk, kSmall);
  const auto offer = [&](const SliceInfo& info, Bytes payload) {
    other.write({{.info = info, .payload = share(std::move(payload)), .from_peer = true}});
  };
  Particles heavier = slice.particles;
  heavier.mass[0] *= 2;
  SliceInfo elsewhere = slice.info;
  elsewhere.box.high[0] -= 1;
  EXPECT_THROW(offer(slice.info, pack(heavier)), DataError);
  EXPECT_THROW(offer(elsewhere, pack(slice.particles)), DataError);
  EXPECT_THROW(offer(slice.info, pack_indexed(slice.particles)), DataError);
  EXPECT_FALSE(other.holds(1, run.version()));

  SliceInfo copy = slice.info;
  copy.copied_in = {7};
  offer(copy, pack(slice.particles));
  MemoryDisk after_cut = other_disk.durable();
  EXPECT_EQ(Store(after_cut, {.read_only = true}).slices(run.version()), std::vector{copy});
}

TEST_F(StoreTest, APeersCopyReplacesASliceThatIsFoundDamaged) {
  std::vector<SliceRecord> copies = run.bases();
  for (SliceRecord& copy : copies) copy.from_peer = true;
  for (uint64_t seed = 0; load_all(store, run.physics()) == 0; ++seed) disk.corrupt(seed);
  store.write(copies);
  EXPECT_EQ(store.slices(run.version()).size(), copies.size());
  EXPECT_EQ(load_all(store, run.physics()), 0);
}

TEST_F(StoreTest, WritingAgainCostsNothingAndAMissingParentIsRefused) {
  const auto first = run.step();
  auto second = run.step();
  EXPECT_THROW(store.write(second), DataError);
  second.insert(second.begin(), first.begin(), first.end());
  store.write(second);
  const uint64_t written = disk.bytes_written();
  store.write(second);
  EXPECT_EQ(disk.bytes_written(), written);
  second[0].info.tally.state.low++;
  EXPECT_THROW(store.write(second), DataError);
}

TEST_F(StoreTest, AnAbandonedBranchStaysUntilTheFloorPassesIt) {
  advance(2);
  SampleRun abandoned = run;
  store.write(abandoned.step(Epoch{1}));
  advance(20, Epoch{2});
  collect_all_garbage(store, run, 19);
  EXPECT_EQ(load(abandoned.version()), abandoned.particles(1));
  collect_all_garbage(store, run, 18);
  EXPECT_FALSE(store.holds(1, abandoned.version()));
  EXPECT_EQ(load(run.version()), run.particles(1));
}

TEST_F(StoreTest, ABaseMayComeWithoutItsPast) {
  for (int i = 0; i < 3; ++i) run.step();
  store.write(run.bases());
  advance(1);
  EXPECT_EQ(load(run.version()), run.particles(1));
}

TEST_F(StoreTest, RollsAnAncestorForwardAndIgnoresAnyOtherStart) {
  const SliceState start = store.load(run.physics(), 1, run.version());
  const std::string base_file = disk.list().at(0);
  advance(3);
  SliceState spoiled = start;
  spoiled.particles.position[0][0]++;
  EXPECT_EQ(load(run.version(), spoiled), run.particles(1));
  EXPECT_EQ(load(run.version(), store.load(run.physics(), 2, run.version())), run.particles(1));
  disk.remove(base_file);
  EXPECT_EQ(load(run.version(), start), run.particles(1));
  EXPECT_EQ(store.losses(), 0);
}

TEST_F(StoreTest, BlamesTheRecordThatMissesItsDigest) {
  advance(1);
  const Version good = run.version();
  auto records = run.step();
  records[1].payload = records[0].payload;
  store.write(records);
  advance(1);
  EXPECT_THROW(load(run.version()), DataError);
  EXPECT_FALSE(store.holds(1, records[1].info.version));
  EXPECT_TRUE(store.holds(1, good));
  EXPECT_EQ(store.losses(), 1);
}

TEST_F(StoreTest, LevelsOffAndKeepsWhatItIsTold) {
  std::array<uint64_t, 2> most_bytes{};
  for (int step = 1; step <= 600; ++step) {
    advance(1);
    collect_all_garbage(store, run, 10, {Step{17}});
    most_bytes[step > 300] = std::max(most_bytes[step > 300], disk.bytes_stored());
    ASSERT_LT(disk.list().size(), 16);
    ASSERT_LT(store.versions(kRun).size(), 24);
  }
  EXPECT_LE(most_bytes[1], most_bytes[0] * 5 / 4);
  EXPECT_EQ(store.bytes_stored(), disk.bytes_stored());
  EXPECT_EQ(store.slices({kRun, Step{17}, Epoch{1}}).size(), 3);
  EXPECT_EQ(store.slices({kRun, Step{590}, Epoch{1}}).size(), 3);
  EXPECT_EQ(load_all(store, run.physics()), 0);
}

TEST_F(StoreTest, ForgetsOtherRunsButAnIncomingStepZero) {
  advance(2);
  store.collect_garbage();
  EXPECT_EQ(store.versions(kRun).size(), 3);
  store.retain(Retention{.runs = {{kRun, {.held = {{Step{0}, Step{0}}}}}}});
  store.collect_garbage();
  EXPECT_EQ(store.versions(kRun), std::vector<Version>{{kRun}});
  store.retain(Retention{});
  store.collect_garbage();
  EXPECT_TRUE(store.versions(kRun).empty());
}

TEST_F(StoreTest, GoesOnAfterAFullDiskAndALostLog) {
  advance(1);
  const auto records = run.step();
  disk.set_health(MemoryDisk::Health::full);
  EXPECT_THROW(store.write(records), DiskError);
  EXPECT_FALSE(store.holds(1, run.version()));
  disk.set_health(MemoryDisk::Health::good);
  store.write(records);

  disk.remove(disk.list().back());
  store.write(run.bases());
  advance(1);
  EXPECT_EQ(load(run.version()), run.particles(1));
}

TEST_F(StoreTest, ADeleteDuringALoadIsNoLoss) {
  std::atomic<bool> done = false;
  std::thread reader([&, physics = run.physics()] {
    while (!done) {
      load_all(store, physics);
      store.scrub(1 << 16);
    }
  });
  for (int step = 0; step < 1500; ++step) {
    advance(1);
    collect_all_garbage(store, run, 2);
  }
  done = true;
  reader.join();
  EXPECT_EQ(store.losses(), 0);
}

TEST(Store, CompactionsOnlyTheLogsThatGetNoNewBaseInTime) {
  SampleRun run(4, 120'000, 2);
  MemoryDisk disk;
  Store store(disk, {.compaction_steps = 8});
  store.write(run.bases());
  for (int step = 1; step <= 40; ++step) {
    const auto changes = run.step();
    store.write(step == 8 || step == 16 ? run.bases() : changes);
    const size_t files = disk.list().size();
    collect_all_garbage(store, run, 100);
    EXPECT_EQ(disk.list().size() - files, step == 28 || step == 40 ? 4 : 0) << "at step " << step;
  }
}

TEST(Store, APowerCutAtAnyOperationLosesNothingRetained) {
  const SampleRun start(3, 60, 3);
  for (uint64_t seed = 0; seed < 450; ++seed) {
    SampleRun run = start;
    MemoryDisk disk;
    std::vector<Version> written;
    disk.fail_after(seed / 3);
    try {
      Store store(disk, kSmall);
      for (store.write(run.bases());; store.write(run.step())) {
        written.push_back(run.version());
        collect_all_garbage(store, run, 3, {Step{4}});
      }
    } catch (const DiskError&) {
      disk.set_health(MemoryDisk::Health::good);
    }
    disk.power_cut(seed);

    Store store(disk, kSmall);
    for (const Version& version : written) {
      if (version.step + 3 < written.back().step && version.step != Step{4}) continue;
      ASSERT_EQ(store.slices(version).size(), 3) << "seed " << seed << ", step " << version.step.value;
    }
    ASSERT_EQ(load_all(store, run.physics()), 0) << "seed " << seed;
  }
}

// Fails the reads that touch one block, or all reads.
class WornDisk : public MemoryDisk {
 public:
  Bytes read(const std::string& name, uint64_t offset, size_t size) override {
    const bool is_hit = name == bad_file && offset < bad_offset + kBlockBytes && bad_offset < offset + size;
    if (is_hit || is_away) throw UnreadableError("cannot read {}", name);
    return MemoryDisk::read(name, offset, size);
  }

  std::string bad_file;
  uint64_t bad_offset = 0;
  bool is_away = false;
};

TEST(Store, AnUnreadableBlockIsDamageToItsOwnRecords) {
  SampleRun run(3, 3000, 4);
  WornDisk disk;
  {
    Store store(disk, kSmall);
    for (const SliceRecord& base : run.bases()) store.write({base});
    for (int step = 0; step < 3; ++step) store.write(run.step());
  }
  uint64_t losses = 0;
  for (const std::string& name : disk.list()) {
    for (uint64_t offset = 0; offset < disk.size(name); offset += Disk::kBlockBytes) {
      disk.bad_file.clear();
      Store scrubbed(disk, kSmall);
      Store loaded(disk, kSmall);
      disk.bad_file = name;
      disk.bad_offset = offset;
      Store restarted(disk, kSmall);
      load_all(restarted, run.physics());
      load_all(loaded, run.physics());
      scrubbed.scrub(SIZE_MAX);
      losses += scrubbed.losses();
      EXPECT_EQ(load_all(scrubbed, run.physics()), 0);
      for (const Store* store : {&scrubbed, &loaded, &restarted}) {
        EXPECT_GE(store->slices(store->versions(kRun).at(0)).size(), 2) << name << " at " << offset;
      }
    }
  }
  EXPECT_GT(losses, 10);
}

TEST(Store, ADiskThatReadsNothingForAWhileLosesNothing) {
  const SampleRun run(3, 90, 4);
  WornDisk disk;
  Store store(disk, kSmall);
  store.write(run.bases());
  disk.is_away = true;
  EXPECT_THROW(store.scrub(SIZE_MAX), DiskError);
  EXPECT_THROW(store.load(run.physics(), 0, run.version()), DiskError);
  EXPECT_THROW(Store(disk, kSmall), DiskError);
  disk.is_away = false;
  EXPECT_EQ(store.losses(), 0);
  EXPECT_EQ(store.slices(run.version()).size(), 3);
}

TEST(Store, AnUnreadableBlockOfTheJournalIsNotTakenForATornAppend) {
  WornDisk disk;
  Journal journal(disk, "votes");
  journal.rewrite("a");
  journal.append("b");
  disk.bad_file = disk.list().at(0);
  disk.bad_offset = Disk::kBlockBytes;
  const Journal::Contents contents = Journal::read(disk, "votes");
  EXPECT_EQ(contents.records, std::vector<Bytes>{"a"});
  EXPECT_TRUE(contents.damaged);
}

TEST(Store, DamageIsFoundAndNeverServed) {
  const SampleRun start(3, 60, 4);
  uint64_t losses = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SampleRun run = start;
    MemoryDisk disk;
    Store store(disk, kSmall);
    store.write(run.bases());
    for (int step = 0; step < 12; ++step) {
      store.write(run.step());
      collect_all_garbage(store, run, 100);
    }
    seed % 8 == 0 ? disk.lose_file(seed) : disk.corrupt(seed);
    MemoryDisk same = disk;
    Store reopened(same, kSmall);
    load_all(reopened, run.physics());

    // What a scrub leaves listed is sound, and would be found after a restart too.
    store.scrub(SIZE_MAX);
    losses += store.losses();
    for (const Version& version : store.versions(kRun)) {
      for (const SliceInfo& info : store.slices(version)) ASSERT_TRUE(reopened.holds(info.slice, version)) << seed;
    }
    ASSERT_EQ(load_all(store, run.physics()), 0) << seed;

    store.write(run.bases());
    store.scrub(SIZE_MAX);
    ASSERT_EQ(store.slices(run.version()).size(), 3) << seed;
  }
  EXPECT_GT(losses, 200);
}

TEST_F(StoreTest, ACacheFileWithTheContentsOfAnotherIsNotRead) {
  const std::vector<SliceInfo> slices = store.slices(run.version());
  MemoryDisk caches;
  SortedFiles files(caches);
  files.write(slices[0], "first");
  const std::string name = caches.list().front();
  const Bytes contents = read_unless_rotten(caches, name, 0, 1000).value();
  files.remove({run.version(), slices[0].slice});

  const SortedFiles::Key key{run.version(), slices[1].slice};
  files.write(slices[1], "other");
  EXPECT_EQ(files.read(key, 0, 5), "other");
  EXPECT_EQ(files.read(key, 1, 3), "the");
  caches.create(caches.list().front())->append(std::array<ByteView, 1>{contents});
  EXPECT_EQ(files.read(key, 0, 100), std::nullopt);
}

}  // namespace
}  // namespace driftwell
