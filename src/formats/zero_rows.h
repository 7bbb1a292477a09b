// Finds tables that look half written. A writer that stops early leaves zeros, and no format records where it stopped.
// So the sign is a table that has values and then only zeros. One that is all zeros is a cold start, or holds tracers.
#pragma once

#include "formats/snapshot_file.h"

namespace driftwell {

class ZeroRowFinder {
 public:
  // Takes a snapshot's batches in the order of its files.
  void add(const Batch& batch);

  // Describes a table whose rows so far end in zeros that it gives no reason to expect. Ask at the end of each file.
  std::optional<std::string> find() const;

 private:
  struct Table {
    void add(const std::vector<double>& values, size_t columns);
    bool is_all_zeros() const { return zero_rows == rows; }
    bool ends_in_unexpected_zeros() const;

    uint64_t rows = 0;
    uint64_t zero_rows = 0;
    uint64_t last_zero_rows = 0;  // Those after the last row with a value.
  };

  std::array<Table, kTypes> coordinates_, velocities_, masses_;
};

}  // namespace driftwell
