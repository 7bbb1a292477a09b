#include "query/holder/fields.h"

#include <algorithm>
#include <cmath>

#include "dynamics/motion.h"
#include "gravity/direct.h"

namespace driftwell {
namespace {

constexpr size_t kProbesAtOnce = 256;
constexpr int kPotentialBits = 62;

Particles at_mid_step(const Physics& physics, Particles particles) {
  if (Motion(physics).drift(particles, 0, particles.size(), Direction::forward)) {
    throw DataError("a particle leaves the grid in the next step");
  }
  return particles;
}

// In the units of a Force. No potential is deeper than that of all the mass within the least softening length.
double potential_quantum(const Physics& physics) {
  double least = INFINITY;
  for (const double softening : physics.softening) least = softening > 0 ? std::min(least, softening) : least;
  return -std::ldexp(physics.G * physics.grid.mass_scale / least / force_units(physics).potential, -kPotentialBits);
}

}  // namespace

void add_direct_field(const Physics& physics, const CachedSlice& slice, const Particles& targets, Sums& sums,
                      const std::function<void()>& carry_on) {
  const Particles sources = at_mid_step(physics, slice.particles()), moved = at_mid_step(physics, targets);
  std::vector<Probe> probes;
  for (size_t i = 0; i < moved.size(); ++i) probes.push_back(probe_of(physics, moved.get(i)));
  sums.moments.resize(kFieldTerms * probes.size());
  auto sum = sums.moments.begin();
  for (size_t begin = 0; begin < probes.size(); begin += kProbesAtOnce) {
    carry_on();
    const auto some = std::span(probes).subspan(begin, std::min(kProbesAtOnce, probes.size() - begin));
    for (const Field& field : direct_field(physics, sources, some)) {
      for (const double& component : field.acceleration) *sum++ += ReproducibleSum::of({&component, 1});
      *sum++ += ReproducibleSum::of({&field.potential, 1});
    }
  }
}

// A target that is in the slice stands for itself, so that it does not feel its own mass. The others join as tracers.
void add_tree_potential(const Physics& physics, const CachedSlice& slice, const Particles& targets, Sums& sums) {
  Particles together = slice.particles();
  const std::vector<uint32_t> own = slice.find(targets.id);
  std::vector<size_t> places;
  auto next_own = own.begin();
  for (size_t i = 0; i < targets.size(); ++i) {
    if (next_own != own.end() && together.id[*next_own] == targets.id[i]) {
      places.push_back(*next_own++);
      continue;
    }
    places.push_back(together.size());
    together.push_back(targets.get(i));
    together.mass.back() = 0;
  }
  const std::vector<Force> forces = compute_forces(physics, together);
  const double quantum = potential_quantum(physics);
  sums.words.resize(targets.size());
  for (size_t i = 0; i < targets.size(); ++i) sums.words[i] += std::llround(forces[places[i]].potential / quantum);
}

std::vector<Force> tree_potentials(const Physics& physics, const Sums& sums) {
  const double quantum = potential_quantum(physics);
  std::vector<Force> forces(sums.words.size());
  for (size_t i = 0; i < forces.size(); ++i) {
    forces[i].potential = static_cast<float>(static_cast<double>(static_cast<int64_t>(sums.words[i])) * quantum);
  }
  return forces;
}

}  // namespace driftwell
