// Writes one "PartTypeN" group of a snapshot file, a buffer at a time.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "formats/hdf5.h"
#include "formats/snapshot_writer.h"

namespace driftwell {

class TypeWriter {
 public:
  // `options` must outlive this.
  TypeWriter(const hdf5::Handle& file, int type, const SnapshotOptions& options);

  // Takes particle `index`, and its force if there are any.
  void add(const Particles& particles, std::span<const Force> forces, size_t index);
  void finish();
  // In place of `finish`, for a group with no particles. It gets its tables, with no rows.
  void finish_empty();

 private:
  void flush(bool last);
  template <class T>
  void write(const char* name, size_t columns, std::vector<T>& values, bool last);

  const SnapshotOptions& options_;
  double potential_unit_;
  bool needs_density_;
  bool needs_smoothing_length_;
  hdf5::Handle group_;
  std::map<std::string, hdf5::Table> tables_;
  size_t written_ = 0;
  size_t buffered_ = 0;
  std::vector<double> coordinates_, velocities_, masses_, accelerations_, potentials_;
  std::vector<uint64_t> ids_;
  std::vector<int64_t> residuals_;
};

}  // namespace driftwell
