// Keeps everything under a server's --dir within its owner's --disk.
//
// The store counts its own files. This class measures all the others every few seconds, which are mostly digests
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
  // The store and the snapshots get this much of a limit, or all of a smaller one. The spare room and the digests then
  // come on top, since a tiny limit would otherwise leave nothing to work with.
  static constexpr uint64_t kMinStoreBytes = 150'000'000;

  struct Config {
    std::filesystem::path server_dir;
    std::filesystem::path snapshot_dir;  // Snapshots count only if this lies within the server's folder.
    uint64_t limit_bytes = 0;            // With 0 there is no limit, and every reservation is granted.
  };
  // Blocks, to measure the folder once. It must outlive its reservations.
  FolderQuota(Config config, PosixDisk& store_disk);

  uint64_t room(Use use) const override;
  uint64_t most_scratch_room() const override;
  uint64_t cached_bytes(Use use) const override;
  Reservation reserve(Use use, uint64_t bytes) override;

  // What the limit leaves for anything at all. Cache files count as free, since they give way.
  uint64_t room_under_limit() const;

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
