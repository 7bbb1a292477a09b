#include "store/journal.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"
#include "store/frame.h"

namespace driftwell {
namespace {

using Records = std::vector<Bytes>;

TEST(Journal, APowerCutAtAnyOperationLeavesTheOldRecordsOrTheNew) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    MemoryDisk disk;
    Journal journal(disk, "votes");
    Records before{"first"};
    Records after;
    journal.rewrite(before[0]);
    disk.fail_after(seed % 30);
    try {
      for (size_t i = 1;; before = after, ++i) {
        if (i % 3 == 0) after = {};
        if (i % 3 != 0) after = before;
        after.emplace_back(i * 900, static_cast<char>('a' + i));
        i % 3 == 0 ? journal.rewrite(after.back()) : journal.append(after.back());
      }
    } catch (const DiskError&) {
      disk.set_health(MemoryDisk::Health::good);
    }
    disk.power_cut(seed);
    const auto contents = Journal::read(disk, "votes");
    EXPECT_TRUE(contents.records == before || contents.records == after) << seed;
    EXPECT_FALSE(contents.damaged) << seed;

    Journal(disk, "votes").rewrite("again");
    disk.power_cut(seed);
    EXPECT_EQ(Journal::read(disk, "votes").records, Records{"again"});
  }
}

TEST(Journal, ReportsDamageBeforeTheLastRecord) {
  const Records written{"a", "b", "c", "d"};
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryDisk disk;
    Journal journal(disk, "votes");
    journal.rewrite(written[0]);
    for (size_t i = 1; i < written.size(); ++i) journal.append(written[i]);
    disk.corrupt(seed);
    const auto contents = Journal::read(disk, "votes");
    ASSERT_LT(contents.records.size(), written.size());
    EXPECT_TRUE(std::equal(contents.records.begin(), contents.records.end(), written.begin()));
    EXPECT_EQ(contents.damaged, contents.records.size() < written.size() - 1);
  }
}

TEST(Journal, APageInAnothersPlaceIsDamage) {
  const Records written{"a", "b", "b", "d"};
  for (size_t from = 0; from < written.size(); ++from) {
    for (size_t to = 0; to < written.size(); ++to) {
      MemoryDisk disk;
      Journal journal(disk, "votes");
      journal.rewrite(written[0]);
      for (size_t i = 1; i < written.size(); ++i) journal.append(written[i]);
      const std::string name = disk.list().at(0);
      Bytes bytes = disk.read(name, 0, journal.end().offset);
      bytes.replace(to * Disk::kBlockBytes, Disk::kBlockBytes,
                    bytes.substr(from * Disk::kBlockBytes, Disk::kBlockBytes));
      disk.create(name)->append(std::vector<ByteView>{bytes});

      const auto contents = Journal::read(disk, "votes");
      EXPECT_EQ(contents.damaged, from != to);
      EXPECT_EQ(contents.records.size(), from == to ? written.size() : to);
      EXPECT_EQ(Journal::check(disk, "votes", {.file = 1}, journal.end(), UINT64_MAX).has_value(), from == to);
    }
  }
}

TEST(Journal, ARewriteOfSeveralRecordsIsAtomic) {
  const Records before{"old", "older"}, after{Bytes(5000, 'a'), "b", Bytes(9000, 'c')};
  for (uint64_t seed = 0; seed < 240; ++seed) {
    MemoryDisk disk;
    Journal journal(disk, "votes");
    journal.rewrite(before);
    disk.fail_after(seed % 12);
    bool has_failed = false;
    try {
      journal.rewrite(after);
    } catch (const DiskError&) {
      has_failed = true;
    }
    disk.fail_after(UINT32_MAX);
    disk.set_health(MemoryDisk::Health::good);
    disk.power_cut(seed);
    const auto contents = Journal::read(disk, "votes");
    EXPECT_TRUE(contents.records == after || (has_failed && contents.records == before)) << seed;
    EXPECT_FALSE(contents.damaged) << seed;
  }
}

TEST(Journal, ReadsTheBareRecordsOfEarlierReleases) {
  MemoryDisk disk;
  const Records written{"a", "b"};
  const auto file = disk.create(numbered_name("votes", 3));
  for (const Bytes& record : written) append_frame(*file, record);
  const auto contents = Journal::read(disk, "votes");
  EXPECT_EQ(contents.records, written);
  EXPECT_FALSE(contents.damaged);
}

TEST(Journal, AnEmptyDiskIsNotDamaged) {
  MemoryDisk disk;
  Journal(disk, "votes2").rewrite("another journal");
  const auto contents = Journal::read(disk, "votes");
  EXPECT_TRUE(contents.records.empty());
  EXPECT_FALSE(contents.damaged);
}

}  // namespace
}  // namespace driftwell
