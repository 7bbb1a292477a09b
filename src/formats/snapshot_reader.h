// A whole snapshot: finds its format and its other files, and checks that they belong together.
#pragma once

#include <filesystem>
#include <vector>

#include "formats/mass_source.h"
#include "formats/snapshot_file.h"

namespace driftwell {

// Throws InputError, with the name of the file at fault. Keeps no file open.
class SnapshotReader {
 public:
  SnapshotReader(const std::filesystem::path& first_file, MassSource masses);

  // That of the first file, with the counts of them all.
  const SnapshotHeader& header() const { return header_; }

  // Gives every particle once. Positions, velocities and masses are finite, and no mass is negative.
  // `after_file` is called at the end of each file.
  void read(const BatchSink& sink, const std::function<void(const std::filesystem::path&)>& after_file = {}) const;

 private:
  std::vector<std::filesystem::path> paths_;
  SnapshotHeader header_;
  MassSource masses_;
};

// Goes through one file, given a `first` of 0 and a new batch. Returns false at the end. Throws DataError.
bool read_next_batch(SnapshotFile& file, uint64_t& first, Batch& batch, MassSource masses = MassSource::both);

}  // namespace driftwell
