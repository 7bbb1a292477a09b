#include "tests/sim/file_faults.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>
#include <vector>

#include "query/answers/files.h"
#include "tests/sim/folders.h"

namespace driftwell::sim {
namespace {

namespace fs = std::filesystem;

std::map<fs::path, FileFaults*> by_root;

Bytes read_whole(const fs::path& path) {
  const OpenFile file(path);
  return file.read(0, file.size());
}

ino_t inode_of(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

fs::path path_of(int descriptor) {
  std::error_code unknown;
  return by_root.empty() ? fs::path() : fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), unknown);
}

}  // namespace

FileFaults::FileFaults(fs::path root) : root_(std::move(root)) { by_root[root_] = this; }

FileFaults::~FileFaults() { by_root.erase(root_); }

FileFaults* FileFaults::of(const fs::path& file) {
  for (fs::path above = file; above.has_relative_path(); above = above.parent_path()) {
    if (by_root.contains(above)) return by_root.at(above);
  }
  return nullptr;
}

FileFaults::Names FileFaults::files_in(const fs::path& folder) {
  Names names;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.is_regular_file()) names[entry.path()] = inode_of(entry.path());
  }
  return names;
}

std::map<fs::path, FileFaults::Names> FileFaults::folders() const {
  std::map<fs::path, Names> found;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root_, missing)) {
    if (entry.is_directory()) found[entry.path()] = files_in(entry.path());
  }
  return found;
}

bool FileFaults::sync(const fs::path& path) {
  if (fs::is_directory(path)) durable_names_[path] = files_in(path);
  if (!fs::is_regular_file(path)) return true;
  Bytes& durable = durable_contents_[inode_of(path)];
  const bool fits = !is_full || fs::file_size(path) <= durable.size();
  if (!fits) fs::resize_file(path, durable.size());
  durable = read_whole(path);
  return fits;
}

void FileFaults::take_all_as_durable() {
  durable_contents_.clear();
  durable_names_ = folders();
  for (const auto& [path, bytes] : contents_of(root_)) durable_contents_[inode_of(path)] = bytes;
}

// Drafts have random names, so no choice may depend on the order of the files in a folder.
void FileFaults::cut_power(Chance& chance) {
  std::map<ino_t, Bytes> written;
  for (const auto& [path, bytes] : contents_of(root_)) written[inode_of(path)] = bytes;
  FolderContents left;
  for (const auto& [folder, names] : folders()) {
    const double share = chance.among({0.0, chance.fraction(), 1.0});
    for (const auto& [path, inode] : chance.happens(0.5) ? names : durable_names_[folder]) {
      const auto reached = static_cast<size_t>(share * static_cast<double>(written[inode].size()));
      (left[path] = durable_contents_[inode]).replace(0, reached, written[inode], 0, reached);
    }
  }
  put_back(root_, left);
  take_all_as_durable();
}

fs::path FileFaults::rot(Chance& chance) {
  std::vector<std::vector<fs::path>> kinds;
  for (const auto& [folder, names] : folders()) {
    std::vector<fs::path> files;
    for (const auto& [path, inode] : names) {
      if (path.extension() != ".partial" && fs::file_size(path) > 0) files.push_back(path);
    }
    if (!files.empty() && folder.filename() != "scratch") kinds.push_back(std::move(files));
  }
  if (kinds.empty()) return {};
  fs::path path = chance.among(chance.among(kinds));
  Bytes bytes = read_whole(path);
  char& byte = bytes[chance.below(bytes.size())];
  byte = static_cast<char>(byte ^ 1 << chance.below(8));
  const fs::file_time_type written_at = fs::last_write_time(path);
  std::fstream(path, std::ios::binary | std::ios::in | std::ios::out) << bytes;
  fs::last_write_time(path, written_at);
  durable_contents_[inode_of(path)] = bytes;
  return path;
}

}  // namespace driftwell::sim

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap asks for these names.
extern "C" {
int __real_fsync(int descriptor);
ssize_t __real_write(int descriptor, const void* bytes, size_t size);

int __wrap_fsync(int descriptor) {
  const std::filesystem::path path = driftwell::sim::path_of(descriptor);
  auto* faults = driftwell::sim::FileFaults::of(path);
  if (!faults || faults->sync(path)) return __real_fsync(descriptor);
  errno = ENOSPC;
  return -1;
}

ssize_t __wrap_write(int descriptor, const void* bytes, size_t size) {
  const auto* faults = driftwell::sim::FileFaults::of(driftwell::sim::path_of(descriptor));
  if (!faults || !faults->is_full) return __real_write(descriptor, bytes, size);
  errno = ENOSPC;
  return -1;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
