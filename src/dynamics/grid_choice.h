// Chooses the integer grids from the input, so that users pick no box, and puts values on them.
#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "world/physics.h"

namespace driftwell {

// What the choice depends on. None of it may depend on the order of the particles.
struct InputExtent {
  uint64_t count = 0;
  Vector low{};
  Vector high{};
  double size = 0;           // The radius that holds about half of the particles; 0 if they all coincide.
  double top_speed = 0;      // Along any one axis.
  double total_mass = 0;     // Within a factor of two.
  double lightest_mass = 0;  // Of those that have any.

  struct Body {
    Vector position;
    double mass;
  };
  static constexpr size_t kSampleSize = 256;
  // Of a file: its heaviest particle, and then about that many others that are drawn evenly. A model has none.
  std::vector<Body> sample;
  double weak_kick = INFINITY;       // One that must be resolved besides the ordinary ones: see formats/weak_kicks.h.
  double cancelled_kick = INFINITY;  // One that is resolved as far as that costs no range which the run may need.
};

// Rounding a kick to the velocity grid errs by about half a unit. From this size on, that is under half of the error
// allowed.
inline double least_kick_in_units(const Physics& physics) { return 1 / physics.accuracy; }

// Uses the softening, dt, G, accuracy, version and external potentials of `physics`; the sign of dt makes no
// difference. All units are powers of two. Throws InputError if no 64-bit grid can both hold and resolve the input.
Grid choose_grid(const InputExtent& extent, const Physics& physics);

namespace detail {
inline std::optional<int64_t> nearest_integer(double units) {
  return std::abs(units) < 0x1p63 ? std::optional<int64_t>(std::llrint(units)) : std::nullopt;
}
}  // namespace detail

// The nearest integers, or nothing for a value that is off the grid or over 2^63 units from its centre.
inline std::optional<int64_t> position_on_grid(const Grid& grid, int axis, double position) {
  const auto offset = detail::nearest_integer((position - grid.position_origin[axis]) / grid.position_unit);
  if (!offset || *offset > INT64_MAX - Grid::kPositionCentre) return std::nullopt;
  return Grid::kPositionCentre + *offset;
}
inline std::optional<int64_t> velocity_on_grid(const Grid& grid, double velocity) {
  return detail::nearest_integer(velocity / grid.velocity_unit);
}

}  // namespace driftwell
