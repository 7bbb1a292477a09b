#include "dynamics/model.h"

#include <algorithm>
#include <cmath>

#include "base/key_values.h"

namespace driftwell {
namespace {

// What suits two million particles of a galaxy in kiloparsecs, 1e10 solar masses and km/s. Lengths and steps go with
// the spacing of the particles.
constexpr double kReferenceCount = 2e6;
constexpr double kReferenceSoftening = 0.05;
constexpr double kReferenceStep = 0.0005;
constexpr double kReferenceG = 43007.1;
constexpr double kReferenceSphereMass = 100;

// Every server looks at every block, and a slice should hold many.
constexpr uint64_t kMaxBlocks = 300'000;
constexpr uint64_t kMinBlockSize = 32;

constexpr uint8_t kHalo = 1, kDisc = 2, kBulge = 3;  // GADGET's types.

struct Recipe {
  struct Part {
    Profile profile;
    Placement placement;
    uint8_t type;
    uint64_t count;
  };
  std::vector<Part> parts;
  double size = 0;  // As in InputExtent.
  // Over those of the model with its default parameters.
  double length_scale = 1;
  double mass_scale = 1;
};

void add_galaxy(Recipe& recipe, const Galaxy& galaxy, const Placement& placement, uint64_t count) {
  const uint64_t disc = count * 32 / 100;
  const uint64_t bulge = count * 8 / 100;
  recipe.parts.push_back({galaxy.halo, placement, kHalo, count - disc - bulge});
  recipe.parts.push_back({galaxy.disc, placement, kDisc, disc});
  recipe.parts.push_back({galaxy.bulge, placement, kBulge, bulge});
}

// Two tilted disc galaxies shortly before their first passage, with their centre of mass at rest at the origin.
Recipe merger(KeyValues& parameters, uint64_t count, double G) {
  const double ratio = parameters.number("ratio", 2, 1, 1000);
  const double separation = parameters.number("separation", 39, 0, 1e6);
  const double impact = parameters.number("impact", 9, -1e6, 1e6);
  const double speed = parameters.number("speed", 330 * std::sqrt(G / kReferenceG), -1e50, 1e50);
  const auto placement = [&](double lever, double tilt_radians) {
    return Placement{{lever * separation, lever * impact, 0},
                     {-lever * speed, 0, 0},
                     portable::direction(tilt_radians / (2 * std::numbers::pi))};
  };
  const auto lesser = static_cast<uint64_t>(static_cast<double>(count) / (1 + ratio));
  Recipe recipe{.size = 30};
  add_galaxy(recipe, disc_galaxy(G, 1), placement(-1 / (1 + ratio), 0.3), count - lesser);
  add_galaxy(recipe, disc_galaxy(G, 1 / ratio), placement(ratio / (1 + ratio), 1.1), lesser);
  return recipe;
}

Recipe sphere(KeyValues& parameters, uint64_t count, double G) {
  const bool cold = parameters.name() == "collapse";
  const double usual_radius = cold ? 20 : 10;
  const double mass = parameters.positive("mass", kReferenceSphereMass);
  const double radius = parameters.positive("radius", usual_radius);
  return {.parts = {{cold ? uniform_sphere(mass, radius) : plummer_sphere(G, mass, radius), {}, kHalo, count}},
          .size = radius,
          .length_scale = radius / usual_radius,
          .mass_scale = mass / kReferenceSphereMass};
}

}  // namespace

bool is_model(const std::string& ic) {
  const std::string name = ic.substr(0, ic.find(':'));
  return name == "merger" || name == "plummer" || name == "collapse";
}

std::unique_ptr<Model> Model::parse(const std::string& ic, std::optional<double> G) {
  if (!is_model(ic)) throw InputError("'{}' is not a built-in model; they are merger, plummer and collapse", ic);
  auto model = std::make_unique<Model>();
  KeyValues parameters("model", ic);
  model->name_ = ic;
  if (G && !parameters.has("G")) {
    const char* separator = ic == parameters.name() ? ":" : ic.ends_with(':') || ic.ends_with(',') ? "" : ",";
    model->name_ += fmt::format("{}G={}", separator, *G);
    parameters = KeyValues("model", model->name_);
  }
  const uint64_t count = parameters.whole("n", 100'000, 1, 1e12);
  const uint64_t seed = parameters.whole("seed", 1, 0, 0x1p53 - 1);
  Physics& defaults = model->defaults_;
  defaults.G = parameters.positive("G", kReferenceG);
  Recipe recipe = (parameters.name() == "merger" ? merger : sphere)(parameters, count, defaults.G);
  parameters.refuse_unknown();

  const double spacing = portable::cbrt(kReferenceCount / static_cast<double>(count));
  const double speed_scale = std::sqrt(defaults.G / kReferenceG * recipe.mass_scale / recipe.length_scale);
  // A step that suits the accelerations grows only as the root of the softening, which tells below 30,000 particles.
  defaults.dt = kReferenceStep * std::min(spacing, 2 * std::sqrt(spacing)) * recipe.length_scale / speed_scale;
  model->extent_.size = recipe.size;
  const uint64_t block_size = std::max(kMinBlockSize, count / kMaxBlocks);
  for (Recipe::Part& part : recipe.parts) {
    if (part.count == 0) continue;
    const size_t blocks = (part.count + block_size - 1) / block_size;
    const Component::Population population{part.type, model->count() + 1, part.count, seed};
    model->components_.emplace_back(std::move(part.profile), part.placement, population, blocks).add_to(model->extent_);
    model->first_blocks_.push_back(model->blocks() + blocks);
    defaults.softening[part.type] = kReferenceSoftening * spacing * recipe.length_scale;
  }
  return model;
}

Physics Model::physics() const {
  Physics physics = defaults_;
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

void Model::generate(const Grid& grid, size_t block, Particles& out) const {
  const size_t component = component_of(block);
  components_[component].generate(grid, block - first_blocks_[component], out);
}

}  // namespace driftwell
