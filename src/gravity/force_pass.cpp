#include "gravity/force_pass.h"

#include <algorithm>
#include <random>

#include "gravity/pass.h"
#include "gravity/pass_hooks.h"
#include "gravity/simd.h"

namespace driftwell {
namespace {

constexpr ServerId kOnlyServer = 1;

constexpr uint32_t kFirstVersionThatWalksAgain = 7;
constexpr uint32_t kFirstVersionThatSumsDirectly = 8;
constexpr uint32_t kFirstVersionThatShowsItsShortcuts = 13;  // The answers of older ones were fixed without them.

struct LonePass {
  LonePass(const Physics& physics, const Particles& particles)
      : rules(physics.without_hole_substeps()),
        pass(rules,
             {kOnlyServer,
              std::make_shared<const Decomposition>(Decomposition{Cuts({Key{}}), {kOnlyServer}}),
              {{0, &particles}}},
             {RangeForecast()}, workspace) {
    limit_simd_from_environment();
  }

  fmm::Rules rules;
  fmm::Workspace workspace;
  fmm::Pass pass;
};

uint64_t checksum_of(std::span<const Force> forces) {
  return checksum({reinterpret_cast<const char*>(forces.data()), forces.size_bytes()});
}

uint64_t checksum_of_forces(const Physics& physics, const Particles& particles) {
  return checksum_of(compute_forces(physics, particles));
}

// Two softenings, a dense core, a wide halo and perhaps an outlier, so that every kernel takes part.
Particles fixed_particles(uint64_t count, bool has_outlier) {
  std::mt19937_64 random(count);
  Particles particles;
  for (uint64_t id = 0; id < count; ++id) {
    Particle particle{
        .id = id, .type = static_cast<uint8_t>(1 + id % 2), .mass = 0x1p-14 * static_cast<double>(1 + id % 3)};
    const int bits = id == 0 && has_outlier ? 50 : 14 + static_cast<int>(id % 15);
    for (int64_t& x : particle.position) x = Grid::kPositionCentre + (static_cast<int64_t>(random()) >> (63 - bits));
    particles.push_back(particle);
  }
  return particles;
}

uint64_t fingerprint(uint32_t version, Kernel kernel, double accuracy, uint64_t count) {
  const Physics physics{.softening = {0, 0x1p14, 0x1p15}, .kernel = kernel, .accuracy = accuracy, .version = version};
  return checksum_of_forces(physics, fixed_particles(count, true));
}

// The walk of a large run, on few particles. An outlier would keep it from its packets of leaves.
uint64_t fingerprint_of_shortcuts(uint32_t version, Kernel kernel, double second_softening, uint64_t count) {
  const Particles particles = fixed_particles(count, false);
  LonePass alone({.softening = {0, 0x1p20, second_softening}, .kernel = kernel, .version = version}, particles);
  alone.rules.large_run = static_cast<double>(count);
  finish_alone(alone.pass, count);
  return checksum_of(alone.pass.forces(0));
}

// Tracers in the middle of masses that lie in opposite pairs, so that the tracers' leaves walk the tree again.
uint64_t fingerprint_where_pulls_cancel(uint32_t version, double accuracy) {
  constexpr uint64_t kTracers = 64, kCount = 1000;
  std::mt19937_64 random(kCount);
  Particles particles;
  GridVector offset{};
  for (uint64_t id = 0; id < kCount; ++id) {
    const bool is_tracer = id < kTracers;
    Particle particle{.id = id, .type = static_cast<uint8_t>(is_tracer ? 1 : 2), .mass = is_tracer ? 0 : 0x1p-10};
    for (int axis = 0; axis < 3; ++axis) {
      offset[axis] = id % 2 == 1 ? -offset[axis] : static_cast<int64_t>(random()) >> (is_tracer ? 43 : 33);
      particle.position[axis] = Grid::kPositionCentre + offset[axis];
    }
    particles.push_back(particle);
  }
  return checksum_of_forces({.softening = {0, 0x1p14, 0x1p15}, .accuracy = accuracy, .version = version}, particles);
}

}  // namespace

ForceUnits force_units(const Physics& physics) {
  const double length = physics.grid.position_unit / fmm::kGridStep;
  const double potential = physics.G * physics.grid.mass_scale / length;
  return {potential / length, potential};
}

std::vector<Force> compute_forces(const Physics& physics, const Particles& particles) {
  LonePass alone(physics, particles);
  finish_alone(alone.pass, particles.size());
  return {alone.pass.forces(0).begin(), alone.pass.forces(0).end()};
}

std::vector<Force> compute_potentials(const Physics& physics, const Particles& particles,
                                      std::span<const uint32_t> chosen) {
  std::vector<Key> keys(chosen.size());
  std::ranges::transform(chosen, keys.begin(),
                         [&](uint32_t i) { return key_of(particles.get(i).position, particles.id[i]); });
  std::ranges::sort(keys);
  LonePass alone(physics, particles);
  alone.rules.walks_again = false;
  alone.pass.walk_only_for(std::move(keys));
  finish_alone(alone.pass, particles.size());
  std::vector<Force> forces(chosen.size());
  std::ranges::transform(chosen, forces.begin(), [all = alone.pass.forces(0)](uint32_t i) { return all[i]; });
  return forces;
}

void finish_alone(ForcePass& pass, uint64_t count) {
  while (pass.advance().more) continue;
  pass.receive_top({}, count);
  while (!pass.finished()) pass.advance();
}

uint64_t known_answer(uint32_t version) {
  uint64_t answer =
      version ^ fingerprint(version, Kernel::spline, 1e-3, 4200) ^ fingerprint(version, Kernel::plummer, 1e-4, 300);
  if (version >= kFirstVersionThatWalksAgain) answer ^= fingerprint_where_pulls_cancel(version, 1e-3);
  if (version >= kFirstVersionThatSumsDirectly) answer ^= fingerprint_where_pulls_cancel(version, 1e-6);
  if (version >= kFirstVersionThatShowsItsShortcuts) {
    answer ^= fingerprint_of_shortcuts(version, Kernel::spline, 0x1p20, 4200) ^
              fingerprint_of_shortcuts(version, Kernel::plummer, 0x1p21, 1000);
  }
  return answer;
}

const std::map<uint32_t, uint64_t>& known_answers() {
  static const std::map<uint32_t, uint64_t> answers = [] {
    std::map<uint32_t, uint64_t> found;
    for (uint32_t version = kOldestPhysicsVersion; version <= kPhysicsVersion; ++version)
      found[version] = known_answer(version);
    return found;
  }();
  return answers;
}

struct Gravity::Memory {
  fmm::Rules rules;
  std::unique_ptr<fmm::PassHooks> hooks = fmm::make_pass_hooks();
  fmm::Workspace workspace;
};

Gravity::Gravity(const Physics& physics, const std::atomic<bool>* has_mail) : memory_(new Memory{fmm::Rules(physics)}) {
  limit_simd_from_environment();
  memory_->workspace.hooks = memory_->hooks.get();
  memory_->workspace.has_mail = has_mail;
}

Gravity::~Gravity() = default;

std::unique_ptr<ForcePass> Gravity::begin(ServerId self, std::shared_ptr<const Decomposition> decomposition,
                                          std::vector<OwnedRange> owned, std::vector<RangeForecast> forecasts) {
  if (memory_->hooks) memory_->hooks->on_begin(*decomposition, owned);
  return std::make_unique<fmm::Pass>(memory_->rules, fmm::Domain(self, std::move(decomposition), std::move(owned)),
                                     std::move(forecasts), memory_->workspace);
}

std::unique_ptr<ForcePass> Gravity::begin_outside_walk(const Decomposition& decomposition, OwnedRange range,
                                                       ByteView brief) {
  const auto with_outside_walk = std::make_shared<Decomposition>(decomposition);
  with_outside_walk->owners.at(range.range) = fmm::kOutsideWalk;
  if (memory_->hooks) memory_->hooks->on_begin(*with_outside_walk, {&range, 1});
  return std::make_unique<fmm::Pass>(memory_->rules, fmm::Domain(fmm::kOutsideWalk, with_outside_walk, {range}),
                                     fmm::Brief::decode(brief), memory_->workspace);
}

}  // namespace driftwell
