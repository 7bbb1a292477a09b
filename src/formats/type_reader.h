// Reads one "PartTypeN" group of a snapshot file, under the names and in the shapes that other codes give its tables.
// Everything here throws DataError.
#pragma once

#include <span>
#include <string>

#include "formats/hdf5.h"
#include "formats/snapshot_file.h"

namespace driftwell {

// A table with so many values for each particle. It may also be one flat list, or be transposed, as Fortran, Julia and
// MATLAB write it.
class ParticleTable {
 public:
  ParticleTable(const hdf5::Handle& group, const std::string& group_name, const std::string& name, uint64_t count,
                size_t columns);

  const hdf5::Table& stored() const { return table_; }
  const std::string& path() const { return path_; }
  template <class T>
  void read(uint64_t first, std::span<T> values) const;

 private:
  hdf5::Table table_;
  std::string path_;
  size_t columns_;
  bool is_transposed_ = false;
};

class TypeReader {
 public:
  TypeReader(const hdf5::Handle& group, const std::string& name, int type, const SnapshotHeader& header);

  void read(uint64_t first, Batch& batch) const;
  // Whether the attributes of its coordinates say that they are comoving.
  bool is_comoving() const;

 private:
  // PKDGRAV lists each different mass once. Either each particle names its class, or the classes are ranges of IDs.
  struct Classes {
    std::vector<double> masses;
    std::vector<uint64_t> first_ids;
    std::optional<ParticleTable> of_particles;
  };

  void read_ids(uint64_t first, std::vector<uint64_t>& ids) const;
  void read_masses(uint64_t first, Batch& batch) const;

  ParticleTable coordinates_, velocities_;
  std::optional<ParticleTable> ids_, masses_;
  uint64_t first_id_ = 0;  // Without a table, the IDs count from this.
  double common_mass_;
  Classes classes_;
  std::optional<hdf5::Table> residuals_;
};

// For a group that the header does not count, whose particles would otherwise be dropped without a word.
void require_no_particles(const hdf5::Handle& group, const std::string& name);

}  // namespace driftwell
