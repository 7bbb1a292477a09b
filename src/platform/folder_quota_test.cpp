#include "platform/folder_quota.h"

#include <gtest/gtest.h>

#include "platform/test_bed.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;
using Use = DiskQuota::Use;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kLimit = 200 * kMebibyte;

class FolderQuotaTest : public testing::Test {
 protected:
  void write(const fs::path& name, uint64_t bytes) const {
    fs::create_directories((dir_ / name).parent_path());
    write_secret(dir_ / name, random_bytes(bytes));
  }

  // To the nearest mebibyte, since a file system may add blocks of its own to a file.
  uint64_t capacity_in_mebibytes() const { return (disk_.space().capacity + kMebibyte / 2) / kMebibyte; }

  TestBed bed_;
  const fs::path dir_ = bed_.folder / "server";
  PosixDisk disk_{store_folder(dir_), kLimit};
};

TEST_F(FolderQuotaTest, EveryOtherFileLowersTheCapacityOfTheStore) {
  write("digests/run", 3 * kMebibyte);
  write("snapshots/run/a.hdf5", 2 * kMebibyte);
  FolderQuota quota({dir_, dir_ / "snapshots", kLimit}, disk_);
  EXPECT_EQ(capacity_in_mebibytes(), (kLimit - PosixDisk::kSpareBytes) / kMebibyte - 5);

  fs::remove_all(dir_ / "snapshots");
  quota.measure();
  EXPECT_EQ(capacity_in_mebibytes(), (kLimit - PosixDisk::kSpareBytes) / kMebibyte - 3);
}

TEST_F(FolderQuotaTest, OtherFilesTakeNothingFromASmallLimit) {
  write("digests/run", 3 * kMebibyte);
  const FolderQuota quota({dir_, dir_ / "snapshots", 20 * kMebibyte}, disk_);
  EXPECT_EQ(capacity_in_mebibytes(), 20U);
}

TEST_F(FolderQuotaTest, AScratchFileCountsAsUsedWhileItIsReserved) {
  FolderQuota quota({dir_, dir_ / "snapshots", kLimit}, disk_);
  const uint64_t room = quota.room(Use::scratch);
  DiskQuota::Reservation all = quota.reserve(Use::scratch, room);
  EXPECT_EQ(disk_.space().used, room);
  EXPECT_THROW(quota.reserve(Use::scratch, 1), DiskFullError);
  EXPECT_THROW(quota.reserve(Use::snapshot, 1), DiskFullError);
  all = nullptr;
  EXPECT_EQ(quota.room(Use::scratch), room);
}

TEST_F(FolderQuotaTest, SnapshotsStopAtAQuarterOfTheRoom) {
  FolderQuota quota({dir_, dir_ / "snapshots", 20 * kMebibyte}, disk_);
  for (const char* name : {"snapshots/a", "snapshots/b"}) {
    const DiskQuota::Reservation reservation = quota.reserve(Use::snapshot, 2 * kMebibyte);
    write(name, 2 * kMebibyte);
  }
  EXPECT_THROW(quota.reserve(Use::snapshot, 2 * kMebibyte), DiskFullError);
  quota.measure();
  EXPECT_THROW(quota.reserve(Use::snapshot, 2 * kMebibyte), DiskFullError);
  EXPECT_EQ(capacity_in_mebibytes(), 16U);
}

TEST_F(FolderQuotaTest, SnapshotsInAnotherFolderAreNotLimited) {
  const FolderQuota quota({dir_, dir_.string() + "-snapshots", kLimit}, disk_);
  EXPECT_EQ(quota.room(Use::snapshot), UINT64_MAX);
}

}  // namespace
}  // namespace driftwell
