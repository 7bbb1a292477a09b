#include "env/memory_disk.h"

#include <gtest/gtest.h>

#include <set>

namespace driftwell {
namespace {

uint64_t append(Disk::Appender& file, ByteView bytes) { return file.append({&bytes, 1}); }

TEST(MemoryDisk, PadsAppendsAndReadsAcrossThem) {
  MemoryDisk disk;
  const auto file = disk.create("a");
  EXPECT_EQ(append(*file, "one"), 0);
  EXPECT_EQ(append(*file, "two"), Disk::kBlockBytes);
  EXPECT_EQ(disk.read("a", 1, Disk::kBlockBytes + 1), "ne" + Bytes(Disk::kBlockBytes - 3, '\0') + "tw");
  EXPECT_EQ(disk.read("a", 0, SIZE_MAX).size(), 2 * Disk::kBlockBytes);
  EXPECT_EQ(disk.read("b", 0, 1), "");
}

TEST(MemoryDisk, PowerCutKeepsWhatWasSyncedAndMayDoAnythingToTheRest) {
  std::set<Bytes> tails;
  std::set<std::vector<std::string>> listings;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    MemoryDisk disk;
    disk.create("removed")->sync();
    disk.remove("removed");
    disk.create("unsynced");
    const auto file = disk.create("a");
    append(*file, "safe");
    file->sync();
    append(*file, "tail");
    EXPECT_EQ(disk.durable().bytes_stored(), Disk::kBlockBytes);

    disk.power_cut(seed);
    EXPECT_EQ(disk.read("a", 0, 4), "safe");
    EXPECT_THROW(file->sync(), DiskError);
    tails.insert(disk.read("a", Disk::kBlockBytes, 4));
    listings.insert(disk.list());
  }
  EXPECT_TRUE(tails.contains("") && tails.contains("tail") && tails.size() > 4);
  EXPECT_EQ(listings.size(), 4);
}

TEST(MemoryDisk, DamageLeavesACopyAlone) {
  MemoryDisk disk;
  append(*disk.create("a"), "text");
  MemoryDisk copy = disk;
  EXPECT_EQ(disk.corrupt(1), "a");
  EXPECT_NE(disk.read("a", 0, 4), "text");
  EXPECT_EQ(disk.lose_file(1), "a");
  EXPECT_EQ(copy.read("a", 0, 4), "text");
}

TEST(MemoryDisk, FailsWhenTold) {
  MemoryDisk disk;
  disk.fail_after(1);
  const auto file = disk.create("a");
  EXPECT_THROW(file->sync(), DiskError);
  EXPECT_THROW(disk.list(), DiskError);
  disk.set_health(MemoryDisk::Health::full);
  EXPECT_THROW(append(*file, "more"), DiskError);
  EXPECT_NO_THROW(disk.remove("a"));
}

}  // namespace
}  // namespace driftwell
