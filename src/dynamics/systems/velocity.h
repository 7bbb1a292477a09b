// The one definition of a system's velocity: the mean of as much of it as moves with its nucleus.
//
// The mean of a nucleus alone is noisy. That of the whole is wrong once a tide has moved the halo, or where the outer
// particles are a host's. So a sphere about the nucleus grows for as long as its mean agrees, within the noise, with
// those of all smaller ones (Lepski's method). The result is averaged over a range of tolerances, which makes it
// continuous in the sums. journal/decisions/tracked-systems.md has the measurements.
#pragma once

#include "dynamics/systems/bodies.h"

namespace driftwell {

// Sums over the particles of one type in one shell.
struct ShellSums {
  double count = 0;       // Of those that were summed, which may be a sample.
  double population = 0;  // Of those that they stand for.
  double mass = 0;
  Vector momentum{};
  double mass_times_squared_speed = 0;
  // About the centre, with lengths in radii of the nucleus.
  Vector mass_times_offset{};
  Vector angular_momentum{};

  // The others are a sample, each of which stands for `weight` times as much here.
  void add(const ShellSums& others, double weight);
};

// The first is the sphere of the nucleus, and each other reaches twice as far as the last.
constexpr size_t kShells = 16;
using Shell = std::array<ShellSums, kTypes>;
using Shells = std::array<Shell, kShells>;

// Each particle has the mass of as many as it stands for.
Shells shells_of(const Physics& physics, const Particles& particles, std::span<const double> stands_for,
                 const Vector& centre, double radius);

// The first source, and each of the others as far as it moves with the first. All are summed about one nucleus.
Shells merged(std::span<const Shells> sources);

// It is NaN if there is no mass.
Vector velocity_of(const Shells& shells);

// Whether the nucleus moves through what lies next to it. Some of that is then in its own sphere too.
bool crosses_its_surroundings(const Shells& shells);

}  // namespace driftwell
