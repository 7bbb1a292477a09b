// Energy, momentum and angular momentum in mid-step, summed so that the order of particles and slices cannot show.
#pragma once

#include <array>

#include "world/physics.h"

namespace driftwell {

// In the user's units.
struct Conserved {
  double kinetic = 0;
  double potential = 0;
  std::array<double, 3> momentum{};
  std::array<double, 3> angular_momentum{};
  double advised_dt = 0;  // The longest step that suits the accelerations.
};

// Partial sums. Addition is exactly associative and commutative.
class Diagnostics {
 public:
  Diagnostics& operator+=(const Diagnostics& other);
  Conserved result(const Physics& physics) const;

  Bytes encode() const;
  static Diagnostics decode(ByteView bytes);  // Throws DataError.
};

}  // namespace driftwell
