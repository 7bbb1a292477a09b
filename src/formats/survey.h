// A first pass over a snapshot's particles, to learn what the choice of grid and the first cuts need. The result does
// not depend on their order, or on how they are split into files.
#pragma once

#include <vector>

#include "dynamics/grid_choice.h"
#include "formats/snapshot_file.h"

namespace driftwell {

class Survey {
 public:
  struct Specimen {
    uint64_t lot;  // A hash of the ID. The particles with the lowest are kept.
    uint64_t id;
    Vector position;
    double mass;
    Vector velocity;
  };
  static constexpr size_t kSpecimens = 1 << 16;

  Survey();

  void add(const Batch& batch);

  // Call these after the last `add`.
  const std::vector<Specimen>& specimens();
  InputExtent extent();

 private:
  static constexpr size_t kExponents = 2048;

  void keep_lowest_lots();

  InputExtent extent_;
  // By binary exponent, because a floating-point sum would depend on the order.
  std::array<uint64_t, kExponents> mass_counts_{};
  Specimen heaviest_{.mass = -1};
  std::vector<Specimen> specimens_;
  uint64_t highest_lot_ = UINT64_MAX;
};

}  // namespace driftwell
