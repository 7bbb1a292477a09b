#include "cosmology/box_physics.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace driftwell {
namespace {

// No particle moves at 256 times the Hubble flow across the box, and the first kicks of a coarse box are still 10,000
// units.
constexpr int kMomentumBits = 42;
constexpr int kBitsInSoftening = 14;

}  // namespace

double BoxPhysics::G() const {
  return 3 * universe.omega_matter * hubble * hubble * side * side * side / (8 * std::numbers::pi * mass);
}

double BoxPhysics::position_unit() const { return std::ldexp(side, -bits); }

double BoxPhysics::momentum_unit() const { return std::ldexp(hubble * side, -kMomentumBits); }

Softenings BoxPhysics::softening_at(double a) const {
  Softenings lengths = softening;
  for (int type = 0; type < kTypes; ++type) {
    if (physical_softening[type] > 0) lengths[type] = std::min(lengths[type], physical_softening[type] / a);
  }
  return lengths;
}

PeriodicSettings BoxPhysics::gravity_at(double a) const {
  const Grid grid{.position_unit = position_unit(), .mass_scale = std::ldexp(1.0, std::ilogb(mass))};
  return {{.softening = softening_at(a), .G = G(), .accuracy = accuracy, .grid = grid, .version = version},
          bits,
          displacement_over_a * a};
}

int bits_for(const BoxPhysics& physics) {
  int bits = BoxPhysics::kFewestBits;
  for (const double length : physics.softening_at(1)) {
    if (length > 0) bits = std::max(bits, std::ilogb(physics.side / length) + 1 + kBitsInSoftening);
  }
  return bits;
}

}  // namespace driftwell
