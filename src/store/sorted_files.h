// Sorted slices (indexed_slice.h) in cache files, one for each. They only spare readers the work of sorting again.
// They never count as copies, are not synced, and may vanish at any time. Readers check each part against its checksum.
// Each begins with its own name, so one that has been given the contents of another is not believed.
#pragma once

#include <mutex>

#include "store/catalog.h"

namespace driftwell {

// Any thread. All but `has` and `list` block, and may throw DiskError.
class SortedFiles {
 public:
  using Key = std::pair<Version, SliceId>;

  explicit SortedFiles(Disk& disk) : disk_(disk) {}

  // Takes over the files of an earlier process that belong to a slice in the catalog, and deletes the others.
  void adopt(const Catalog& catalog);
  void write(const SliceInfo& info, ByteView bytes);
  // Nothing if the file is gone or too short for the offset. It is then no longer listed.
  std::optional<Bytes> read(const Key& key, uint64_t offset, size_t size);
  void remove(const Key& key);

  bool has(const Key& key) const { return name_of(key).has_value(); }
  std::vector<Key> list() const;

 private:
  std::optional<std::string> name_of(const Key& key) const;

  Disk& disk_;
  mutable std::mutex mutex_;  // Guards the names. Never held while the disk is used.
  std::map<Key, std::string> names_;
};

}  // namespace driftwell
