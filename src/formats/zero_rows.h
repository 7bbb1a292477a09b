// Finds tables that look half written. A writer that stops early leaves zeros, and no format records where it stopped.
// So the sign is a table that has values and then only zeros. Where such zeros are also an ordinary set-up, as with
// tracers round a body, the particles' motions decide.
#pragma once

#include "formats/snapshot_file.h"

namespace driftwell {

class ZeroRowFinder {
 public:
  // `totals` counts the particles of all the snapshot's files.
  ZeroRowFinder(const TypeCounts& totals, const Physics& physics)
      : totals_(totals), G_(physics.G), has_external_(!physics.external.empty()) {}

  // Takes a snapshot's batches in the order of its files.
  void add(const Batch& batch);

  // Ask these at the end of each file.
  // Describes a table whose rows so far end in zeros that it gives no reason to expect.
  std::optional<std::string> find() const;
  // Says how zeros of this type are taken that are probably meant, but that a writer could also have left.
  std::optional<std::string> remark(int type) const;

 private:
  struct Table {
    void add(const std::vector<double>& values, size_t columns);
    bool is_all_zeros() const { return zero_rows == rows; }
    bool has_only_primaries() const;
    bool ends_in_unexpected_zeros() const;

    uint64_t rows = 0;
    uint64_t zero_rows = 0;
    uint64_t last_zero_rows = 0;  // Those after the last row with a value.
  };
  struct Type {
    Table coordinates, velocities, masses;
    double mass = 0;
    uint64_t stride = 1;
    std::vector<Vector> sampled_positions, sampled_velocities;  // Of the rows that are multiples of `stride`.
  };

  bool tracers_move_as_if_massive(int type) const;

  TypeCounts totals_;
  double G_;
  bool has_external_;
  std::array<Type, kTypes> types_;
};

}  // namespace driftwell
