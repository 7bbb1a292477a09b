#include "formats/destination.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <optional>
#include <random>

namespace driftwell {
namespace {

namespace fs = std::filesystem;

DataError system_error(int number) { return DataError("{}", std::generic_category().message(number)); }

}  // namespace

void sync_path(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  // Some file systems, such as shared folders of virtual machines, have no way to sync a folder.
  std::error_code ignored;
  if (error != 0 && !(error == EINVAL && fs::is_directory(path, ignored))) throw system_error(error);
}

fs::path destination_for(const fs::path& path) {
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  if (!path.has_filename() || (fs::exists(status) && !fs::is_regular_file(status))) {
    throw InputError("cannot write {}: it is not a regular file", path.string());
  }
  if (!fs::is_symlink(path, error)) return path;
  fs::path target = fs::canonical(path, error);
  if (error) throw InputError("cannot write {}: it is a link to nothing", path.string());
  return target;
}

Draft::Draft(const fs::path& destination) : destination_(destination_for(destination)) {
  // The number is random because writers on different machines may share a folder, and have the same process ID.
  path_ = destination_.parent_path() /
          fmt::format(".{}.{}-{}.partial", destination_.filename().string(), ::getpid(), std::random_device()());
  const int descriptor = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  if (descriptor < 0) throw system_error(errno);
  ::close(descriptor);
  // That only gave a clear error. If the writer truncated the file, ext4 would write all of it out when it is closed.
  ::unlink(path_.c_str());
}

Draft::~Draft() { ::unlink(path_.c_str()); }

void Draft::sync() const { sync_path(path_); }

void Draft::publish() {
  if (::rename(path_.c_str(), destination_.c_str()) != 0) throw system_error(errno);
}

void Draft::sync_folder() const { sync_path(fs::absolute(path_).parent_path()); }

void write_output(const fs::path& path, const std::function<void(std::ostream&)>& write) {
  std::optional<Draft> draft;
  try {
    draft.emplace(path);
  } catch (const DataError& error) {
    throw InputError("cannot write {}: {}", path.string(), error.what());
  }
  std::ofstream file(draft->path(), std::ios::binary);
  write(file);
  file.close();
  try {
    if (!file) throw DataError("not all of it could be stored");
    draft->sync();
    draft->publish();
    draft->sync_folder();
  } catch (const DataError& error) {
    throw DiskError("cannot write {}: {}", path.string(), error.what());
  }
}

}  // namespace driftwell
