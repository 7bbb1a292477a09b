#include "dynamics/model.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <sstream>

#include "base/errors.h"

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

// The "key=value" pairs after a model's name.
class Parameters {
 public:
  explicit Parameters(const std::string& ic) : model_(ic.substr(0, ic.find(':'))) {
    std::istringstream list(ic.substr(std::min(ic.size(), model_.size() + 1)));
    for (std::string item; std::getline(list, item, ',');) {
      const size_t equals = item.find('=');
      if (equals == std::string::npos) throw InputError("model {}: '{}' is not of the form key=value", model_, item);
      if (!given_.emplace(item.substr(0, equals), item.substr(equals + 1)).second) {
        throw InputError("model {}: {} is given twice", model_, item.substr(0, equals));
      }
    }
  }

  const std::string& model() const { return model_; }
  bool has(const std::string& key) const { return given_.contains(key); }

  double number(const std::string& key, double fallback, double least, double most) {
    known_.push_back(key);
    if (!has(key)) return fallback;
    const std::string& text = given_.at(key);
    double value = 0;
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
    if (parsed.ec != std::errc() || parsed.ptr != text.data() + text.size() || !(value >= least && value <= most)) {
      throw InputError("model {}: {} must be a number from {:g} to {:g}, not '{}'", model_, key, least, most, text);
    }
    return value;
  }
  double positive(const std::string& key, double fallback) { return number(key, fallback, 1e-50, 1e50); }
  uint64_t whole(const std::string& key, double fallback, double least, double most) {
    const double value = number(key, fallback, least, most);
    if (value != std::floor(value)) throw InputError("model {}: {} must be a whole number, not {}", model_, key, value);
    return static_cast<uint64_t>(value);
  }

  void refuse_unknown() const {
    for (const auto& [key, value] : given_) {
      if (std::count(known_.begin(), known_.end(), key) == 0) {
        throw InputError("model {} has no parameter '{}'; it takes {}", model_, key, fmt::join(known_, ", "));
      }
    }
  }

 private:
  std::string model_;
  std::map<std::string, std::string> given_;
  std::vector<std::string> known_;
};

struct DeltaChain {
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

void add_galaxy(DeltaChain& delta_chain, const Galaxy& galaxy, const Placement& placement, uint64_t count) {
  const uint64_t disc = count * 32 / 100;
  const uint64_t bulge = count * 8 / 100;
  delta_chain.parts.push_back({galaxy.halo, placement, kHalo, count - disc - bulge});
  delta_chain.parts.push_back({galaxy.disc, placement, kDisc, disc});
  delta_chain.parts.push_back({galaxy.bulge, placement, kBulge, bulge});
}

// Two tilted disc galaxies shortly before their first passage, with their centre of mass at rest at the origin.
DeltaChain merger(Parameters& parameters, uint64_t count, double G) {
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
  DeltaChain delta_chain{.size = 30};
  add_galaxy(delta_chain, disc_galaxy(G, 1), placement(-1 / (1 + ratio), 0.3), count - lesser);
  add_galaxy(delta_chain, disc_galaxy(G, 1 / ratio), placement(ratio / (1 + ratio), 1.1), lesser);
  return delta_chain;
}

DeltaChain sphere(Parameters& parameters, uint64_t count, double G) {
  const bool cold = parameters.model() == "collapse";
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
  Parameters parameters(ic);
  model->name_ = ic;
  if (G && !parameters.has("G")) {
    const char* separator = ic == parameters.model() ? ":" : ic.ends_with(':') || ic.ends_with(',') ? "" : ",";
    model->name_ += fmt::format("{}G={}", separator, *G);
    parameters = Parameters(model->name_);
  }
  const uint64_t count = parameters.whole("n", 100'000, 1, 1e12);
  const uint64_t seed = parameters.whole("seed", 1, 0, 0x1p53 - 1);
  Physics& defaults = model->defaults_;
  defaults.G = parameters.positive("G", kReferenceG);
  DeltaChain delta_chain = (parameters.model() == "merger" ? merger : sphere)(parameters, count, defaults.G);
  parameters.refuse_unknown();

  const double spacing = portable::cbrt(kReferenceCount / static_cast<double>(count));
  const double speed_scale = std::sqrt(defaults.G / kReferenceG * delta_chain.mass_scale / delta_chain.length_scale);
  // A step that suits the accelerations grows only as the root of the softening, which tells below 30,000 particles.
  defaults.dt = kReferenceStep * std::min(spacing, 2 * std::sqrt(spacing)) * delta_chain.length_scale / speed_scale;
  model->extent_.size = delta_chain.size;
  const uint64_t block_size = std::max(kMinBlockSize, count / kMaxBlocks);
  for (DeltaChain::Part& part : delta_chain.parts) {
    if (part.count == 0) continue;
    const size_t blocks = (part.count + block_size - 1) / block_size;
    const Component::Population population{part.type, model->count() + 1, part.count, seed};
    model->components_.emplace_back(std::move(part.profile), part.placement, population, blocks).add_to(model->extent_);
    model->first_blocks_.push_back(model->blocks() + blocks);
    defaults.softening[part.type] = kReferenceSoftening * spacing * delta_chain.length_scale;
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
