#include "dynamics/galaxy/models.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "dynamics/external_field.h"
#include "dynamics/galaxy/galaxy.h"
#include "dynamics/galaxy/orbit.h"
#include "dynamics/galaxy_ids.h"

namespace driftwell::galaxy {
namespace {

constexpr double kMaxGalaxies = kMaxGalaxiesInAnEncounter;
constexpr double kFarthest = 1e12;  // In kiloparsecs, or in the run's unit if that is longer.
constexpr double kFastest = 1e12;

// A close parabolic passage, from where the dense parts of two haloes like the Milky Way's do not yet overlap.
constexpr double kPericentre = 10;
constexpr double kEccentricity = 1;
constexpr double kSeparation = 150;

constexpr double kCloseToAsked = 0.9;  // The user is told if the pericentre falls short of this share of the one given.

// The user is told if a tide is over this share of a galaxy's own pull, at this many times its scale. That radius holds
// this share of an exponential disc.
constexpr double kNoticeableTide = 0.1, kTideRadiusInScales = 3, kDiscMassWithinTideRadius = 0.8;

constexpr double kMassWithinScale = 0.25;  // Hernquist's sphere has this share there, and an exponential disc 26%.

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

double farthest(const DefaultUnits& units) { return kFarthest * std::max(1.0, units.length); }

State read_state(KeyValues& given, const DefaultUnits& units) {
  State state;
  for (int axis = 0; axis < 3; ++axis) {
    const std::string name(1, "xyz"[axis]);
    state.position[axis] = given.number(name, 0, -farthest(units), farthest(units));
    state.velocity[axis] = given.number("v" + name, 0, -kFastest, kFastest);
  }
  return state;
}

uint64_t read_version(KeyValues& given) { return given.whole("version", 1, 1, kModelVersion); }

DriftCure drift_cure_of(uint64_t version) {
  if (version < kFirstVersionAtRest) return DriftCure::none;
  return version < kFirstVersionAtRestAtAnySize ? DriftCure::unless_large : DriftCure::always;
}

double scale_of(const GalaxyShape& shape) { return shape.disc ? shape.disc->scale : shape.smallest_scale(); }

bool stays_at_centre(const GalaxyDescription& galaxy, const Physics& surroundings) {
  return is_held_within(surroundings, galaxy.placement, scale_of(galaxy.shape));
}

// A galaxy that stays at the centre of the external potentials is put in equilibrium with them. One on an orbit has no
// equilibrium in their tides, which are usually what is studied. Adds a note if it will not stay as it is.
void settle(GalaxyDescription& galaxy, const Physics& surroundings, std::vector<std::string>& notes) {
  if (surroundings.external.empty() || galaxy.shape.is_point_mass()) return;
  GalaxyShape& shape = galaxy.shape;
  if (stays_at_centre(galaxy, surroundings)) {
    const double usual_q = shape.disc ? shape.disc->toomre_q : 0;
    shape.rest_in({surroundings, galaxy.placement}, surroundings.G);
    if (shape.disc && shape.disc->toomre_q != usual_q) {
      notes.push_back(fmt::format("{}: its disc needs a Toomre Q of {:.2g} for its height in the external potentials",
                                  galaxy.subject, shape.disc->toomre_q));
    }
    if (shape.host->is_axisymmetric()) return;
    notes.push_back(fmt::format(
        "{}: the external potentials are not symmetric about its axis, so it is in equilibrium only with their average",
        galaxy.subject));
    return;
  }
  const double body = kTideRadiusInScales * scale_of(shape);
  double mass = shape.black_hole_mass + (shape.disc ? kDiscMassWithinTideRadius * shape.disc->mass : 0);
  for (const auto& spheroid : {shape.halo, shape.bulge}) mass += spheroid ? spheroid->mass_within(body) : 0;
  if (tide_at(surroundings, galaxy.placement, body) < kNoticeableTide * surroundings.G * mass / (body * body)) return;
  notes.push_back(fmt::format(
      "{}: it does not rest at the centre of the external potentials, so it is not in equilibrium with their tides",
      galaxy.subject));
}

FineCompanions read_companions(KeyValues& given, uint64_t version) {
  const bool are_apart =
      version >= kFirstVersionAmongOthers && given.choice("fine_companions", {"apart", "shared"}) == "apart";
  return are_apart ? FineCompanions::apart : FineCompanions::shared;
}

bool has_state(const KeyValues& given) {
  return std::ranges::any_of(std::array{"x", "y", "z", "vx", "vy", "vz"},
                             [&](const char* key) { return given.has(key); });
}

struct Orbit {
  OrbitShape shape;
  double separation = 0;  // At the start. 0 if it has not been given.

  // Returns this orbit with whatever `given` changes.
  Orbit read(KeyValues& given, const DefaultUnits& units) const {
    return {{given.number("pericentre", shape.pericentre, 1e-12, farthest(units)),
             given.number("eccentricity", shape.eccentricity, 0, 100)},
            given.number("separation", separation, 1e-12, farthest(units))};
  }
};

// Also settles the separation.
Orbit read_orbit(KeyValues& given, const Orbit& usual, const DefaultUnits& units) {
  Orbit orbit = usual.read(given, units);
  const double pericentre = orbit.shape.pericentre, apocentre = orbit.shape.apocentre();
  if (orbit.separation == 0) orbit.separation = std::min(std::max(kSeparation * units.length, pericentre), apocentre);
  constexpr double kRounding = 1e-9;  // An apocentre that the user worked out may differ from ours in its last digits.
  if (orbit.separation < pericentre || orbit.separation > apocentre * (1 + kRounding)) {
    throw given.error("its orbit never has the separation {:g}: its pericentre is {:g} and its apocentre {:g}",
                      orbit.separation, pericentre, apocentre);
  }
  return orbit;
}

std::string describe_orbit(uint64_t number, const Orbit& asked, const SolvedOrbit& solved) {
  const Passage& passage = solved.passage;
  const std::string start =
      fmt::format("galaxy {} starts {:.4g} from {}, at a speed of {:.4g}", number, asked.separation,
                  number == 2 ? "galaxy 1" : "the earlier ones, which are taken as one galaxy",
                  std::hypot(solved.start.velocity[0], solved.start.velocity[1]));
  if (passage.time == 0) {
    return fmt::format("{}, {}; friction will shrink the orbit", start,
                       asked.shape.eccentricity == 0 ? "on a circle" : "at its pericentre");
  }
  if (!passage.is_pericentre || passage.separation < kCloseToAsked * asked.shape.pericentre) {
    return fmt::format("{}; friction is too strong for a pericentre of {:.4g}, so expect it to spiral in", start,
                       asked.shape.pericentre);
  }
  return fmt::format("{}; expect a first pericentre of {:.3g} at the time {:.3g}", start, passage.separation,
                     passage.time);
}

// How a galaxy approaches those before it.
struct Arrival {
  MassModel components;
  double mass = 0;
  State state;  // If it has no orbit.
  std::optional<Orbit> orbit;
  Placement within_plane, plane;

  void read(KeyValues& own, const Orbit& usual, const DefaultUnits& units) {
    if (has_state(own)) {
      state = read_state(own, units);
      return;
    }
    orbit = read_orbit(own, usual, units);
    within_plane = {.node = read_angle(own, "orbit_argument")};
    plane = {.tilt = read_angle(own, "orbit_inclination"), .node = read_angle(own, "orbit_node")};
  }

  Vector turned(const Vector& vector) const { return plane.rotate(within_plane.rotate(vector)); }
  State turned(const Approach& approach) const { return {turned(approach.position), turned(approach.velocity)}; }
};

// The round mass that has the potentials' mean pull in the plane of the orbit. It ends where the orbit begins or turns
// back, since some potentials have no speed of escape.
Profile mass_of_potentials(const Physics& surroundings, const Arrival& arrival) {
  constexpr int kRadii = 1024, kDirections = 16;
  const Orbit& orbit = *arrival.orbit;
  const double inner = orbit.shape.pericentre / 2;
  const double outer = orbit.shape.eccentricity < 1 ? orbit.shape.apocentre() : orbit.separation;
  Profile rigid{.rows = {Profile::Row{}}};
  for (int node = 0; node <= kRadii; ++node) {
    const double radius = inner * portable::exp(portable::log(outer / inner) * node / kRadii);
    rigid.mass = 0;
    for (int turn = 0; turn < kDirections; ++turn) {
      const portable::Direction direction = portable::direction(static_cast<double>(turn) / kDirections);
      const Vector place = arrival.turned(Vector{radius * direction.cos, radius * direction.sin, 0});
      const Vector pull = external_force(surroundings, place).acceleration;
      for (int axis = 0; axis < 3; ++axis)
        rigid.mass -= pull[axis] * place[axis] * radius / (surroundings.G * kDirections);
    }
    rigid.rows.push_back({.share = rigid.mass, .radius = radius});
  }
  for (Profile::Row& row : rigid.rows) row.share /= rigid.mass;
  return rigid.mass > 0 ? rigid : Profile{};
}

// Puts each galaxy on its way, with their centre of mass at rest at the origin, and returns a note about each orbit.
// The orbits take the potentials of `physics` as centred on the earlier galaxies.
std::vector<std::string> place(std::vector<GalaxyDescription>& galaxies, const std::vector<Arrival>& arrivals,
                               const Physics& physics, bool has_point_masses) {
  MassModel earlier_components;
  std::vector<std::string> notes;
  double mass_so_far = 0;
  for (size_t index = 0; index < galaxies.size(); ++index) {
    const Arrival& arrival = arrivals[index];
    const double mass = arrival.mass;
    State start = arrival.state;
    if (const std::optional<Orbit>& orbit = arrival.orbit; orbit && has_point_masses) {
      start = arrival.turned(kepler_approach(orbit->shape, orbit->separation, physics.G * (mass_so_far + mass)));
    } else if (orbit) {
      const SolvedOrbit solved =
          solve_orbit(orbit->shape, orbit->separation, physics.G, earlier_components, arrival.components,
                      physics.external.empty() ? Profile{} : mass_of_potentials(physics, arrival));
      notes.push_back(describe_orbit(index + 1, *orbit, solved));
      start = arrival.turned(solved.start);
    }
    galaxies[index].placement.centre = galaxies[index].placement.motion = {};
    if (index > 0) {
      for (GalaxyDescription& earlier : std::span(galaxies).first(index))
        shift(earlier.placement, start, -mass / (mass_so_far + mass));
      shift(galaxies[index].placement, start, mass_so_far / (mass_so_far + mass));
    }
    mass_so_far += mass;
    earlier_components.insert(earlier_components.end(), arrival.components.begin(), arrival.components.end());
  }
  return notes;
}

// Whether the potentials are the first galaxy's halo, from whose centre its companions must not displace it.
bool belongs_at_centre(const GalaxyDescription& first, const ImportedGalaxies& imported, const Physics& surroundings,
                       uint64_t version) {
  const auto file = imported.find(first.number);
  if (file == imported.end()) return !first.shape.halo || stays_at_centre(first, surroundings);
  if (version < kFirstVersionWithOrbitsInPotentials) return false;
  const auto& rows = file->second.profile.rows;
  const double scale = std::ranges::lower_bound(rows, kMassWithinScale, {}, &Profile::Row::share)->radius;
  return !file->second.has_halo || is_held_within(surroundings, first.placement, scale);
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

Physics read_surroundings(KeyValues& given, double G) {
  if (read_version(given) < kFirstVersionAmongOthers) return {.G = G};
  return {.G = G, .external = external_from_value(given.text("external", "none"))};
}

Recipe single_galaxy(KeyValues& given, uint64_t count, double G) {
  const DefaultUnits units = DefaultUnits::read(given);
  GalaxyDescription galaxy = GalaxyDescription::read(given, units);
  galaxy.count = count;
  shift(galaxy.placement, read_state(given, units), 1);
  const uint64_t version = read_version(given);
  const Physics surroundings = read_surroundings(given, G);
  std::vector<std::string> notes;
  settle(galaxy, surroundings, notes);
  Recipe recipe = recipe_of_galaxies({galaxy}, given, G);
  recipe.drift_cure = drift_cure_of(version);
  recipe.external = surroundings.external;
  recipe.notes = std::move(notes);
  return recipe;
}

Recipe encounter(KeyValues& given, uint64_t count, double G, const ImportedGalaxies& imported) {
  const uint64_t version = read_version(given);
  const bool has_point_masses = version == 1;
  const uint64_t number_of_galaxies = given.whole("galaxies", 2, 1, kMaxGalaxies);
  const uint64_t alone = given.whole("alone", 0, 1, static_cast<double>(number_of_galaxies));
  const DefaultUnits units = DefaultUnits::read(given);
  const Orbit usual_orbit = Orbit{{kPericentre * units.length, kEccentricity}}.read(given, units);

  std::vector<GalaxyDescription> galaxies;
  std::vector<Arrival> arrivals;
  for (uint64_t number = 1; number <= number_of_galaxies; ++number) {
    KeyValues own = given.take_group(fmt::format("{}.", number), fmt::format("galaxy {}", number));
    const bool is_imported = imported.contains(number);
    GalaxyDescription galaxy =
        is_imported ? GalaxyDescription{.placement = read_orientation(own)} : GalaxyDescription::read(own, units);
    galaxy.number = number;
    if (!is_imported) galaxy.count = own.whole("n", galaxy.shape.is_point_mass() ? 1 : 0, 1, kMaxModelParticles);
    Arrival& arrival = arrivals.emplace_back();
    arrival.components = is_imported ? MassModel{imported.at(number).profile} : galaxy.mass_profiles();
    arrival.mass = is_imported ? arrival.components.front().mass : galaxy.shape.mass();
    if (number > 1) arrival.read(own, usual_orbit, units);
    own.mention({"file", "nucleus"});
    if (number > 1) {
      own.mention({"x", "y", "z", "vx", "vy", "vz", "pericentre", "eccentricity", "separation", "orbit_argument",
                   "orbit_inclination", "orbit_node"});
    }
    own.refuse_unknown();
    galaxies.push_back(std::move(galaxy));
  }

  const Physics surroundings = read_surroundings(given, G);
  std::vector<std::string> notes = place(galaxies, arrivals, {.G = G}, has_point_masses);
  State centre_of_mass = read_state(given, units);
  if (!surroundings.external.empty() && alone == 0) {
    const GalaxyDescription& first = galaxies.front();
    const bool is_centred = !has_state(given) && belongs_at_centre(first, imported, surroundings, version);
    if (is_centred && version >= kFirstVersionWithOrbitsInPotentials) {
      notes = place(galaxies, arrivals, surroundings, has_point_masses);
    } else if (!notes.empty()) {
      notes.emplace_back("those expectations leave out the external potentials");
    }
    const State own{first.placement.centre, first.placement.motion};
    if (is_centred) {
      for (int axis = 0; axis < 3; ++axis) {
        centre_of_mass.position[axis] = -own.position[axis];
        centre_of_mass.velocity[axis] = -own.velocity[axis];
      }
    } else if (!has_state(given)) {
      notes.push_back(fmt::format(
          "galaxy 1 starts away from the centre of the external potentials; to put it at rest there, add the keys "
          "x={:.9g},y={:.9g},z={:.9g},vx={:.9g},vy={:.9g},vz={:.9g}",
          -own.position[0], -own.position[1], -own.position[2], -own.velocity[0], -own.velocity[1], -own.velocity[2]));
    }
  }
  for (GalaxyDescription& galaxy : galaxies) {
    if (alone > 0) galaxy.placement.centre = galaxy.placement.motion = {};
    shift(galaxy.placement, centre_of_mass, 1);
  }
  std::map<uint64_t, Placement> placements;
  for (const auto& [number, profile] : imported) {
    if (number > galaxies.size()) throw given.error("galaxy {} needs galaxies={} or more", number, number);
    if (alone == 0 || alone == number) placements[number] = galaxies[number - 1].placement;
  }
  std::erase_if(galaxies, [&](const GalaxyDescription& galaxy) { return imported.contains(galaxy.number); });
  for (const auto& [key, value] : given.entries()) {
    if (galaxies.empty() && (key == "n" || key.ends_with("softening")))
      throw given.error("all its galaxies come from files, so it takes no {}", key);
  }
  share_particles(galaxies, given, count);
  if (alone > 0) notes.clear();
  for (GalaxyDescription& galaxy : galaxies) {
    if (alone == 0 || alone == galaxy.number) settle(galaxy, surroundings, notes);
  }
  Recipe recipe = recipe_of_galaxies(galaxies, given, G, read_companions(given, version));
  recipe.external = surroundings.external;
  recipe.imported = std::move(placements);
  recipe.drift_cure = drift_cure_of(version);
  for (Recipe::Part& part : recipe.parts) part.is_left_out = alone > 0 && part.galaxy != alone;
  recipe.notes.insert(recipe.notes.begin(), notes.begin(), notes.end());
  return recipe;
}

}  // namespace driftwell::galaxy
