#include "query/holder/fields.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "dynamics/motion.h"
#include "gravity/direct.h"
#include "query/holder/slice_outline.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

Particles at_mid_step(const Physics& physics, Particles particles) {
  if (Motion(physics).drift(particles, 0, particles.size(), Direction::forward)) {
    throw DataError("a particle leaves the grid in the next step");
  }
  return particles;
}

Sums direct_sums(const Physics& physics, Particles slice, const Particles& targets) {
  const Particles sources = at_mid_step(physics, std::move(slice)), moved = at_mid_step(physics, targets);
  std::vector<Probe> probes;
  for (size_t i = 0; i < moved.size(); ++i) probes.push_back(probe_of(physics, moved.get(i)));
  Sums sums;
  for (const Field& field : direct_field(physics, sources, probes)) {
    for (const double& component : field.acceleration) sums.moments.push_back(ReproducibleSum::of({&component, 1}));
    sums.moments.push_back(ReproducibleSum::of({&field.potential, 1}));
  }
  return sums;
}

Sums reproducible_sums(const Physics& physics, const Particles& slice, const Particles& targets) {
  std::vector<Probe> probes;
  for (size_t i = 0; i < targets.size(); ++i) {
    const Particle target = targets.get(i);
    probes.push_back({target.position, physics.softening[target.type]});
  }
  Sums sums;
  sums.moments.resize(kFieldTerms * probes.size());
  direct_pulls(physics, slice, probes, [&](size_t probe, int axis, std::span<const double> pulls) {
    sums.moments[kFieldTerms * probe + axis] += ReproducibleSum::of(pulls);
  });
  return sums;
}

// A target that is in the slice stands for itself, so that it does not feel its own mass. The others join as tracers.
Sums tree_potential_sums(const Physics& physics, Particles slice, const Particles& targets) {
  constexpr size_t kAbsent = SIZE_MAX;
  absl::flat_hash_map<uint64_t, size_t> places;
  for (const uint64_t id : targets.id) places[id] = kAbsent;
  for (size_t i = 0; i < slice.size(); ++i) {
    if (const auto target = places.find(slice.id[i]); target != places.end()) target->second = i;
  }
  for (size_t i = 0; i < targets.size(); ++i) {
    size_t& place = places[targets.id[i]];
    if (place != kAbsent) continue;
    place = slice.size();
    slice.push_back(targets.get(i));
    slice.mass.back() = 0;
  }
  std::vector<uint32_t> chosen(targets.size());
  std::ranges::transform(targets.id, chosen.begin(), [&](uint64_t id) { return static_cast<uint32_t>(places[id]); });
  Sums sums;
  for (const Force& force : compute_potentials(physics, slice, chosen)) {
    const double potential = force.potential;
    sums.moments.push_back(ReproducibleSum::of({&potential, 1}));
  }
  return sums;
}

}  // namespace

Sums field_of_slice(const Physics& physics, Particles slice, const pb::FieldAt& task) {
  if (task.method() == pb::FieldAt::OUTLINE) return SliceOutline(slice).as_sums();
  constexpr uint64_t kMaxTargets = 1 << 20;  // Several times what any query asks about at once.
  const Particles targets = unpack_at_most(task.targets(), kMaxTargets);
  if (task.method() == pb::FieldAt::TREE_POTENTIAL) return tree_potential_sums(physics, std::move(slice), targets);
  if (task.method() == pb::FieldAt::DIRECT) return reproducible_sums(physics, slice, targets);
  return direct_sums(physics, std::move(slice), targets);
}

std::vector<Force> tree_potentials(const Sums& sums) {
  std::vector<Force> forces(sums.moments.size());
  for (size_t i = 0; i < forces.size(); ++i) forces[i].potential = static_cast<float>(sums.moments[i].value());
  return forces;
}

}  // namespace driftwell
