// Finds the nucleus, the velocity and the mass profile of a galaxy from a file, so that it can be put on an orbit.
// The particles of an encounter depend on the result, so its bits never change within a physics version.
#pragma once

#include <optional>

#include "formats/initial_conditions.h"

namespace driftwell {

// Earlier versions draw particles by number, and take the velocity of the inner half of them all.
constexpr uint32_t kFirstVersionThatPlacesByMass = 11;

// A file may hold a settled host that cannot bind itself, and a bound clump off its centre. That is either a galaxy
// that needs an external halo, with a satellite, or the well mixed debris of a galaxy, with what is left of it.
enum class NucleusOf { host, clump };

struct MeasuredGalaxy {
  enum class Guess { none, host, undecided };
  Guess guess = Guess::none;  // Between a host and a clump.
  Vector nucleus{};
  Vector velocity{};
  Profile profile;
};

// Nothing if too few of its particles have mass. `version` is the physics version of the encounter.
std::optional<MeasuredGalaxy> measure_galaxy(const InitialConditions& galaxy, uint32_t version,
                                             std::optional<NucleusOf> choice);

// A particle in the user's units.
struct GalaxyParticle {
  Vector position;
  Vector velocity;
  double mass;
  double radius = 0;  // From the centre about which it was last sorted.

  static GalaxyParticle of(const Grid& grid, const Particles& particles, size_t index);
};

}  // namespace driftwell
