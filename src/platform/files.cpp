#include "platform/files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <sstream>
#include <thread>

namespace driftwell {

Descriptor::~Descriptor() {
  if (fd_ >= 0) ::close(fd_);
}

std::string read_file(const std::filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw InputError("cannot read {}: {}", path.string(), std::strerror(errno));
  std::ostringstream contents;
  contents << file.rdbuf();
  return contents.str();
}

void write_secret(const std::filesystem::path& path, ByteView contents) {
  std::string draft = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));  // Made with mode 0600.
  const bool written = file &&
                       ::write(file.get(), contents.data(), contents.size()) == static_cast<ssize_t>(contents.size()) &&
                       ::fsync(file.get()) == 0 && ::rename(draft.c_str(), path.c_str()) == 0;
  if (!written) {
    const int cause = errno;
    if (file) ::unlink(draft.c_str());
    throw DiskError("cannot write {}: {}", path.string(), std::strerror(cause));
  }
  const Descriptor folder(::open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (folder) ::fsync(folder.get());
}

Descriptor lock_folder(const std::filesystem::path& folder) {
  // A process that was just killed holds its lock until the kernel has freed its memory.
  constexpr int kAttempts = 100;
  constexpr auto kPause = std::chrono::milliseconds(20);

  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw InputError("cannot make {}: {}", folder.string(), error.message());
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) throw InputError("cannot open {}: {}", folder.string(), std::strerror(errno));
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
    std::this_thread::sleep_for(kPause);
  }
  throw InputError("{} is in use by another process", folder.string());
}

bool folder_is_locked(const std::filesystem::path& folder) {
  const Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return lock && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0;
}

Descriptor mark_folder(const std::filesystem::path& folder) {
  Descriptor mark(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (mark) ::flock(mark.get(), LOCK_SH);
  return mark;
}

bool folder_is_marked(const std::filesystem::path& folder) {
  const Descriptor probe(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return probe && ::flock(probe.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool is_in_memory(std::filesystem::path folder) {
  struct statfs found {};
  while (::statfs(folder.c_str(), &found) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  return found.f_type == TMPFS_MAGIC || found.f_type == RAMFS_MAGIC;
}

}  // namespace driftwell
