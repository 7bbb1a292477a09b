// A whole snapshot: finds its format and its other files, and checks that they belong together.
#pragma once

#include <filesystem>
#include <vector>

#include "formats/mass_source.h"
#include "formats/snapshot_file.h"

namespace driftwell {

// Particles in the user's units, which can be read any number of times.
class ParticleSource {
 public:
  using FileCallback = std::function<void(const std::filesystem::path&)>;

  virtual ~ParticleSource() = default;

  // With the counts of all the particles.
  virtual const SnapshotHeader& header() const = 0;
  // Gives every particle once. Positions, velocities and masses are finite, and no mass is negative.
  // `after_file` may be unset. It is called at the end of each file that nobody else has checked.
  virtual void read(const BatchSink& sink, const FileCallback& after_file) const = 0;
  void read(const BatchSink& sink) const { read(sink, {}); }
};

// Throws InputError, with the name of the file at fault. Keeps no file open.
class SnapshotReader final : public ParticleSource {
 public:
  SnapshotReader(const std::filesystem::path& first_file, MassSource masses);

  const SnapshotHeader& header() const override { return header_; }
  void read(const BatchSink& sink, const FileCallback& after_file) const override;

 private:
  std::vector<std::filesystem::path> paths_;
  SnapshotHeader header_;
  MassSource masses_;
};

// Goes through one file, given a `first` of 0 and a new batch. Returns false at the end. Throws DataError.
bool read_next_batch(SnapshotFile& file, uint64_t& first, Batch& batch, MassSource masses = MassSource::both);

}  // namespace driftwell
