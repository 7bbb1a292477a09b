#include "dynamics/galaxy/galaxy.h"

#include <cmath>
#include <memory>
#include <mutex>
#include <numbers>

#include "dynamics/diagnostics.h"
#include "dynamics/galaxy/equilibrium.h"
#include "dynamics/galaxy/params.h"
#include "dynamics/galaxy/tables.h"

namespace driftwell::galaxy {
namespace {

// The heavy halo particles stir the disc more than its own stars do, so most particles go to the halo.
constexpr double kStarFraction = 0.25;

// With a million particles, the Milky Way's softening is 60 pc, a ninth of its disc's height. The smallest of
// these limits applies.
constexpr double kReferenceCount = 1e6;
constexpr double kSofteningInDiscScales = 0.02;
constexpr double kSofteningInDiscHeights = 0.2;
constexpr double kSofteningInSmallestScales = 0.1;
constexpr double kSofteningInSpheroidScales = 0.01;  // Of the outer spheroid, in a galaxy with no disc.

// A galaxy shares a softening down to this share of its own, since its force error depends only weakly on that, and
// users select components by their usual types. See journal/decisions/galaxies-among-others.md.
constexpr double kLeastShareOfHostsSoftening = 0.25;

// The softened acceleration of a cusp peaks at about the value that the unsoftened one has at this radius.
constexpr double kPeakRadiusInSoftenings = 1.5;

// Finds the equilibrium once, for whichever thread asks first.
class LazyEquilibrium {
 public:
  LazyEquilibrium(double G, GalaxyDescription galaxy, double softening)
      : G_(G), galaxy_(std::move(galaxy)), softening_(softening) {}

  const Equilibrium& get() {
    std::call_once(found_, [this] {
      try {
        equilibrium_ = find_equilibrium(G_, galaxy_.shape, softening_);
      } catch (const InputError& error) {
        refusal_ = error.what();
      }
    });
    if (!refusal_.empty()) {
      throw InputError("{}: {}{}", galaxy_.subject, refusal_,
                       galaxy_.shape.host ? "; the model's key external=none leaves --external out of that" : "");
    }
    return equilibrium_;
  }

 private:
  double G_;
  GalaxyDescription galaxy_;
  double softening_;
  std::once_flag found_;
  Equilibrium equilibrium_;
  std::string refusal_;
};

// The enclosed mass that a shape asks for. It is close enough to the equilibrium's to lay out the blocks.
Profile outline(Shape kind, double mass, double scale, double edge,
                const std::function<double(double)>& mass_per_radius) {
  constexpr size_t kRows = 512;
  const double log_range = portable::log(edge / (kInnermostOverSmallestScale * scale));
  Profile profile{.shape = kind, .mass = mass, .rows = {Profile::Row{}}};
  for (size_t i = kRows; i-- > 0;) {
    const Profile::Row inner = profile.rows.back();
    const double radius = edge * portable::exp(-log_range * node_at(i, kRows));
    const double added = mass_per_radius((inner.radius + radius) / 2) * (radius - inner.radius);
    if (inner.share + added > inner.share * (1 + 1e-12)) profile.rows.push_back({inner.share + added, radius});
  }
  const double total = profile.rows.back().share;
  for (Profile::Row& row : profile.rows) row.share /= total;
  return profile;
}

Profile outline(const SpheroidShape& shape) {
  Profile profile = outline(Shape::sampled_sphere, shape.mass, shape.scale, shape.edge(),
                            [&](double r) { return r * r * shape.density(r, shape.edge()); });
  profile.is_isotropic = shape.is_isotropic() && shape.spin == 0;
  return profile;
}

Profile outline(const DiscShape& shape) {
  Profile profile = outline(Shape::sampled_disc, shape.mass, shape.scale, shape.edge(),
                            [&](double R) { return R * shape.surface_density(R); });
  profile.height = shape.height;
  profile.is_isotropic = false;
  return profile;
}

Profile black_hole(double mass) {
  return {.shape = Shape::sampled_sphere,
          .mass = mass,
          .rows = {{.share = 0}, {.share = 1}},
          .sampler = [](MassFractions, RandomStream&) { return MeridionalPoint{}; }};
}

struct Counts {
  uint64_t halo = 0;
  uint64_t disc = 0;
  uint64_t bulge = 0;
};

// Every component gets at least one particle. Disc and bulge stars have about the same mass.
Counts divide_particles(const GalaxyDescription& galaxy) {
  const GalaxyShape& shape = galaxy.shape;
  const uint64_t black_holes = shape.black_hole_mass > 0 ? 1 : 0;
  const uint64_t kinds_of_stars = (shape.disc ? 1 : 0) + (shape.bulge ? 1 : 0);
  const uint64_t needed = (shape.halo ? 1 : 0) + kinds_of_stars + black_holes;
  if (galaxy.count < needed) {
    throw InputError("{}: n must give it a particle for each of its {} components, and gives it {}", galaxy.subject,
                     needed, galaxy.count);
  }
  if (shape.is_point_mass() && galaxy.count > 1) throw InputError("{}: a point mass has n=1", galaxy.subject);
  const auto part_of = [](uint64_t all, double fraction, uint64_t min) {
    return std::clamp(static_cast<uint64_t>(static_cast<double>(all) * fraction + 0.5), min, all - 1);
  };
  const uint64_t all = galaxy.count - black_holes;
  if (kinds_of_stars == 0) return {.halo = all};
  const uint64_t stars = shape.halo ? part_of(all, galaxy.star_fraction, kinds_of_stars) : all;
  uint64_t disc = shape.disc ? stars : 0;
  if (kinds_of_stars == 2) disc = part_of(stars, shape.disc->mass / (shape.disc->mass + shape.bulge->mass), 1);
  return {all - stars, disc, stars - disc};
}

std::vector<Recipe::Part> make_parts(const GalaxyDescription& galaxy,
                                     const std::shared_ptr<LazyEquilibrium>& equilibrium) {
  const GalaxyShape& shape = galaxy.shape;
  const Counts counts = divide_particles(galaxy);
  std::vector<Recipe::Part> parts;
  const auto add = [&](Profile profile, Sampler Equilibrium::*sampler, uint8_t type, uint64_t count) {
    profile.sampler = [equilibrium, sampler](MassFractions fractions, RandomStream& random) {
      return (equilibrium->get().*sampler)(fractions, random);
    };
    parts.push_back({std::move(profile), galaxy.placement, type, count, galaxy.number});
    parts.back().is_held = static_cast<bool>(shape.host);
  };
  if (shape.halo) add(outline(*shape.halo), &Equilibrium::halo, kHaloType, counts.halo);
  if (shape.disc) add(outline(*shape.disc), &Equilibrium::disc, kDiscType, counts.disc);
  if (shape.bulge) add(outline(*shape.bulge), &Equilibrium::bulge, kBulgeType, counts.bulge);
  if (shape.black_hole_mass > 0) {
    parts.push_back({black_hole(shape.black_hole_mass), galaxy.placement, kBlackHoleType, 1, galaxy.number});
  }
  return parts;
}

// The escape speed from the centre, as if every component were spherical.
double escape_speed(double G, const std::vector<Recipe::Part>& parts, double softening) {
  double depth = 0;
  for (const Recipe::Part& part : parts) {
    const std::vector<Profile::Row>& rows = part.profile.rows;
    for (size_t i = 1; i < rows.size(); ++i) {
      const double radius = part.type == kBlackHoleType ? softening : rows[i].radius;
      depth += G * part.profile.mass * (rows[i].share - rows[i - 1].share) / radius;
    }
  }
  return std::sqrt(2 * depth);
}

// An estimate from above, for the least softened particles: the sum of the greatest acceleration of each component, and
// that of a few close particles.
double greatest_acceleration(double G, const std::vector<Recipe::Part>& parts, double softening,
                             const std::array<double, kTypes>& widenings) {
  double sum = 0, heaviest = 0, black_hole = 0;
  for (const Recipe::Part& part : parts) {
    const Profile& profile = part.profile;
    if (part.type == kBlackHoleType) {
      black_hole = profile.mass / square(widenings[part.type]);
      continue;
    }
    heaviest = std::max(heaviest, profile.mass / static_cast<double>(part.count) / square(widenings[part.type]));
    double greatest = 0;
    for (const Profile::Row& row : profile.rows) {
      const double radius = std::max(row.radius, kPeakRadiusInSoftenings * softening);
      greatest = std::max(greatest, profile.mass * row.share / (radius * radius));
    }
    sum += greatest;
  }
  return G * (sum + kSplinePeakAcceleration * (black_hole + kNeighboursOnOneSide * heaviest) / (softening * softening));
}

using TypeSet = std::array<bool, kTypes>;

TypeSet types_of(const GalaxyShape& shape) {
  TypeSet types{};
  types[kHaloType] = shape.halo.has_value();
  types[kDiscType] = shape.disc.has_value();
  types[kBulgeType] = shape.bulge.has_value();
  types[kBlackHoleType] = shape.black_hole_mass > 0;
  return types;
}

// Which type each component gets, and the default softenings.
class SofteningPlan {
 public:
  SofteningPlan(const std::vector<GalaxyDescription>& galaxies, FineCompanions companions) {
    const auto host = std::ranges::max_element(galaxies, {}, [](const GalaxyDescription& galaxy) {
      return galaxy.shape.is_point_mass() ? 0 : galaxy.shape.mass();
    });
    if (companions == FineCompanions::apart && host != galaxies.end())
      fine_below_ = kLeastShareOfHostsSoftening * host->default_softening();
    for (const GalaxyDescription& galaxy : galaxies) {
      if (is_fine(galaxy)) continue;
      common_ = std::min(common_, galaxy.default_softening());
      for (int type = 0; type < kTypes; ++type) is_common_[type] |= types_of(galaxy.shape)[type];
    }
    for (const GalaxyDescription& galaxy : galaxies) {
      for (uint8_t usual = 0; usual < kTypes; ++usual) {
        const uint8_t type = type_in(galaxy, usual);
        if (!types_of(galaxy.shape)[usual] || is_common_[type]) continue;
        fine_[type] = std::min(fine_[type] > 0 ? fine_[type] : HUGE_VAL, galaxy.default_softening());
      }
    }
  }

  double common() const { return common_; }
  // 0 unless only fine companions have that type.
  double of_fine_type(uint8_t type) const { return fine_[type]; }
  uint8_t type_in(const GalaxyDescription& galaxy, uint8_t usual) const {
    return is_fine(galaxy) && is_common_[usual] && usual != kBlackHoleType ? kCompanionType : usual;
  }

 private:
  bool is_fine(const GalaxyDescription& galaxy) const { return galaxy.default_softening() < fine_below_; }

  double fine_below_ = 0;
  double common_ = INFINITY;
  TypeSet is_common_{};
  std::array<double, kTypes> fine_{};
};

}  // namespace

portable::Direction read_angle(KeyValues& given, const std::string& key) {
  return portable::direction(given.number(key, 0, -360, 360) / 360);
}

Placement read_orientation(KeyValues& given) {
  return {.tilt = read_angle(given, "inclination"), .node = read_angle(given, "node")};
}

GalaxyDescription GalaxyDescription::read(KeyValues& given, const DefaultUnits& units) {
  GalaxyDescription galaxy{.subject = given.subject(), .shape = read_shape(given, units)};
  galaxy.star_fraction = given.number("star_fraction", kStarFraction, 1e-6, 0.999);
  galaxy.placement = read_orientation(given);
  return galaxy;
}

double GalaxyDescription::default_softening() const {
  if (shape.is_point_mass()) return INFINITY;  // It takes that of the others.
  double reference = kSofteningInSmallestScales * shape.smallest_scale();
  if (shape.disc) {
    reference =
        std::min({reference, kSofteningInDiscScales * shape.disc->scale, kSofteningInDiscHeights * shape.disc->height});
  } else {
    reference = std::min(reference, kSofteningInSpheroidScales * (shape.halo ? shape.halo : shape.bulge)->scale);
  }
  return reference * portable::cbrt(kReferenceCount / static_cast<double>(std::max<uint64_t>(count, 1)));
}

std::vector<Profile> GalaxyDescription::mass_profiles() const {
  std::vector<Profile> profiles;
  if (shape.halo) profiles.push_back(outline(*shape.halo));
  if (shape.disc) profiles.push_back(outline(*shape.disc));
  if (shape.bulge) profiles.push_back(outline(*shape.bulge));
  if (shape.black_hole_mass > 0) profiles.push_back(black_hole(shape.black_hole_mass));
  return profiles;
}

Recipe recipe_of_galaxies(const std::vector<GalaxyDescription>& galaxies, KeyValues& given, double G,
                          FineCompanions companions) {
  const SofteningPlan plan(galaxies, given.has("softening") ? FineCompanions::shared : companions);
  double scale = INFINITY;
  for (const GalaxyDescription& galaxy : galaxies) scale = std::min(scale, galaxy.shape.smallest_scale());
  if (!galaxies.empty() && std::isinf(scale))
    throw given.error(
        "it needs a halo, a disc or a bulge with some mass; a point mass goes only beside a built-in galaxy");
  Recipe recipe{.softening = given.number("softening", plan.common(), 1e-5 * scale, 1e3 * scale)};
  for (const auto& [type, key] :
       {std::pair(kHaloType, "halo_softening"), std::pair(kDiscType, "disc_softening"),
        std::pair(kBulgeType, "bulge_softening"), std::pair(kBlackHoleType, "black_hole_softening")}) {
    recipe.own_softenings[type] = given.number(key, plan.of_fine_type(type), 1e-5 * scale, 1e3 * scale);
  }
  recipe.own_softenings[kCompanionType] = plan.of_fine_type(kCompanionType);
  const double hole_softening = recipe.softening_of(kBlackHoleType);

  std::vector<std::vector<Recipe::Part>> parts_by_galaxy;
  std::vector<std::shared_ptr<LazyEquilibrium>> equilibria;
  for (const GalaxyDescription& galaxy : galaxies) {
    const auto equilibrium = std::make_shared<LazyEquilibrium>(G, galaxy, hole_softening);
    if (!galaxy.shape.is_point_mass()) equilibria.push_back(equilibrium);
    std::vector<Recipe::Part>& parts = parts_by_galaxy.emplace_back(make_parts(galaxy, equilibrium));
    for (Recipe::Part& part : parts) part.type = plan.type_in(galaxy, part.type);
    if (std::ranges::count(parts, kCompanionType, &Recipe::Part::type) > 0) {
      recipe.notes.push_back(fmt::format(
          "galaxy {} needs a softening of {:.2g} where the others have {:.2g}, so its particles get type {} in place "
          "of the types that those have",
          galaxy.number, recipe.softening_of(kCompanionType), recipe.softening, kCompanionType));
    }
    parts[0].profile.rows[0].escape_speed = escape_speed(G, parts, hole_softening);  // For the choice of the grid.
    recipe.size = std::max(recipe.size, parts[0].profile.radius_at(0.25));
    recipe.parts.insert(recipe.parts.end(), parts.begin(), parts.end());
  }
  std::array<double, kTypes> softenings;
  softenings.fill(INFINITY);
  for (const Recipe::Part& part : recipe.parts) softenings[part.type] = recipe.softening_of(part.type);
  recipe.time_step = [G, parts_by_galaxy, softenings](double softening, uint32_t hole_substeps,
                                                      bool has_other_lengths) {
    // Each type's softening over the smallest. If the run has other lengths than the model's, they may all be equal.
    const bool has_own_lengths = !has_other_lengths && softening == std::ranges::min(softenings);
    std::array<double, kTypes> widenings;
    for (int type = 0; type < kTypes; ++type) widenings[type] = has_own_lengths ? softenings[type] / softening : 1;
    widenings[kBlackHoleType] *= hole_substeps;
    double acceleration = 0;
    for (const auto& parts : parts_by_galaxy)
      acceleration = std::max(acceleration, greatest_acceleration(G, parts, softening, widenings));
    return advised_time_step(softening, acceleration);
  };
  recipe.check = [equilibria] {
    for (const auto& equilibrium : equilibria) equilibrium->get();
  };
  return recipe;
}

}  // namespace driftwell::galaxy
