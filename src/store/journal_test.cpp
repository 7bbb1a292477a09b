#include "store/journal.h"

#include <gtest/gtest.h>

#include "env/memory_disk.h"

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

TEST(Journal, AnEmptyDiskIsNotDamaged) {
  MemoryDisk disk;
  Journal(disk, "votes2").rewrite("another journal");
  const auto contents = Journal::read(disk, "votes");
  EXPECT_TRUE(contents.records.empty());
  EXPECT_FALSE(contents.damaged);
}

}  // namespace
}  // namespace driftwell
