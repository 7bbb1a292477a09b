#include "platform/posix_disk.h"

#include <sys/resource.h>

#include "env/page_cache.h"
#include "platform/test_bed.h"
#include "store/journal.h"

namespace driftwell {
namespace {

uint64_t append(Disk::Appender& file, std::vector<ByteView> parts) { return file.append(parts); }

TEST(PosixDisk, ReadsBackAnyRangeOfPaddedAppends) {
  const TestBed scratch;
  PosixDisk disk(scratch.folder / "a" / "b");
  const Bytes large = random_bytes(3'000'001);
  const auto file = disk.create("f");
  EXPECT_EQ(append(*file, {"ab", "", "c"}), 0);
  EXPECT_EQ(append(*file, {"x", large}), Disk::kBlockBytes);
  file->sync();

  EXPECT_EQ(disk.read("f", 1, 4), Bytes("bc\0\0", 4));
  EXPECT_TRUE(disk.read("f", Disk::kBlockBytes + 1, large.size()) == large);
  EXPECT_EQ(disk.size("f"), Disk::kBlockBytes + Disk::padded(large.size() + 1));
  EXPECT_EQ(disk.read("f", *disk.size("f") - 5, SIZE_MAX).size(), 5);
  EXPECT_EQ(disk.read("missing", 0, 10), "");
  EXPECT_EQ(disk.list(), std::vector<std::string>{"f"});
}

TEST(PosixDisk, ProbesForAQuotaWithinTheLimitOnAFilesSize) {
  const TestBed scratch;
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit lowered{PosixDisk::kSpareBytes, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &lowered), 0);
  PosixDisk disk(scratch.folder / "store");
  disk.count_as_used(3 * PosixDisk::kSpareBytes);
  disk.keep_spare_room();
  ::setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(disk.list(), std::vector<std::string>{"spare-room"});
}

TEST(PosixDisk, KeepsSpareRoomForASecondCopyOfTheJournal) {
  constexpr uint64_t kLarge = 40 << 20;
  const TestBed scratch;
  PosixDisk disk(scratch.folder);
  disk.keep_spare_room();
  Journal journal(disk, "votes");
  journal.rewrite(Bytes(kLarge, 'a'));
  EXPECT_GT(disk.size("spare-room"), kLarge);
  journal.rewrite("small");
  EXPECT_EQ(disk.size("spare-room"), PosixDisk::kSpareBytes);
}

TEST(PosixDisk, CachedReadsSeeLaterAppendsAndReplacedFiles) {
  const TestBed scratch;
  PosixDisk disk(scratch.folder);
  const CachedReads cached;
  const auto file = disk.create("f");
  for (const ByteView text : {"one", "two", "six"}) {
    const uint64_t offset = append(*file, {text});
    EXPECT_EQ(disk.read("f", 0, SIZE_MAX).substr(offset, 3), text);
  }
  append(*disk.create("f"), {"ten"});
  EXPECT_EQ(disk.read("f", 0, 3), "ten");
}

TEST(PosixDisk, KeepsToItsLimitAcrossRestarts) {
  const TestBed scratch;
  const Bytes large(6 << 20, 'x');
  const auto folder = scratch.folder / "disk";
  append(*PosixDisk(folder).create("old"), {large});

  PosixDisk disk(folder, 10 << 20);
  const auto file = disk.create("new");
  EXPECT_THROW(append(*file, {large}), DiskError);
  disk.remove("old");
  EXPECT_EQ(append(*file, {large}), 0);
}

TEST(PosixDisk, CacheFilesCountAsFreeAndGiveWayInTheOrderOfTheirNames) {
  using Names = std::vector<std::string>;
  const TestBed scratch;
  const Bytes large(2 << 20, 'x');
  const auto folder = scratch.folder / "disk";
  for (const char* name : {"driftwell-cache-3", "driftwell-cache-2", "driftwell-cache-4", "driftwell-cache-5"})
    append(*PosixDisk(folder).create(name), {large});

  PosixDisk disk(folder, 10 << 20);
  EXPECT_EQ(disk.space().used, 0U);
  EXPECT_THROW(append(*disk.create("driftwell-cache-1"), {large}), DiskFullError);
  disk.remove("driftwell-cache-1");
  append(*disk.create("driftwell-cache-6"), {large});
  append(*disk.create("slices"), {large, large});
  EXPECT_EQ(disk.list(), (Names{"driftwell-cache-5", "driftwell-cache-6", "slices"}));
  disk.count_as_used(1 << 20);
  disk.keep_from_cache(1 << 20);
  EXPECT_EQ(disk.list(), (Names{"driftwell-cache-6", "slices"}));
  append(*disk.create("more"), {large, large});
  EXPECT_EQ(disk.list(), (Names{"more", "slices"}));
}

TEST(PosixDisk, AFileThatWasDeletedCannotBeSynced) {
  const TestBed scratch;
  PosixDisk disk(scratch.folder / "disk");
  const auto file = disk.create("f");
  std::filesystem::remove(scratch.folder / "disk" / "f");
  append(*file, {"lost"});
  EXPECT_THROW(file->sync(), DiskError);
}

TEST(PosixDisk, ALongMetadataLogIsWrittenInAFolderThatIsOverItsLimit) {
  const TestBed scratch;
  const Bytes large(6 << 20, 'x');
  const auto folder = scratch.folder / "disk";
  append(*PosixDisk(folder).create("slices"), {large});

  PosixDisk disk(folder, 1 << 20);
  Journal journal(disk, "log");
  journal.rewrite(large);
  journal.append(large);
  EXPECT_EQ(Journal::read(disk, "log").records.size(), 2);
  EXPECT_THROW(append(*disk.create("more slices"), {large}), DiskFullError);
}

}  // namespace
}  // namespace driftwell
