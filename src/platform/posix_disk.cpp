#include "platform/posix_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "env/cache_files.h"
#include "env/page_cache.h"

namespace driftwell {
namespace {

// Large enough to keep a disk busy, and small enough to stay in the CPU's cache between the copy and the write.
constexpr size_t kStagingBytes = 1 << 20;

constexpr const char* kSpareFile = "spare-room";

constexpr const char* kProbeFile = "quota-probe";

constexpr std::chrono::seconds kProbeQuotaEvery(30);
constexpr uint64_t kMostProbedBytes = 2ULL << 30;  // Four times the largest reserve.
constexpr int kBisectionsOfQuota = 6;

constexpr uint64_t kCapacityOverEmptyPart = 10;  // Cache files leave that part empty.

// A larger one would end the process.
uint64_t largest_file() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_FSIZE, &limit) == 0 ? limit.rlim_cur : UINT64_MAX;
}

bool is_full() { return errno == ENOSPC || errno == EDQUOT; }

[[noreturn]] void fail(const char* action, const std::filesystem::path& path) {
  if (is_full()) throw DiskFullError("the disk is full: cannot {} {}", action, path.string());
  throw DiskError("cannot {} {}: {}", action, path.string(), std::strerror(errno));
}

// A bad sector gives EIO, or one of the others where the file system or the device keeps checksums.
[[noreturn]] void fail_to_read(const std::filesystem::path& path) {
  if (errno != EIO && errno != EBADMSG && errno != EUCLEAN && errno != EILSEQ && errno != ENODATA) fail("read", path);
  throw UnreadableError("cannot read {}: {}", path.string(), std::strerror(errno));
}

// Linux reports a failed writeback only once, and goes on serving the pages that it could not write. They are dropped,
// so that every later reader, in this process or the next, sees what the device has.
bool sync_data(int file) {
  if (::fdatasync(file) == 0) return true;
  const int error = errno;
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  errno = error;
  return false;
}

// A copy that is only read may lie on a file system that has nothing to sync.
bool has_nothing_to_sync() { return errno == EROFS || errno == EINVAL; }

// This thread's buffer, aligned as O_DIRECT demands.
char* staging() {
  struct alignas(Disk::kBlockBytes) Buffer {
    char bytes[kStagingBytes];
  };
  thread_local const std::unique_ptr<Buffer> buffer(new Buffer);
  return buffer->bytes;
}

}  // namespace

template <class Call>
auto PosixDisk::operate(Call call) {
  std::unique_lock lock(operations_mutex_);
  const auto listed = operations_.insert(++last_operation_).first;
  lock.unlock();
  const auto result = call();
  const int error = errno;
  lock.lock();
  operations_.erase(listed);
  lock.unlock();
  errno = error;
  return result;
}

uint64_t PosixDisk::oldest_operation() const {
  // A thread of low priority may hold the lock, and the loop must not wait for it.
  const std::unique_lock lock(operations_mutex_, std::try_to_lock);
  if (lock) oldest_operation_ = operations_.empty() ? 0 : *operations_.begin();
  return oldest_operation_;
}

class PosixDisk::File final : public Disk::Appender {
 public:
  File(PosixDisk& disk, const std::string& name)
      : disk_(disk),
        path_(disk.folder_ / name),
        file_(::open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)) {
    if (!file_) fail("create", path_);
    direct_ = ::fcntl(file_.get(), F_SETFL, O_DIRECT) == 0;
  }

  uint64_t append(std::span<const ByteView> parts) override {
    size_t total = 0;
    for (const ByteView part : parts) total += part.size();
    const uint64_t start = end_;
    claimed_end_ = start + padded(total);
    if (const std::string name = path_.filename(); is_cache_file(name)) {
      disk_.claim_for_cache(name, padded(total));
      write_parts(parts);
      disk_.measure_free_space();
      return start;
    }

    disk_.claim(padded(total), may_use_spare_room_);
    disk_.shrink_cache();
    try {
      write_parts(parts);
    } catch (const DiskError&) {
      disk_.used_ -= static_cast<int64_t>(start + padded(total) - end_);
      throw;
    }
    return start;
  }

  void sync() override {
    if (!disk_.operate([&] { return sync_data(file_.get()); })) fail("sync", path_);
    struct stat status {};
    if (::fstat(file_.get(), &status) == 0 && status.st_nlink == 0) throw DiskError("{} was deleted", path_.string());
    if (!named_ && ::fsync(disk_.directory_.get()) != 0) fail("sync", disk_.folder_);
    named_ = true;
    if (may_use_spare_room_) disk_.note_user_of_spare_room(path_.filename(), end_);
    disk_.measure_free_space();
  }

  void allow_spare_room() override { may_use_spare_room_ = true; }

 private:
  void write_parts(std::span<const ByteView> parts) {
    char* const buffer = staging();
    size_t filled = 0;
    for (ByteView part : parts) {
      while (!part.empty()) {
        const size_t size = part.copy(buffer + filled, kStagingBytes - filled);
        part.remove_prefix(size);
        filled += size;
        if (filled == kStagingBytes) write_blocks({buffer, std::exchange(filled, 0)});
      }
    }
    std::fill(buffer + filled, buffer + padded(filled), 0);
    write_blocks({buffer, padded(filled)});
  }

  void write_blocks(ByteView blocks) {
    // A program that keeps the file system full may take the released room first, so each try releases more.
    uint64_t to_release = blocks.size();
    for (size_t done = 0; done < blocks.size();) {
      const ssize_t count = disk_.operate([&] {
        const std::shared_lock no_probe(disk_.probe_mutex_);
        return ::pwrite(file_.get(), blocks.data() + done, blocks.size() - done, static_cast<off_t>(end_ + done));
      });
      if (count < 0 && errno == EDQUOT) disk_.meet_quota(claimed_end_ - end_ - done);
      if (count >= 0) {
        done += count;
      } else if (errno == EINVAL && std::exchange(direct_, false)) {
        ::fcntl(file_.get(), F_SETFL, 0);  // Some file systems accept the flag, and then refuse the write.
      } else if (is_full() && disk_.evict_one()) {
        continue;
      } else if (errno != EINTR && !(is_full() && may_use_spare_room_ &&
                                     disk_.release_spare_room(std::exchange(to_release, 2 * to_release)))) {
        fail("write", path_);
      }
    }
    end_ += blocks.size();
    disk_.written_ += blocks.size();
  }

  PosixDisk& disk_;
  std::filesystem::path path_;
  Descriptor file_;
  uint64_t end_ = 0;
  uint64_t claimed_end_ = 0;  // Of the append under way, which the disk already counts.
  bool direct_ = false;
  bool may_use_spare_room_ = false;
  bool named_ = false;  // Whether the folder's entry is durable.
};

PosixDisk::PosixDisk(std::filesystem::path folder, uint64_t limit_bytes)
    : folder_(std::filesystem::absolute(folder)), limit_bytes_(limit_bytes) {
  std::error_code error;
  const bool made = std::filesystem::create_directories(folder_, error);
  if (error) throw DiskError("cannot make {}: {}", folder_.string(), error.message());
  // A power cut must not take the new folder away, nor the server's own, which may be just as new.
  for (auto above = folder_.parent_path(); made && above.has_relative_path(); above = above.parent_path()) {
    const Descriptor parent(::open(above.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (parent && ::fsync(parent.get()) != 0 && !has_nothing_to_sync()) fail("sync", above);
  }
  directory_ = Descriptor(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_) fail("open", folder_);
  // The last process may have died between a write and its sync, and this one will count on all that it finds.
  for (const std::string& name : list()) {
    if (name == kSpareFile || name == kProbeFile) continue;
    if (is_cache_file(name)) {
      cached_bytes_ += cache_files_[name] = size(name).value_or(0);
      continue;
    }
    used_ += static_cast<int64_t>(size(name).value_or(0));
    const Descriptor file(::open((folder_ / name).c_str(), O_RDONLY | O_CLOEXEC));
    if (file && !sync_data(file.get()) && !has_nothing_to_sync()) fail("sync", folder_ / name);
  }
  if (::fsync(directory_.get()) != 0 && !has_nothing_to_sync()) fail("sync", folder_);
  measure_free_space();
}

Disk::Space PosixDisk::space() const {
  const auto used = static_cast<uint64_t>(std::max<int64_t>(used_, 0));
  const uint64_t limit = limit_bytes_;
  return {used, std::min(used + cached_bytes_ + free_bytes_, limit > 0 ? limit : UINT64_MAX)};
}

void PosixDisk::set_limit(uint64_t bytes) {
  limit_bytes_ = bytes;
  shrink_cache();
}

void PosixDisk::count_as_used(int64_t bytes) {
  used_ += bytes;
  if (bytes > 0) shrink_cache();
}

void PosixDisk::keep_from_cache(int64_t bytes) {
  kept_from_cache_ += bytes;
  if (bytes > 0) shrink_cache();
}

bool PosixDisk::has_room_in_cache(uint64_t bytes) const {
  const Space now = space();
  return now.used + cached_bytes_ + static_cast<uint64_t>(kept_from_cache_) + bytes <=
         now.capacity - now.capacity / kCapacityOverEmptyPart;
}

void PosixDisk::shrink_cache() {
  while (cached_bytes_ > 0 && !has_room_in_cache(0) && evict_one()) continue;
}

void PosixDisk::claim_for_cache(const std::string& name, uint64_t bytes) {
  while (!has_room_in_cache(bytes)) {
    if (!evict_one(name)) throw DiskFullError("{} has no room for more cache files", folder_.string());
  }
  const std::lock_guard lock(cache_mutex_);
  cache_files_[name] += bytes;
  cached_bytes_ += bytes;
}

bool PosixDisk::evict_one(const std::string& before) {
  std::unique_lock lock(cache_mutex_);
  if (cache_files_.empty() || (!before.empty() && cache_files_.begin()->first >= before)) return false;
  const std::string name = cache_files_.begin()->first;
  lock.unlock();
  remove_cache_file(name);
  return true;
}

// If the file cannot be deleted, the next measurement finds that its room is not free.
void PosixDisk::remove_cache_file(const std::string& name) {
  ::unlink((folder_ / name).c_str());
  const std::lock_guard lock(cache_mutex_);
  if (const auto removed = cache_files_.extract(name)) {
    free_bytes_ += removed.mapped();
    cached_bytes_ -= removed.mapped();
  }
}

void PosixDisk::keep_spare_room() {
  spare_bytes_ = size(kSpareFile).value_or(0);
  wants_spare_room_ = true;
  measure_free_space();
}

void PosixDisk::measure_free_space() {
  struct statvfs status {};
  if (::fstatvfs(directory_.get(), &status) != 0) return;
  const uint64_t in_file_system = uint64_t{status.f_bavail} * status.f_frsize;
  probe_quota(in_file_system);
  free_bytes_ = std::min(in_file_system, left_of_quota());
  if (free_bytes_ >= 4 * kSpareBytes) grow_spare_room(free_bytes_ - 3 * kSpareBytes);
  if (wants_spare_room_) shrink_cache();  // Otherwise this may be a program that only reads a server's folder.
}

uint64_t PosixDisk::occupied_bytes() const { return space().used + cached_bytes_ + spare_bytes_; }

uint64_t PosixDisk::left_of_quota() const {
  const uint64_t quota = quota_bytes_;
  return quota - std::min(quota, occupied_bytes());
}

void PosixDisk::set_quota(uint64_t bytes) {
  proven_bytes_ = bytes;
  next_probe_ = std::chrono::steady_clock::now() + kProbeQuotaEvery;
  if (quota_bytes_.exchange(bytes) == UINT64_MAX && bytes != UINT64_MAX)
    spdlog::info("A quota leaves {} about {} MB", folder_.string(), bytes / 1'000'000);
}

void PosixDisk::meet_quota(uint64_t unwritten_bytes) {
  const uint64_t occupied = occupied_bytes();
  set_quota(occupied - std::min(occupied, unwritten_bytes));
  free_bytes_ = 0;
  errno = EDQUOT;
}

// Disks that are wholly full have no room to compact their logs, so a quota must be known before it is met. As the
// folder grows, this makes sure that it could grow as much again. A known quota is tried now and then, since it may
// have been raised. A probe may take all that is left, so no write goes on meanwhile.
void PosixDisk::probe_quota(uint64_t free_in_file_system) {
  const uint64_t occupied = occupied_bytes(), ahead = std::min({occupied, kMostProbedBytes, largest_file()});
  const bool is_known = quota_bytes_ != UINT64_MAX;
  const bool is_due = is_known
                          ? std::chrono::steady_clock::now() >= next_probe_.load()
                          : limit_bytes_ == 0 && occupied > 2 * kSpareBytes && occupied + ahead / 2 > proven_bytes_;
  if (!is_due || !wants_spare_room_ || ahead > free_in_file_system / 2) return;
  const std::unique_lock no_writes(probe_mutex_, std::try_to_lock);
  if (!no_writes) return;

  const auto fits = [&](uint64_t bytes) {
    const Descriptor file(::open((folder_ / kProbeFile).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    const bool is_refused = (!file || ::fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) && errno == EDQUOT;
    ::unlink((folder_ / kProbeFile).c_str());
    return !is_refused;
  };
  if (fits(ahead)) {
    set_quota(occupied + ahead < quota_bytes_ ? quota_bytes_.load() : UINT64_MAX);
    proven_bytes_ = occupied + ahead;
    return;
  }
  uint64_t left = 0;
  for (int bisection = 1; bisection <= kBisectionsOfQuota; ++bisection) {
    if (fits(left + (ahead >> bisection))) left += ahead >> bisection;
  }
  set_quota(occupied + left);
}

void PosixDisk::grow_spare_room(uint64_t bytes) {
  if (!wants_spare_room_ || spare_bytes_ >= wanted_spare_bytes_) return;
  const std::lock_guard lock(spare_mutex_);
  const uint64_t wanted = std::min<uint64_t>(spare_bytes_ + bytes, wanted_spare_bytes_);
  if (wanted <= spare_bytes_) return;
  const Descriptor file(::open((folder_ / kSpareFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return;
  if (::fallocate(file.get(), 0, 0, static_cast<off_t>(wanted)) == 0) {
    spare_bytes_ = wanted;
  } else if (errno == EOPNOTSUPP) {
    wants_spare_room_ = false;
  }
}

void PosixDisk::note_user_of_spare_room(const std::string& name, uint64_t bytes) {
  constexpr uint64_t kStep = kSpareBytes / 4;  // At least one more is left for the appends that follow a rewrite.
  const uint64_t wanted = std::max(kSpareBytes, (bytes / kStep + 2) * kStep);
  const std::lock_guard lock(users_mutex_);
  wanted_by_users_[name] = wanted;
  if (wanted > wanted_spare_bytes_) wanted_spare_bytes_ = wanted;
}

void PosixDisk::forget_user_of_spare_room(const std::string& name) {
  uint64_t wanted = kSpareBytes;
  {
    const std::lock_guard lock(users_mutex_);
    if (wanted_by_users_.erase(name) == 0) return;
    for (const auto& [user, bytes] : wanted_by_users_) wanted = std::max(wanted, bytes);
    wanted_spare_bytes_ = wanted;
  }
  if (const uint64_t had = spare_bytes_; had > wanted) release_spare_room(had - wanted);
}

// Only what the write needs is given up, since the program that filled the file system would take the rest at once.
bool PosixDisk::release_spare_room(uint64_t bytes) {
  std::unique_lock lock(spare_mutex_);
  const uint64_t had = size(kSpareFile).value_or(0);
  const Descriptor file(::open((folder_ / kSpareFile).c_str(), O_WRONLY | O_CLOEXEC));
  spare_bytes_ = had - std::min(had, bytes);
  const bool released = had > 0 && file && ::ftruncate(file.get(), static_cast<off_t>(spare_bytes_)) == 0;
  if (released) ::fsync(file.get());  // A journalling file system frees the blocks only then.
  lock.unlock();
  measure_free_space();
  errno = ENOSPC;
  return released && spare_bytes_ < had;
}

void PosixDisk::claim(uint64_t bytes, bool may_pass_limit) {
  const uint64_t limit = limit_bytes_;
  if ((used_ += static_cast<int64_t>(bytes)) <= static_cast<int64_t>(limit) || limit == 0) return;
  // A folder may be over a limit that its owner has lowered. The metadata log must go on even then, whatever its size,
  // and so must small records such as the digests.
  if (may_pass_limit || bytes <= kStagingBytes) return;
  used_ -= static_cast<int64_t>(bytes);
  throw DiskFullError("the disk is full: {} has the {} bytes that its owner's limit leaves it", folder_.string(),
                      limit);
}

std::unique_ptr<Disk::Appender> PosixDisk::create(const std::string& name) {
  remove(name);
  return std::make_unique<File>(*this, name);
}

Bytes PosixDisk::read(const std::string& name, uint64_t offset, size_t size) {
  measure_free_space();  // The store reads every second, to check for damage, even when it writes nothing.
  const auto path = folder_ / name;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return {};
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) fail_to_read(path);
  const auto length = static_cast<uint64_t>(status.st_size);
  if (offset >= length) return {};
  size = std::min<uint64_t>(size, length - offset);

  // A larger page could be cached while a direct append changes it.
  const bool may_cache = CachedReads::are_allowed() && std::cmp_less_equal(::getpagesize(), kBlockBytes);
  if (may_cache) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);  // Other slices' records follow.
  // Direct reads also make a scrub check the disk, and not the kernel's copy of it.
  bool direct = !may_cache && ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
  char* const buffer = staging();
  Bytes bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const uint64_t at = offset + bytes.size();
    const size_t lead = at % kBlockBytes;
    const size_t wanted = std::min(kStagingBytes, padded(lead + size - bytes.size()));
    const ssize_t count = operate([&] { return ::pread(file.get(), buffer, wanted, static_cast<off_t>(at - lead)); });
    if (count >= 0) {
      if (static_cast<size_t>(count) <= lead) break;
      bytes.append(buffer + lead, std::min(count - lead, size - bytes.size()));
    } else if (errno == EINVAL && std::exchange(direct, false)) {
      ::fcntl(file.get(), F_SETFL, 0);
    } else if (errno != EINTR) {
      fail_to_read(path);
    }
  }
  return bytes;
}

std::optional<uint64_t> PosixDisk::size(const std::string& name) {
  struct stat status {};
  if (::stat((folder_ / name).c_str(), &status) == 0) return status.st_size;
  if (errno != ENOENT) fail("examine", folder_ / name);
  return std::nullopt;
}

std::vector<std::string> PosixDisk::list() {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(folder_)) names.push_back(entry.path().filename());
  } catch (const std::filesystem::filesystem_error& error) {
    throw DiskError("cannot list {}: {}", folder_.string(), error.code().message());
  }
  std::sort(names.begin(), names.end());
  return names;
}

void PosixDisk::remove(const std::string& name) {
  if (is_cache_file(name)) return remove_cache_file(name);
  const uint64_t freed = size(name).value_or(0);
  if (::unlink((folder_ / name).c_str()) == 0) {
    used_ -= static_cast<int64_t>(freed);
    forget_user_of_spare_room(name);
    if (wants_spare_room_ && spare_bytes_ < wanted_spare_bytes_) ::fsync(directory_.get());
    grow_spare_room(freed);
    measure_free_space();
  } else if (errno != ENOENT) {
    fail("remove", folder_ / name);
  }
}

}  // namespace driftwell
