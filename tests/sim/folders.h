// The servers' files outside their stores: snapshots, digests and series. The product writes them through the operating
// system, so they are real files. Only file_faults.h makes them lose writes, rot or lack room.
#pragma once

#include <filesystem>
#include <map>

#include "base/bytes.h"

namespace driftwell::sim {

// It is in memory if the machine allows that, and goes with this object.
class TemporaryFolder {
 public:
  TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

using FolderContents = std::map<std::filesystem::path, Bytes>;

// Both take an empty path for a folder that is not simulated.
FolderContents contents_of(const std::filesystem::path& folder);
void put_back(const std::filesystem::path& folder, const FolderContents& contents);

}  // namespace driftwell::sim
