#include "platform/etcd/etcd_folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/etcd/params.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemory = "/dev/shm";
constexpr std::string_view kPrefixInMemory = "driftwell-etcd-";

bool has_room(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  return !error && space.available >= etcd_params::kFolderBytes;
}

// Negative unless the folder is this user's and nobody else has locked it.
Descriptor open_and_lock(const fs::path& folder) {
  Descriptor directory(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  const bool is_own = directory && ::fstat(directory.get(), &status) == 0 && status.st_uid == ::geteuid();
  return is_own && ::flock(directory.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(directory) : Descriptor();
}

fs::path make_folder(const fs::path& on_disk) {
  std::error_code ignored;
  fs::create_directories(on_disk.parent_path(), ignored);
  const bool fits_disk = has_room(on_disk.parent_path());
  if ((fits_disk || !has_room(kMemory)) && ::mkdir(on_disk.c_str(), S_IRWXU) == 0) return on_disk;

  std::string in_memory = fmt::format("{}/{}XXXXXX", kMemory, kPrefixInMemory);
  if (::mkdtemp(in_memory.data()) == nullptr) throw DiskError("cannot make {} or {}", on_disk.string(), in_memory);
  spdlog::warn("the disk has no room for etcd, so its data is kept in memory, in {}", in_memory);
  return in_memory;
}

}  // namespace

EtcdFolder::EtcdFolder(const fs::path& on_disk) {
  remove_leftovers(on_disk);
  path_ = make_folder(on_disk);
  directory_ = open_and_lock(path_);
  if (!directory_) throw DiskError("cannot open {}: {}", path_.string(), std::strerror(errno));
}

EtcdFolder::~EtcdFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

// An empty folder may be one that another server has just made and is about to lock.
void EtcdFolder::remove_leftovers(const fs::path& on_disk) {
  std::error_code ignored;
  fs::remove_all(on_disk, ignored);
  std::error_code error;
  for (fs::directory_iterator entry(kMemory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    if (!entry->path().filename().string().starts_with(kPrefixInMemory) || fs::is_empty(*entry, ignored)) continue;
    if (const Descriptor lock = open_and_lock(*entry)) fs::remove_all(*entry, ignored);
  }
}

std::string EtcdFolder::path_of(std::string_view name) const {
  return fmt::format("/proc/self/fd/{}/{}", directory_.get(), name);
}

}  // namespace driftwell
