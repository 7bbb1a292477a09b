#include "platform/folder_quota.h"

#include <pthread.h>
#include <sys/stat.h>

#include <condition_variable>

#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

// A walk costs about 2 microseconds a file, and the digests grow by a few bytes a step.
constexpr auto kMeasureEvery = std::chrono::seconds(2);
// Snapshots are never deleted, and take their room from the kept steps. So they get only this part of it.
constexpr uint64_t kSnapshotShare = 4;
// Reservations are granted until this share of the store's usable space is used.
constexpr double kReservableShare = 0.7;
static_assert(kReservableShare < kCrowdedShare);

bool lies_within(const fs::path& path, const fs::path& folder) {
  const fs::path relative = fs::weakly_canonical(path).lexically_relative(fs::weakly_canonical(folder));
  return !relative.empty() && *relative.begin() != "..";
}

// The blocks that the files really occupy, leaving out the `skipped` folders. Files may come and go meanwhile.
uint64_t bytes_under(const fs::path& folder, const std::vector<fs::path>& skipped = {}) {
  constexpr uint64_t kStatBlockBytes = 512;
  uint64_t bytes = 0;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != fs::directory_iterator(); entry.increment(error)) {
    struct stat status {};
    if (std::ranges::count(skipped, entry->path()) > 0 || ::lstat(entry->path().c_str(), &status) != 0) continue;
    bytes += S_ISDIR(status.st_mode) ? bytes_under(entry->path(), skipped) : status.st_blocks * kStatBlockBytes;
  }
  return bytes;
}

uint64_t saturating_difference(uint64_t from, uint64_t taken) { return from - std::min(from, taken); }

uint64_t reservable_bytes(const Disk::Space& space) {
  return static_cast<uint64_t>(kReservableShare * static_cast<double>(space.usable()));
}

}  // namespace

FolderQuota::FolderQuota(Config config, PosixDisk& store_disk)
    : config_{fs::weakly_canonical(config.server_dir), fs::weakly_canonical(config.snapshot_dir), config.limit_bytes},
      holds_snapshots_(lies_within(config_.snapshot_dir, config_.server_dir)),
      store_disk_(store_disk) {
  if (config_.limit_bytes == 0) return;
  measure();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "quota");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any sleeper;
    while (!sleeper.wait_for(lock, stop, kMeasureEvery, [&] { return stop.stop_requested(); })) measure();
  });
}

void FolderQuota::measure() {
  std::unique_lock lock(mutex_);
  const uint64_t finished_before = finished_snapshot_bytes_;
  lock.unlock();
  const fs::path& dir = config_.server_dir;
  const std::vector<fs::path> counted_otherwise{store_folder(dir), scratch_folder(dir), config_.snapshot_dir};
  const uint64_t overhead =
      std::max(PosixDisk::kSpareBytes, store_disk_.spare_bytes()) + bytes_under(dir, counted_otherwise);
  const uint64_t snapshots = holds_snapshots_ ? bytes_under(config_.snapshot_dir, counted_otherwise) : 0;
  lock.lock();
  overhead_bytes_ = overhead;
  snapshot_bytes_ = snapshots + (finished_snapshot_bytes_ - finished_before);
  update_store_limit();
}

void FolderQuota::update_store_limit() {
  const uint64_t limit = config_.limit_bytes;
  const uint64_t with_snapshots =
      std::max(saturating_difference(limit, overhead_bytes_), std::min(limit, kMinStoreBytes));
  // To the disk, a limit of 0 would be none.
  store_disk_.set_limit(std::max<uint64_t>(saturating_difference(with_snapshots, snapshot_bytes_), 1));
}

bool FolderQuota::is_limited(Use use) const {
  return config_.limit_bytes > 0 && (use == Use::scratch || holds_snapshots_);
}

uint64_t FolderQuota::room(Use use) const {
  const std::lock_guard lock(mutex_);
  return room_locked(use);
}

uint64_t FolderQuota::room_under_limit() const {
  if (config_.limit_bytes == 0) return UINT64_MAX;
  const Disk::Space space = store_disk_.space();
  return saturating_difference(space.capacity, space.used);
}

uint64_t FolderQuota::most_scratch_room() const {
  return is_limited(Use::scratch) ? reservable_bytes({.capacity = config_.limit_bytes}) : UINT64_MAX;
}

uint64_t FolderQuota::cached_bytes(Use use) const {
  return use == Use::scratch || holds_snapshots_ ? store_disk_.cached_bytes() : 0;
}

uint64_t FolderQuota::room_locked(Use use) const {
  if (!is_limited(use)) return UINT64_MAX;
  const Disk::Space space = store_disk_.space();
  const uint64_t room = saturating_difference(reservable_bytes(space), space.used);
  if (use == Use::scratch) return room;
  const uint64_t for_snapshots = (space.capacity + snapshot_bytes_) / kSnapshotShare;
  return std::min(room, saturating_difference(for_snapshots, snapshot_bytes_ + reserved_for_snapshots_));
}

DiskQuota::Reservation FolderQuota::reserve(Use use, uint64_t bytes) {
  if (!is_limited(use)) {
    store_disk_.keep_from_cache(static_cast<int64_t>(bytes));
    return {this, [this, bytes](const void*) { store_disk_.keep_from_cache(-static_cast<int64_t>(bytes)); }};
  }
  const std::lock_guard lock(mutex_);
  if (const uint64_t room = room_locked(use); bytes > room) {
    throw DiskFullError("{} bytes are needed, and this server's --disk leaves {} for {}", bytes, room,
                        use == Use::snapshot ? "more snapshots" : "answers");
  }
  store_disk_.count_as_used(static_cast<int64_t>(bytes));
  if (use == Use::snapshot) reserved_for_snapshots_ += bytes;
  return {this, [this, use, bytes](const void*) { release(use, bytes); }};
}

// A snapshot counts with its reserved size until the next measurement finds its true one.
void FolderQuota::release(Use use, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  store_disk_.count_as_used(-static_cast<int64_t>(bytes));
  if (use != Use::snapshot) return;
  reserved_for_snapshots_ -= bytes;
  finished_snapshot_bytes_ += bytes;
  snapshot_bytes_ += bytes;
  update_store_limit();
}

}  // namespace driftwell
