// The one definition of a system's velocity: the mean of as much of it as moves with its nucleus.
//
// The mean of a nucleus alone is noisy. That of the whole is wrong once a tide has moved the halo, or where the outer
// particles are a host's. So a sphere about the nucleus grows for as long as its mean agrees, within the shot noise,
// with those of all smaller ones (Lepski's method). journal/tracked-systems.md has the measurements.
#pragma once

#include "dynamics/systems/bodies.h"

namespace driftwell {

// Sums over the particles of one type in one shell.
struct ShellSums {
  double count = 0;  // Of those that were summed, which may be a sample.
  double mass = 0;
  Vector momentum{};
  double mass_times_squared_speed = 0;
};

// The first is the sphere of the nucleus, and each other reaches twice as far as the last.
constexpr size_t kShells = 16;
using Shells = std::array<std::array<ShellSums, kTypes>, kShells>;

Shells shells_of(const Physics& physics, const Particles& particles, const Vector& centre, double radius);

// It is NaN if there is no mass.
Vector velocity_of(const Shells& shells);

}  // namespace driftwell
