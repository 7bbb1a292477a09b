#include "query/holder/slice_cache.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"
#include "net/test_pool.h"
#include "store/sample_run.h"

namespace driftwell {
namespace {

// Stored slices, which are all asked for the same IDs in turn, as by a track through the kept steps.
class TablesOfIds : public testing::Test {
 protected:
  static constexpr SliceId kSlices = 20;
  static constexpr uint64_t kParticles = 400'000;
  static constexpr uint64_t kBytesOfAllTables = kParticles * 13 / 4;

  TablesOfIds() {
    store.write(sample.bases());
    for (SliceId slice = 0; slice < kSlices; ++slice) {
      ServedSlice::build(store, sample.physics(), key(slice), /*is_kept=*/true, {}, std::nullopt);
      wanted.push_back(sample.particles(slice).id.at(slice));
    }
  }

  SliceKey key(SliceId slice) const { return {sample.version(), slice}; }

  // Returns how many tables were made for it.
  size_t track(SliceCache& cache, SliceId first = 0) {
    size_t made = 0;
    for (SliceId number = first; number < kSlices; ++number) {
      clock.run(std::chrono::milliseconds(1));
      std::shared_ptr<ServedSlice> slice = cache.find(key(number));
      if (!slice) slice = ServedSlice::open(store, key(number));
      const bool had_table = slice->id_table_bytes() > 0;
      EXPECT_EQ(std::ranges::count(slice->find_ids(wanted), wanted[number], &IdTable::Hit::id), 1);
      if (!had_table && slice->id_table_bytes() > 0) ++made;
      cache.put(key(number), slice, /*scanned=*/false);
    }
    return made;
  }

  net::TestPool clock{{}};
  MemoryDisk disk;
  Store store{disk, {}};
  SampleRun sample{kSlices, kParticles, 1};
  std::vector<uint64_t> wanted;
};

TEST_F(TablesOfIds, ASliceGetsOneAtItsSecondLookup) {
  SliceCache cache(clock, 4 * kBytesOfAllTables, [](const Version&) { return false; });
  EXPECT_EQ(track(cache), 0);
  EXPECT_EQ(track(cache), kSlices);
  EXPECT_EQ(track(cache), 0);
}

TEST_F(TablesOfIds, ThoseThatFitStayWhenNotAllDo) {
  SliceCache cache(clock, kBytesOfAllTables, [](const Version&) { return false; });
  track(cache);
  EXPECT_GE(track(cache), kSlices / 4);
  for (int round = 0; round < 5; ++round) {
    clock.run(std::chrono::seconds(7));
    EXPECT_EQ(track(cache), 0);
  }
}

TEST_F(TablesOfIds, ASliceThatIsAskedOftenTakesThePlaceOfAnIdleOne) {
  SliceCache cache(clock, kBytesOfAllTables, [](const Version&) { return false; });
  track(cache);
  track(cache);
  const SliceId last = kSlices - 1;
  ASSERT_EQ(cache.find(key(last))->id_table_bytes(), 0);
  size_t made = 0;
  for (int round = 0; round < 10; ++round) made += track(cache, last);
  EXPECT_EQ(made, 1);
  EXPECT_GT(cache.find(key(last))->id_table_bytes(), 0);
}

}  // namespace
}  // namespace driftwell
