// A folder on a real disk. Writes bypass the page cache where the file system allows it, which takes a thirtieth of
// the CPU time, and keeps a server's slices from pushing its owner's files out of memory.
// Cache files (env/cache_files.h) count as free space, and give way to all others.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "env/disk.h"
#include "platform/files.h"

namespace driftwell {

class PosixDisk final : public Disk {
 public:
  static constexpr uint64_t kSpareBytes = 16 << 20;  // Disk::Space::reserve is at least this on all but tiny disks.

  // Makes the folder if it is missing. A large append that would take it past `limit_bytes` fails; 0 is no limit.
  explicit PosixDisk(std::filesystem::path folder, uint64_t limit_bytes = 0);

  std::unique_ptr<Appender> create(const std::string& name) override;
  Bytes read(const std::string& name, uint64_t offset, size_t size) override;
  std::optional<uint64_t> size(const std::string& name) override;
  std::vector<std::string> list() override;
  void remove(const std::string& name) override;
  uint64_t bytes_written() const override { return written_; }
  uint64_t oldest_operation() const override;
  Space space() const override;

  // From now on a spare file occupies some room in the file system. It gives way to small writes that find no room, so
  // that the server can still vote and obey commands after something else has filled the file system. It takes back the
  // room of the files that are removed. It is larger than kSpareBytes if the file that may use it is, since that is
  // replaced by writing a second one beside it.
  void keep_spare_room();
  uint64_t spare_bytes() const { return spare_bytes_; }

  // For FolderQuota, which counts the files outside this folder. These three may block, to delete cache files.
  void set_limit(uint64_t bytes);
  void count_as_used(int64_t bytes);
  void keep_from_cache(int64_t bytes);
  uint64_t cached_bytes() const { return cached_bytes_; }

 private:
  class File;

  // Makes a system call that waits for the device, and lists it meanwhile. Leaves `errno` as the call has set it.
  template <class Call>
  auto operate(Call call);
  // Counts `bytes` more against the limit.
  void claim(uint64_t bytes, bool may_pass_limit);
  void claim_for_cache(const std::string& name, uint64_t bytes);
  bool has_room_in_cache(uint64_t bytes) const;
  // Deletes the first cache file, if its name comes before `before` or that is empty. Returns whether it did.
  bool evict_one(const std::string& before = {});
  void shrink_cache();
  void remove_cache_file(const std::string& name);
  // Asks the file system how much is free. Blocks.
  void measure_free_space();
  // The file system's figures leave out a user's quota, so that is learnt from probes, or from the write that meets it.
  void probe_quota(uint64_t free_in_file_system);
  void meet_quota(uint64_t unwritten_bytes);
  void set_quota(uint64_t bytes);
  uint64_t occupied_bytes() const;
  uint64_t left_of_quota() const;
  void grow_spare_room(uint64_t bytes);
  // Takes the present size of a file that may use the spare room.
  void note_user_of_spare_room(const std::string& name, uint64_t bytes);
  void forget_user_of_spare_room(const std::string& name);
  // Returns whether there was any.
  bool release_spare_room(uint64_t bytes);

  std::filesystem::path folder_;
  Descriptor directory_;
  std::atomic<uint64_t> limit_bytes_;
  std::atomic<int64_t> used_ = 0;
  std::atomic<uint64_t> written_ = 0;
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> quota_bytes_ = UINT64_MAX;  // What `occupied_bytes` can reach.
  std::atomic<uint64_t> proven_bytes_ = 0;          // The last probe found room for this many.
  std::atomic<std::chrono::steady_clock::time_point> next_probe_{};
  std::shared_mutex probe_mutex_;  // Writes share it.
  std::atomic<bool> wants_spare_room_ = false;
  std::mutex spare_mutex_;  // Held while the spare file's size changes.
  std::atomic<uint64_t> spare_bytes_ = 0;
  std::atomic<uint64_t> wanted_spare_bytes_ = kSpareBytes;
  std::mutex users_mutex_;  // Guards the next. Never held while the disk is used.
  std::map<std::string, uint64_t> wanted_by_users_;
  std::mutex cache_mutex_;  // Guards the sizes of the cache files. Never held while the disk is used.
  std::map<std::string, uint64_t> cache_files_;
  std::atomic<uint64_t> cached_bytes_ = 0;  // Their sum. It is no part of `used_`.
  std::atomic<int64_t> kept_from_cache_ = 0;
  mutable std::mutex operations_mutex_;  // Guards the two below.
  std::set<uint64_t> operations_;        // Those under way.
  uint64_t last_operation_ = 0;
  mutable std::atomic<uint64_t> oldest_operation_ = 0;  // When it was last looked up.
};

}  // namespace driftwell
