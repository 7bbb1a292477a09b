// Where an output really goes, for writers that make a file under another name and rename it once it is whole.
#pragma once

#include <filesystem>
#include <functional>
#include <ostream>

#include "base/errors.h"

namespace driftwell {

// A rename would replace a link or a device itself. So this follows links, and throws InputError for all but a regular
// file or a free name.
std::filesystem::path destination_for(const std::filesystem::path& path);

// Makes a file's contents, or a folder's names, durable. Throws DataError with the system's reason.
void sync_path(const std::filesystem::path& path);

// A free, hidden name beside an output's final one. The file of that name is removed unless it has been published.
// Throws DataError with the system's reason.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& destination);
  Draft(const Draft&) = delete;
  ~Draft();

  const std::filesystem::path& path() const { return path_; }
  void sync() const;
  // Gives the file its final name.
  void publish();
  // Makes the new name durable.
  void sync_folder() const;

 private:
  std::filesystem::path destination_;
  std::filesystem::path path_;
};

// Writes an output that appears under its name only once it is whole and synced. After any failure, an earlier file of
// that name is as it was. Throws InputError if the file cannot be created, and DiskError after that.
void write_output(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write);

}  // namespace driftwell
