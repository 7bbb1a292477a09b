#include "dynamics/galaxy/models.h"

#include <cmath>

#include "dynamics/galaxy/galaxy.h"

namespace driftwell::galaxy {
namespace {

constexpr double kMaxGalaxies = 16;
constexpr double kFarthest = 1e12;  // Also the greatest speed.

// A close parabolic passage, from where the dense parts of two haloes like the Milky Way's do not yet overlap.
constexpr double kPericentre = 10;
constexpr double kEccentricity = 1;
constexpr double kSeparation = 150;

struct State {
  Vector position{};
  Vector velocity{};
};

void shift(Placement& placement, const State& by, double factor) {
  for (int axis = 0; axis < 3; ++axis) {
    placement.centre[axis] += factor * by.position[axis];
    placement.motion[axis] += factor * by.velocity[axis];
  }
}

State read_centre_of_mass(KeyValues& given) {
  State state;
  for (int axis = 0; axis < 3; ++axis) {
    const std::string name(1, "xyz"[axis]);
    state.position[axis] = given.number(name, 0, -kFarthest, kFarthest);
    state.velocity[axis] = given.number("v" + name, 0, -kFarthest, kFarthest);
  }
  return state;
}

struct Orbit {
  double pericentre = kPericentre;
  double eccentricity = kEccentricity;
  double separation = 0;  // At the start. 0 if it has not been given.

  // Returns this orbit with whatever `given` changes.
  Orbit read(KeyValues& given) const {
    return {given.number("pericentre", pericentre, 1e-12, kFarthest),
            given.number("eccentricity", eccentricity, 0, 100),
            given.number("separation", separation, 1e-12, kFarthest)};
  }
};

// The state of a galaxy relative to those before it, on its way in. `gm` is G times the mass of them all. Unless the
// orbit is turned, its angular momentum points along z and its pericentre lies on the x axis.
State read_approach(KeyValues& given, const Orbit& usual, double gm) {
  const Orbit orbit = usual.read(given);
  const double e = orbit.eccentricity;
  const double semi_latus_rectum = orbit.pericentre * (1 + e);
  const double apocentre = e < 1 ? semi_latus_rectum / (1 - e) : INFINITY;
  const double separation =
      orbit.separation > 0 ? orbit.separation : std::min(std::max(kSeparation, orbit.pericentre), apocentre);
  constexpr double kRounding = 1e-9;  // An apocentre that the user worked out may differ from ours in its last digits.
  if (separation < orbit.pericentre || separation > apocentre * (1 + kRounding)) {
    throw given.error("its orbit never has the separation {:g}: its pericentre is {:g} and its apocentre {:g}",
                      separation, orbit.pericentre, apocentre);
  }
  const double cos = e > 0 ? std::clamp((semi_latus_rectum / separation - 1) / e, -1.0, 1.0) : 1;
  const double sin = -std::sqrt(1 - cos * cos);
  const double speed = std::sqrt(gm / semi_latus_rectum);

  const portable::Direction argument = read_angle(given, "orbit_argument");
  const Placement plane{.tilt = read_angle(given, "orbit_inclination"), .node = read_angle(given, "orbit_node")};
  const auto turned = [&](const Vector& v) { return plane.rotate(Placement{.node = argument}.rotate(v)); };
  return {turned({separation * cos, separation * sin, 0}), turned({-speed * sin, speed * (e + cos), 0})};
}

// Galaxies that have no count of their own share the rest of the model's particles in proportion to their masses.
void share_particles(std::vector<GalaxyDescription>& galaxies, const KeyValues& given, uint64_t count) {
  uint64_t taken = 0;
  std::vector<GalaxyDescription*> sharing;
  double sharing_mass = 0;
  for (GalaxyDescription& galaxy : galaxies) {
    taken += galaxy.count;
    if (galaxy.count > 0) continue;
    sharing.push_back(&galaxy);
    sharing_mass += galaxy.shape.mass();
  }
  if (sharing.empty() ? given.has("n") && taken != count : taken >= count) {
    throw given.error("n is the number of all particles and is {}, but the galaxies' own n add up to {}", count, taken);
  }
  if (static_cast<double>(taken) > kMaxModelParticles)
    throw given.error("it has over {:g} particles", kMaxModelParticles);
  if (sharing.empty()) return;

  const uint64_t rest = count - taken;
  uint64_t left = rest;
  for (GalaxyDescription* galaxy : sharing) {
    const double share = static_cast<double>(rest) * galaxy->shape.mass() / sharing_mass;
    galaxy->count = galaxy == sharing.back() ? left : std::min(left, static_cast<uint64_t>(share + 0.5));
    left -= galaxy->count;
  }
}

}  // namespace

Recipe single_galaxy(KeyValues& given, uint64_t count, double G) {
  GalaxyDescription galaxy = GalaxyDescription::read(given);
  galaxy.count = count;
  shift(galaxy.placement, read_centre_of_mass(given), 1);
  return recipe_of_galaxies({galaxy}, given, G);
}

Recipe encounter(KeyValues& given, uint64_t count, double G) {
  const uint64_t number_of_galaxies = given.whole("galaxies", 2, 1, kMaxGalaxies);
  const Orbit usual_orbit = Orbit().read(given);

  std::vector<GalaxyDescription> galaxies;
  double mass_so_far = 0;  // Their centre of mass is kept at rest at the origin.
  for (uint64_t number = 1; number <= number_of_galaxies; ++number) {
    KeyValues own = given.take_group(fmt::format("{}.", number), fmt::format("galaxy {}", number));
    GalaxyDescription galaxy = GalaxyDescription::read(own);
    galaxy.number = number;
    galaxy.count = own.whole("n", 0, 1, kMaxModelParticles);
    const double mass = galaxy.shape.mass();
    if (number > 1) {
      const State approach = read_approach(own, usual_orbit, G * (mass_so_far + mass));
      for (GalaxyDescription& earlier : galaxies) shift(earlier.placement, approach, -mass / (mass_so_far + mass));
      shift(galaxy.placement, approach, mass_so_far / (mass_so_far + mass));
    }
    own.refuse_unknown();
    mass_so_far += mass;
    galaxies.push_back(std::move(galaxy));
  }

  const State centre_of_mass = read_centre_of_mass(given);
  for (GalaxyDescription& galaxy : galaxies) shift(galaxy.placement, centre_of_mass, 1);
  share_particles(galaxies, given, count);
  return recipe_of_galaxies(galaxies, given, G);
}

}  // namespace driftwell::galaxy
