// Keeps everything under a server's --dir within its owner's --disk.
//
// The store counts its own files. This class measures all the others every few seconds, which are mostly etcd's data
// and snapshots, and lowers the store's limit by as much. The pool then plans with what is really left. Files that are
// still being written count as used space, and are granted only so far that they never make the pool drop a kept step.
#pragma once

#include <mutex>
#include <thread>

#include "env/disk_quota.h"
#include "platform/posix_disk.h"

namespace driftwell {

class FolderQuota final : public DiskQuota {
 public:
  // What etcd grows to if it sets no room aside: a log file of 64 MB, its database, and a new cluster beside the old.
  static constexpr uint64_t kEtcdBytes = 80'000'000;
  // The store keeps this much of a limit, or all of a smaller one, whatever etcd takes. So under a limit of about
  // 250 MB the choice is between exceeding it and not working at all.
  static constexpr uint64_t kMinStoreBytes = 150'000'000;

  // Two etcd clusters set 256 MB aside at once. Only from this limit up is that within the store's reserve.
  static bool lets_etcd_set_room_aside(uint64_t limit_bytes) {
    return limit_bytes == 0 || limit_bytes >= 5'000'000'000;
  }

  struct Config {
    std::filesystem::path server_dir;
    std::filesystem::path snapshot_dir;  // Snapshots count only if this lies within the server's folder.
    uint64_t limit_bytes = 0;            // With 0 there is no limit, and every reservation is granted.
    // At least this is counted for etcd, so that the pool promises no room that etcd will take later.
    uint64_t etcd_bytes = 0;
  };
  // Blocks, to measure the folder once. It must outlive its reservations.
  FolderQuota(Config config, PosixDisk& store_disk);

  uint64_t room(Use use) const override;
  uint64_t most_scratch_room() const override;
  Reservation reserve(Use use, uint64_t bytes) override;

  // Blocks. A thread of its own calls this regularly.
  void measure();

 private:
  bool is_limited(Use use) const;
  uint64_t room_locked(Use use) const;
  void release(Use use, uint64_t bytes);
  void update_store_limit();

  const Config config_;
  const bool holds_snapshots_;
  PosixDisk& store_disk_;
  mutable std::mutex mutex_;
  uint64_t overhead_bytes_ = 0;  // Of everything but slices, snapshots and scratch files.
  uint64_t snapshot_bytes_ = 0;
  uint64_t reserved_for_snapshots_ = 0;
  uint64_t finished_snapshot_bytes_ = 0;  // Only ever rises, so that a measurement can tell what it may have missed.
  std::jthread thread_;
};

}  // namespace driftwell
