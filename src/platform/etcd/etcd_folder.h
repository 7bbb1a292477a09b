// The working folder of one member of etcd, with its data and its sockets. It is new, only this user can enter it, and
// it goes when this object does.
#pragma once

#include <filesystem>

#include "platform/files.h"

namespace driftwell {

class EtcdFolder {
 public:
  // Makes the folder at `on_disk` if that file system has room for a member. Otherwise it makes one in memory, since
  // the pool needs etcd even to delete a run from a full disk. Throws DiskError.
  explicit EtcdFolder(const std::filesystem::path& on_disk);
  ~EtcdFolder();

  // Deletes the folder at `on_disk`, and those that crashed servers of this user have left in memory.
  static void remove_leftovers(const std::filesystem::path& on_disk);

  int descriptor() const { return directory_.get(); }
  // A short path through the descriptor, since a socket's path can have only 107 bytes.
  std::string path_of(std::string_view name) const;

 private:
  std::filesystem::path path_;
  Descriptor directory_;  // Locked, to show that the folder is in use.
};

}  // namespace driftwell
