// What a disk does to the real files of folders.h. The linker sends the product's calls of `fsync` and `write` here, so
// this knows what is durable, and can refuse more.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>

#include "base/bytes.h"
#include "tests/sim/chance.h"

namespace driftwell::sim {

// For all files beneath one folder.
class FileFaults {
 public:
  explicit FileFaults(std::filesystem::path root);
  FileFaults(const FileFaults&) = delete;
  ~FileFaults();

  // Those of the folder in which the file lies, or null.
  static FileFaults* of(const std::filesystem::path& file);

  // Each folder may go back to the names that it had at its last sync. Each file may lose or tear what was not synced.
  void cut_power(Chance& chance);
  // Flips one bit of some file, if there is any, and returns its path.
  std::filesystem::path rot(Chance& chance);
  // For files that the simulator itself has put there.
  void take_all_as_durable();
  // Returns false, and loses what is new, if the file has grown on a full disk. That is how the writers that are not
  // linked statically, such as HDF5, learn of it.
  bool sync(const std::filesystem::path& path);

  bool is_full = false;

 private:
  using Names = std::map<std::filesystem::path, ino_t>;

  static Names files_in(const std::filesystem::path& folder);
  std::map<std::filesystem::path, Names> folders() const;

  const std::filesystem::path root_;
  std::map<ino_t, Bytes> durable_contents_;
  std::map<std::filesystem::path, Names> durable_names_;  // By their folders.
};

}  // namespace driftwell::sim
