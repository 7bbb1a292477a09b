// One galaxy as a part of a model's recipe. Reading it and adding it to a recipe take about a millisecond, so the
// leader of a pool can do so. Its equilibrium is found only when its first particle is drawn, or when it is checked.
#pragma once

#include "dynamics/galaxy/shape.h"
#include "dynamics/recipe.h"

namespace driftwell::galaxy {

// The spline's greatest acceleration is 0.34 G m / softening^2.
constexpr double kSplinePeakAcceleration = 0.34;
constexpr double kNeighboursOnOneSide = 5;  // With fewer, the step was over the advised one in cored models.

struct GalaxyDescription {
  // Reads the shape, the orientation and the fraction of particles that are stars. Throws InputError.
  static GalaxyDescription read(KeyValues& given, const DefaultUnits& units);

  // It follows the galaxy's smallest lengths, and the spacing of its particles.
  double default_softening() const;
  // The mass within each radius, for each component.
  std::vector<Profile> mass_profiles() const;

  std::string subject;  // Starts the messages about it.
  GalaxyShape shape;
  double star_fraction = 0;
  Placement placement;
  uint64_t count = 0;
  uint64_t number = 0;  // Its label in the IDs.
};

// A softening belongs to a type of particle. A companion that needs a far smaller one than the heaviest galaxy is
// *fine*, and with `apart` it shares no type but the black holes' with a galaxy that is not.
enum class FineCompanions : uint8_t { apart, shared };

// The default softening of a type is the smallest that suits any of its galaxies, unless `given` has another. Throws
// InputError.
Recipe recipe_of_galaxies(const std::vector<GalaxyDescription>& galaxies, KeyValues& given, double G,
                          FineCompanions companions = FineCompanions::shared);

// Reads `inclination` and `node`.
Placement read_orientation(KeyValues& given);

// Reads an angle in degrees, which is 0 by default.
portable::Direction read_angle(KeyValues& given, const std::string& key);

}  // namespace driftwell::galaxy
