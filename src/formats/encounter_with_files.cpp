#include "formats/encounter_with_files.h"

#include <algorithm>
#include <cmath>
#include <regex>
#include <span>

#include "base/key_values.h"
#include "dynamics/galaxy_ids.h"
#include "formats/unit_choice.h"

namespace driftwell {
namespace {

constexpr uint64_t kMostSampled = 1 << 18;
// The nucleus is found by shrinking a sphere about its own centre of mass (Power et al. 2003), down to this share of
// the particles. The velocity is that of a larger share, which has less noise.
constexpr double kShrinking = 0.85, kShareInNucleus = 0.01, kShareForVelocity = 0.5;
constexpr size_t kFewestInNucleus = 100;
constexpr double kGrowthOfRows = 1.05;  // Of the mass, in the profile.

struct Body {
  Vector position;
  Vector velocity;
  double mass;
  double radius = 0;  // From the nucleus.
};

Body body_of(const Grid& grid, const Particles& particles, size_t i) {
  Body body{.mass = particles.mass[i]};
  for (int axis = 0; axis < 3; ++axis) {
    body.position[axis] = grid.position(axis, particles.position[axis][i]);
    body.velocity[axis] = grid.velocity(particles.velocity[axis][i]);
  }
  return body;
}

Vector mean(std::span<const Body> bodies, Vector Body::*member) {
  Vector sum{};
  double mass = 0;
  for (const Body& body : bodies) {
    mass += body.mass;
    for (int axis = 0; axis < 3; ++axis) sum[axis] += body.mass * (body.*member)[axis];
  }
  return {sum[0] / mass, sum[1] / mass, sum[2] / mass};
}

Vector minus(const Vector& a, const Vector& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

double squared_distance(const Vector& a, const Vector& b) {
  const Vector offset = minus(a, b);
  return offset[0] * offset[0] + offset[1] * offset[1] + offset[2] * offset[2];
}

void sort_about(const Vector& centre, std::span<Body> bodies) {
  for (Body& body : bodies) body.radius = std::sqrt(squared_distance(body.position, centre));
  std::ranges::stable_sort(bodies, {}, &Body::radius);
}

// The mean velocity of all the particles has no noise, but debris can pull it away from the galaxy's. So it counts
// unless the inner bodies clearly move otherwise. They come first in `bodies`.
Vector velocity_of(std::span<const Body> bodies, const Vector& of_all) {
  constexpr double kClearStandardErrors = 3;
  const auto inner =
      bodies.first(static_cast<size_t>(std::ceil(kShareForVelocity * static_cast<double>(bodies.size()))));
  const Vector of_inner = mean(inner, &Body::velocity);
  double mass = 0, variance = 0;
  for (const Body& body : inner) {
    mass += body.mass;
    variance += body.mass * body.mass * squared_distance(body.velocity, of_inner);
  }
  const bool differs =
      squared_distance(of_inner, of_all) * mass * mass > kClearStandardErrors * kClearStandardErrors * variance;
  return differs && inner.size() >= kFewestInNucleus ? of_inner : of_all;
}

// The number of the galaxy whose file this key names, or 0.
uint64_t galaxy_of_key(const std::string& key) {
  static const std::regex kKey(R"([1-9][0-9]?\.file)");
  return std::regex_match(key, kKey) ? std::stoul(key) : 0;
}

// `change` takes each particle's body and ID.
template <class Change>
void give_by_type(const Grid& grid, const Particles& particles, const Change& change, const BatchSink& sink) {
  std::array<Batch, kTypes> batches;
  for (size_t i = 0; i < particles.size(); ++i) {
    Batch& batch = batches[particles.type[i]];
    batch.type = particles.type[i];
    Body body = body_of(grid, particles, i);
    change(body, batch.id.emplace_back(particles.id[i]));
    batch.mass.push_back(body.mass);
    batch.position.insert(batch.position.end(), body.position.begin(), body.position.end());
    batch.velocity.insert(batch.velocity.end(), body.velocity.begin(), body.velocity.end());
  }
  for (const Batch& batch : batches) {
    if (batch.size() > 0) sink(batch);
  }
}

}  // namespace

ConvertedSnapshot::ConvertedSnapshot(const std::string& file, MassSource masses, const Units& units,
                                     std::vector<std::string>& notes)
    : reader_(file, masses), header_(reader_.header()) {
  const Units own = without_hubble(header_.stated_units.any() ? *header_.units : units, header_.hubble, notes);
  const auto factor = [](double from, double to) { return is_same_unit(from, to) ? 1 : from / to; };
  length_factor_ = factor(own.length_cm, units.length_cm);
  mass_factor_ = factor(own.mass_g, units.mass_g);
  velocity_factor_ = factor(own.velocity_cm_s, units.velocity_cm_s);
  if (length_factor_ != 1 || mass_factor_ != 1 || velocity_factor_ != 1) {
    notes.push_back(fmt::format("{} is converted from its units of {}", file, own.describe()));
  } else if (!header_.stated_units.any()) {
    notes.push_back(fmt::format("{} states no units, and is taken to be in {}", file, units.describe()));
  }
  header_.units = units;
  header_.stated_units = {.length = true, .mass = true, .velocity = true};
  header_.hubble = 1;
  header_.box_size *= length_factor_;
}

void ConvertedSnapshot::read(const BatchSink& sink, const FileCallback& after_file) const {
  const auto convert = [&](Batch batch) {
    for (double& value : batch.position) value *= length_factor_;
    for (double& value : batch.mass) value *= mass_factor_;
    for (double& value : batch.velocity) value *= velocity_factor_;
    sink(batch);
  };
  reader_.read(convert, after_file);
}

bool EncounterWithFiles::is_named_by(const std::string& model_text) {
  if (!model_text.starts_with("encounter:")) return false;
  const KeyValues given("model", model_text);
  return std::ranges::any_of(given.entries(), [](const auto& entry) { return galaxy_of_key(entry.first) > 0; });
}

EncounterWithFiles::EncounterWithFiles(const std::string& model_text, const Units& units, const Opener& open)
    : header_{.units = units, .stated_units = {.length = true, .mass = true, .velocity = true}} {
  const KeyValues given("model", model_text);
  std::string rest = given.name();
  ImportedGalaxies profiles;
  for (const auto& [key, value] : given.entries()) {
    if (const uint64_t number = galaxy_of_key(key)) {
      galaxies_[number].particles = open(value);
      profiles[number] = measure(galaxies_[number], value);
      header_.doubt = std::max(header_.doubt, galaxies_[number].particles->header().doubt);
    } else {
      rest = with_entry(rest, key + "=" + value);
    }
  }
  model_ = Model::parse(rest, std::nullopt, profiles);
  model_->check();
  header_.counts = model_->type_counts();
  for (const auto& [number, placement] : model_->imported()) {
    for (int type = 0; type < kTypes; ++type) header_.counts[type] += galaxies_.at(number).counts[type];
  }
}

Profile EncounterWithFiles::measure(FileGalaxy& galaxy, const std::string& file) {
  Profile profile{.shape = Shape::sampled_sphere, .rows = {Profile::Row{}}};
  std::vector<Body> sample;
  Vector momentum{};
  const uint64_t stride = galaxy.particles.count / kMostSampled + 1;
  galaxy.particles.read([&](const Particles& chunk) {
    for (size_t i = 0; i < chunk.size(); ++i) {
      ++galaxy.counts[chunk.type[i]];
      const Body body = body_of(galaxy.particles.physics.grid, chunk, i);
      profile.mass += body.mass;
      for (int axis = 0; axis < 3; ++axis) momentum[axis] += body.mass * body.velocity[axis];
      const uint64_t lot = checksum({reinterpret_cast<const char*>(&chunk.id[i]), sizeof(uint64_t)});
      if (body.mass > 0 && lot % stride == 0) sample.push_back(body);
    }
  });
  if (sample.empty()) throw InputError("{}: too few of its particles have mass for it to be a galaxy", file);

  const auto share_of = [&](size_t count) { return static_cast<double>(count) / static_cast<double>(sample.size()); };
  for (std::span inside(sample);;) {
    galaxy.nucleus = mean(inside, &Body::position);
    if (inside.size() <= kFewestInNucleus || share_of(inside.size()) <= kShareInNucleus) break;
    sort_about(galaxy.nucleus, inside);
    inside = inside.first(static_cast<size_t>(kShrinking * static_cast<double>(inside.size())));
  }

  sort_about(galaxy.nucleus, sample);
  galaxy.velocity =
      velocity_of(sample, {momentum[0] / profile.mass, momentum[1] / profile.mass, momentum[2] / profile.mass});
  double within = 0;
  for (const Body& body : sample) {
    within += body.mass;
    const double least = profile.rows.back().share * (&body == &sample.back() ? 1 : kGrowthOfRows);
    if (within > least) profile.rows.push_back({within, body.radius});
  }
  for (Profile::Row& row : profile.rows) row.share /= within;
  return profile;
}

void EncounterWithFiles::read(const BatchSink& sink, const FileCallback&) const {
  if (model_->count() > 0) {
    const Grid grid = model_->physics().grid;
    read_model(*model_, grid, [&](const Particles& chunk) {
      give_by_type(
          grid, chunk, [](Body&, uint64_t&) {}, sink);
    });
  }
  for (const auto& entry : model_->imported()) {
    const FileGalaxy& galaxy = galaxies_.at(entry.first);
    const Placement& placement = entry.second;
    const auto place = [&](Body& body, uint64_t& id) {
      body.position = placement.rotate(minus(body.position, galaxy.nucleus));
      body.velocity = placement.rotate(minus(body.velocity, galaxy.velocity));
      for (int axis = 0; axis < 3; ++axis) {
        body.position[axis] += placement.centre[axis];
        body.velocity[axis] += placement.motion[axis];
      }
      id = galaxy_id_base(entry.first) + id % galaxy_id_base(1);
    };
    galaxy.particles.read(
        [&](const Particles& chunk) { give_by_type(galaxy.particles.physics.grid, chunk, place, sink); });
  }
}

}  // namespace driftwell
