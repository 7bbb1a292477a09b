// Small whole files, such as keys and tokens, and the layout of a server's folder.
#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "base/bytes.h"

namespace driftwell {

// What PosixDisk manages: slices, promises and commits.
inline std::filesystem::path store_folder(const std::filesystem::path& server_dir) { return server_dir / "store"; }
// The digest of every step of every run.
inline std::filesystem::path digests_folder(const std::filesystem::path& server_dir) { return server_dir / "digests"; }
// The series that clients have asked for, and their rows.
inline std::filesystem::path series_folder(const std::filesystem::path& server_dir) { return server_dir / "series"; }
// Where large answers are put together.
inline std::filesystem::path scratch_folder(const std::filesystem::path& server_dir) { return server_dir / "scratch"; }

// Owns a file descriptor, or is negative.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

// Throws InputError.
std::string read_file(const std::filesystem::path& path);

// Replaces the file atomically and durably. Only its owner can ever read it. Throws DiskError.
void write_secret(const std::filesystem::path& path, ByteView contents);

// Makes the folder, and keeps other processes from locking it while the result lives. Throws InputError if one has.
Descriptor lock_folder(const std::filesystem::path& folder);
bool folder_is_locked(const std::filesystem::path& folder);
// Any number of processes can mark a folder at once, each while its result lives. A missing folder is not marked.
Descriptor mark_folder(const std::filesystem::path& folder);
bool folder_is_marked(const std::filesystem::path& folder);

// Whether the folder, which need not exist yet, is on a file system that a power cut empties.
bool is_in_memory(std::filesystem::path folder);

}  // namespace driftwell
