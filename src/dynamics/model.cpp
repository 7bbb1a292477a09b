#include "dynamics/model.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/key_values.h"
#include "dynamics/diagnostics.h"
#include "dynamics/galaxy/galaxy.h"
#include "dynamics/galaxy/models.h"
#include "dynamics/galaxy_ids.h"
#include "dynamics/motion.h"
#include "dynamics/trial_orbits.h"

namespace driftwell {
namespace {

// What suits two million particles of a galaxy in kiloparsecs, 1e10 solar masses and km/s. Lengths and steps go with
// the spacing of the particles.
constexpr double kReferenceCount = 2e6;
constexpr double kReferenceSoftening = 0.05;
constexpr double kReferenceStep = 0.0005;
constexpr double kReferenceSphereMass = 100;

constexpr double kPlummerPeakAcceleration = 0.385;  // In G M / radius^2.
// The graininess of n particles halts a cold collapse at this many times radius / n^(1/3). Fitted to runs.
constexpr double kBounceRadiusInSpacings = 0.65;
// In the bounce the potential energy is many times the total, whose error is 8% at the advised step with n = 20,000.
constexpr double kCollapseStepOverAdvised = 0.5;

constexpr double kShareInABody = 0.99;  // Of the mass, within ExtendedBody::radius.

constexpr uint32_t kPhysicsVersionOf0_6 = 10, kPhysicsVersionOf0_7 = 11, kPhysicsVersionOf0_8 = 12;

// Every server looks at every block, and a slice should hold many.
constexpr uint64_t kMaxBlocks = 300'000;
constexpr uint64_t kMinBlockSize = 32;

uint64_t read_count(KeyValues& parameters) { return parameters.whole("n", 100'000, 1, kMaxModelParticles); }

// The defaults of merger, plummer and collapse. The scales are relative to those of the model's default parameters.
void set_defaults(Recipe& recipe, uint64_t count, double G, double length_scale, double mass_scale) {
  const double spacing = portable::cbrt(kReferenceCount / static_cast<double>(count));
  const double speed_scale = std::sqrt(G / kGadgetG * mass_scale / length_scale);
  // A step that suits the accelerations grows only as the root of the softening, which tells below 30,000 particles.
  const double dt = kReferenceStep * std::min(spacing, 2 * std::sqrt(spacing)) * length_scale / speed_scale;
  recipe.softening = kReferenceSoftening * spacing * length_scale;
  recipe.benchmark_step = dt;
  recipe.time_step = [dt](double, uint32_t, bool) { return dt; };
}

void add_galaxy(Recipe& recipe, const Galaxy& galaxy, const Placement& placement, uint64_t count) {
  const uint64_t disc = count * 32 / 100;
  const uint64_t bulge = count * 8 / 100;
  recipe.parts.push_back({galaxy.halo, placement, kHaloType, count - disc - bulge});
  recipe.parts.push_back({galaxy.disc, placement, kDiscType, disc});
  recipe.parts.push_back({galaxy.bulge, placement, kBulgeType, bulge});
}

// Two tilted disc galaxies shortly before their first passage, with their centre of mass at rest at the origin.
Recipe merger(KeyValues& parameters, uint64_t count, double G) {
  const double ratio = parameters.number("ratio", 2, 1, 1000);
  const double separation = parameters.number("separation", 39, 0, 1e6);
  const double impact = parameters.number("impact", 9, -1e6, 1e6);
  const double speed = parameters.number("speed", 330 * std::sqrt(G / kGadgetG), -1e50, 1e50);
  const auto placement = [&](double lever, double tilt_radians) {
    return Placement{{lever * separation, lever * impact, 0},
                     {-lever * speed, 0, 0},
                     portable::direction(tilt_radians / (2 * std::numbers::pi))};
  };
  const auto lesser = static_cast<uint64_t>(static_cast<double>(count) / (1 + ratio));
  Recipe recipe{.size = 30, .is_benchmark = true};
  add_galaxy(recipe, disc_galaxy(G, 1), placement(-1 / (1 + ratio), 0.3), count - lesser);
  add_galaxy(recipe, disc_galaxy(G, 1 / ratio), placement(ratio / (1 + ratio), 1.1), lesser);
  set_defaults(recipe, count, G, 1, 1);
  return recipe;
}

Recipe sphere(KeyValues& parameters, uint64_t count, double G) {
  const bool cold = parameters.name() == "collapse";
  const double usual_radius = cold ? 20 : 10;
  const double mass = parameters.positive("mass", kReferenceSphereMass);
  const double radius = parameters.positive("radius", usual_radius);
  Recipe recipe{
      .parts = {{cold ? uniform_sphere(mass, radius) : plummer_sphere(G, mass, radius), {}, kHaloType, count}},
      .size = radius};
  set_defaults(recipe, count, G, radius / usual_radius, mass / kReferenceSphereMass);
  const auto n = static_cast<double>(count);
  recipe.time_step = [=](double softening, uint32_t, bool) {
    if (!cold) {
      const double smooth = kPlummerPeakAcceleration * mass / (radius * radius);
      const double grainy =
          galaxy::kSplinePeakAcceleration * galaxy::kNeighboursOnOneSide * mass / n / (softening * softening);
      return advised_time_step(softening, G * (smooth + grainy));
    }
    const double bounce = kBounceRadiusInSpacings * radius / portable::cbrt(n);
    const double peak = G * mass / (bounce * bounce + softening * softening / galaxy::kSplinePeakAcceleration);
    return kCollapseStepOverAdvised * advised_time_step(softening, peak);
  };
  return recipe;
}

ExtendedBody body_of(const Recipe::Part& part) {
  const Profile& profile = part.profile;
  ExtendedBody body{part.placement.centre,  part.placement.motion, profile.radius_at(kShareInABody), part.type,
                    profile.radius_at(0.5), profile.mass};
  for (size_t i = 0; i < body.radii.size(); ++i)
    body.radii[i] = profile.radius_at((static_cast<double>(i) + 0.5) / static_cast<double>(body.radii.size()));
  if (profile.shape == Shape::cold_sphere) body.support = Support::none;
  if (part.is_held) body.support = Support::all_gravity;
  return body;
}

using RecipeReader = Recipe (*)(KeyValues& parameters, uint64_t count, double G);

const std::map<std::string, RecipeReader>& recipe_readers() {
  static const std::map<std::string, RecipeReader> readers{
      {"galaxy", galaxy::single_galaxy},
      {"encounter", [](KeyValues& given, uint64_t count, double G) { return galaxy::encounter(given, count, G, {}); }},
      {"merger", merger},
      {"plummer", sphere},
      {"collapse", sphere},
  };
  return readers;
}

}  // namespace

std::string with_entry(const std::string& ic, const std::string& entry) {
  const bool has_no_list = ic.find(':') == std::string::npos;
  return ic + (has_no_list ? ":" : ic.ends_with(':') || ic.ends_with(',') ? "" : ",") + entry;
}

bool has_physical_defaults(const std::string& ic) {
  const std::string name = ic.substr(0, ic.find(':'));
  return name == "galaxy" || name == "encounter";
}

bool is_model(const std::string& ic) { return recipe_readers().contains(ic.substr(0, ic.find(':'))); }

size_t most_types_in(const std::string& ic) {
  const auto reader = recipe_readers().find(ic.substr(0, ic.find(':')));
  return reader != recipe_readers().end() && reader->second == sphere ? 1 : kTypes;
}

ModelDefaults defaults_for(std::optional<uint32_t> asked_physics_version) {
  if (!asked_physics_version || *asked_physics_version > kPhysicsVersionOf0_8) return ModelDefaults::current;
  if (*asked_physics_version == kPhysicsVersionOf0_8) return ModelDefaults::of_0_8;
  if (*asked_physics_version == kPhysicsVersionOf0_7) return ModelDefaults::of_0_7;
  return *asked_physics_version == kPhysicsVersionOf0_6 ? ModelDefaults::of_0_6 : ModelDefaults::before_0_6;
}

std::string with_newest_version(const std::string& ic, ModelDefaults defaults) {
  const std::string name = ic.substr(0, ic.find(':'));
  if ((name != "encounter" && name != "galaxy") || KeyValues("model", ic).has("version")) return ic;
  const int version = defaults == ModelDefaults::current  ? galaxy::kModelVersion
                      : defaults == ModelDefaults::of_0_8 ? galaxy::kFirstVersionAmongOthers
                      : defaults == ModelDefaults::of_0_7 ? galaxy::kFirstVersionAtRestAtAnySize
                      : defaults == ModelDefaults::of_0_6 ? galaxy::kFirstVersionAtRest
                                                          : galaxy::kFirstVersionAtRest - 1;
  return with_entry(ic, fmt::format("version={}", version));
}

std::string with_surroundings(const std::string& ic, const ExternalPotentials& external, bool has_own_softenings) {
  if (!has_physical_defaults(ic)) return ic;
  KeyValues given("model", ic);
  if (given.whole("version", 1, 1, galaxy::kModelVersion) < galaxy::kFirstVersionAmongOthers) return ic;
  std::string text = ic;
  if (!external.empty() && !given.has("external"))
    text = with_entry(text, "external=" + galaxy::external_as_value(external));
  if (!has_own_softenings && given.name() == "encounter" && !given.has("fine_companions"))
    text = with_entry(text, "fine_companions=shared");
  return text;
}

Physics physics_named_in(const std::string& ic) {
  KeyValues given("model", ic);
  return galaxy::read_surroundings(given, given.positive("G", kGadgetG));
}

bool is_benchmarks_step(const std::string& ic, double dt) try {
  if (ic.substr(0, ic.find(':')) != "merger") return false;
  KeyValues parameters("model", ic);
  Recipe recipe;
  set_defaults(recipe, read_count(parameters), parameters.positive("G", kGadgetG), 1, 1);
  return recipe.benchmark_step == std::abs(dt);
} catch (const InputError&) {
  return false;
}

std::unique_ptr<Model> Model::parse(const std::string& ic, std::optional<double> G, const ImportedGalaxies& imported) {
  if (!is_model(ic)) {
    throw InputError("'{}' is not a built-in model; they are galaxy, encounter, merger, plummer and collapse", ic);
  }
  auto model = std::make_unique<Model>();
  KeyValues parameters("model", ic);
  model->name_ = ic;
  if (G && !parameters.has("G")) {
    model->name_ = with_entry(ic, fmt::format("G={}", *G));
    parameters = KeyValues("model", model->name_);
  }
  const uint64_t count = read_count(parameters);
  const uint64_t seed = parameters.whole("seed", 1, 0, 0x1p53 - 1);
  model->defaults_.G = parameters.positive("G", kGadgetG);
  Recipe recipe = imported.empty() ? recipe_readers().at(parameters.name())(parameters, count, model->defaults_.G)
                                   : galaxy::encounter(parameters, count, model->defaults_.G, imported);
  parameters.refuse_unknown();
  model->assemble(std::move(recipe), seed);
  return model;
}

void Model::assemble(Recipe recipe, uint64_t seed) {
  uint64_t total = 0;
  for (const Recipe::Part& part : recipe.parts) total += part.count;
  const uint64_t block_size = std::max(kMinBlockSize, total / kMaxBlocks);

  extent_.size = recipe.size;
  uint64_t id_offset = 0, numbered = 0;
  for (Recipe::Part& part : recipe.parts) {
    if (part.count == 0) continue;
    const uint64_t first_id = galaxy_id_base(part.galaxy) + numbered + 1;
    numbered += part.count;
    smallest_softening_ = std::min(smallest_softening_, recipe.softening_of(part.type));
    softening_of_whole_[part.type] = recipe.softening_of(part.type);
    bodies_.push_back(body_of(part));
    if (part.is_left_out) continue;
    last_galaxy_ = std::max(last_galaxy_, part.galaxy);
    // A galaxy's random numbers do not depend on the others, so the first one of an encounter is the same as alone.
    if (galaxy_of(id_offset) != part.galaxy) id_offset = first_id - 1;
    const Component::Population population{.type = part.type,
                                           .first_id = first_id,
                                           .count = part.count,
                                           .seed = seed,
                                           .stream = std::max<uint64_t>(1, part.galaxy),
                                           .id_offset = id_offset,
                                           .drift_cure = recipe.drift_cure};
    const size_t part_blocks = (part.count + block_size - 1) / block_size;
    components_.emplace_back(std::move(part.profile), part.placement, population, part_blocks).add_to(extent_);
    type_counts_[part.type] += part.count;
    first_blocks_.push_back(blocks() + part_blocks);
    defaults_.softening[part.type] = recipe.softening_of(part.type);
  }
  time_step_ = std::move(recipe.time_step);
  defaults_.dt = time_step_(smallest_softening_, 1, false);
  defaults_.external = recipe.external;
  benchmark_step_ = recipe.benchmark_step;
  is_benchmark_ = recipe.is_benchmark;
  check_ = std::move(recipe.check);
  notes_ = std::move(recipe.notes);
  imported_ = std::move(recipe.imported);
}

void Model::check() const {
  if (check_) check_();
}

double Model::time_step(double softening, ModelDefaults defaults, uint32_t hole_substeps,
                        bool has_other_lengths) const {
  return defaults == ModelDefaults::before_0_6 && benchmark_step_
             ? *benchmark_step_
             : time_step_(softening, hole_substeps, has_other_lengths);
}

double Model::external_time_step(const Physics& physics) const {
  double step = INFINITY;
  for (const ExtendedBody& body : bodies_) step = std::min(step, driftwell::external_time_step(physics, body));
  return step;
}

double Model::tried_time_step(const Physics& physics, double step) const {
  return step_that_keeps_energy(physics, bodies_, step);
}

Physics Model::physics(ModelDefaults defaults) const {
  Physics physics = defaults_;
  physics.dt = time_step(smallest_softening_, defaults);
  physics.grid = choose_grid(extent_, physics);
  return physics;
}

size_t Model::component_of(size_t block) const {
  DW_CHECK(block < blocks());
  return std::upper_bound(first_blocks_.begin(), first_blocks_.end(), block) - first_blocks_.begin() - 1;
}

GridVector Model::landmark(const Grid& grid, size_t block) const {
  const size_t component = component_of(block);
  return components_[component].landmark(grid, block - first_blocks_[component]);
}

void Model::generate(const Physics& physics, size_t block, Particles& out) const {
  const size_t component = component_of(block), first = out.size();
  components_[component].generate(physics.grid, block - first_blocks_[component], out);
  if (!spares_digits(physics, count())) return;
  // The grid has room for kicks to weaken (grid_choice.cpp). Until they do, they leave a velocity's lowest bits alone,
  // and packing drops those if they are zeros. This is about a thousandth of the weakest kick.
  constexpr int64_t kFirstUnit = 1 << 20;
  for (std::vector<int64_t>& column : out.velocity) {
    for (int64_t& velocity : std::span(column).subspan(first)) {
      if (velocity < INT64_MAX - kFirstUnit) velocity = (velocity + kFirstUnit / 2) & -kFirstUnit;
    }
  }
}

}  // namespace driftwell
