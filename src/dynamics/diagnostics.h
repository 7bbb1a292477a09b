// Energy, momentum and angular momentum in mid-step, summed so that the order of particles and slices cannot show.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "dynamics/reproducible_sum.h"
#include "gravity/force_pass.h"
#include "world/physics.h"

namespace driftwell {

// In the user's units.
struct Conserved {
  double kinetic = 0;
  double potential = 0;  // Includes the energy of the particles in any external potentials.
  // What an error of the energy is measured against: the kinetic energy, or that which the virial theorem asks for if
  // it is greater. Unlike the total, it is never near 0 on a parabolic orbit, and ignores the depth of an external
  // well.
  double energy_scale = 0;
  std::optional<double> opening_energy;  // The total in the first substep, if the step has several.
  std::array<double, 3> momentum{};
  std::array<double, 3> angular_momentum{};  // About the origin of the user's coordinates.
  // The longest step that suits every particle, by GADGET's usual criterion, in every substep. Infinite if nothing
  // accelerates.
  double advised_dt = 0;
  // The particles whose kick was so weak that rounding it to the velocity grid took over half of the error allowed,
  // or whose force is itself in doubt (ForcePass::doubtful_forces). Each counts once. With substeps, this is the
  // greatest count of any of them.
  uint64_t coarse_kicks = 0;
};

// The step that GADGET's usual criterion allows a particle with this softening and acceleration.
double advised_time_step(double softening, double acceleration);
// A flattened logarithmic potential is a sheet that every orbit crosses. It pulls hardest at the sheet's own thickness,
// and this is the step that suits that at a distance from the centre. It is infinite for any other term.
double step_through_sheet(const ExternalPotential& term, double distance);

// Partial sums. Addition is exactly associative and commutative.
class Diagnostics {
 public:
  static constexpr size_t kBlockParticles = 512;
  using Velocities = std::array<std::array<int64_t, kBlockParticles>, 3>;

  // Of the particles in [begin, end), at most a block. `all_forces` are for the whole slice. They have just been kicked
  // from the velocities `before`, and have not drifted since. `doubtful` are places in the slice, rising.
  static Diagnostics measure(const Physics& physics, const Particles& particles, size_t begin, size_t end,
                             std::span<const Force> all_forces, const Velocities& before,
                             std::span<const uint32_t> doubtful);

  // Makes the advised step allow for a particle with this acceleration over its softening, in the user's units.
  void allow_for(const Physics& physics, double sharpness);

  Diagnostics& operator+=(const Diagnostics& other);  // Of other particles, in the same leapfrog steps.
  // Goes on to the next leapfrog step of a step, whose sums replace these. What shows a lack of accuracy stays.
  void add_substep(const Physics& physics, const Diagnostics& next);
  Conserved result(const Physics& physics) const;

  Bytes encode() const;
  static Diagnostics decode(ByteView bytes);  // Throws DataError.

 private:
  enum Quantity {
    kKinetic,
    kPotential,
    kMomentum,
    kAngularMomentum = kMomentum + 3,
    kVirial = kMomentum + 6,  // Of all forces. It is summed only with external potentials, and is the potential's else.
    kQuantities
  };

  std::array<ReproducibleSum, kQuantities> sums_;  // In the units of the grid and of a Force.
  std::array<ReproducibleSum, kPotential + 1> opening_sums_;
  bool has_begun_ = false;  // Whether add_substep has been called.
  double sharpest_ = 0;     // The greatest (acceleration / softening)^2.
  uint64_t coarse_kicks_ = 0;
  std::vector<uint64_t>
      earlier_coarse_kicks_;  // One for each substep, so that the greatest total is that of any split.
};

}  // namespace driftwell
