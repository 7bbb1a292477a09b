// Finds the part of a set of particles that its own gravity holds together, such as what is left of a satellite.
//
// The particles must be those of one system, or of several that are bound to each other. A clump that only passes by is
// held by its own gravity too, and would stay. The results have the same bits on every machine, provided that the
// particles come in the same order.
#pragma once

#include <cmath>
#include <functional>
#include <optional>

#include "world/physics.h"

namespace driftwell {

constexpr size_t kFewestInASystem = 20;  // Halo finders usually drop smaller groups as noise.

struct BoundSystem {
  Particles members;  // In their first order. There are none if too few stay to be a system.
  double mass = 0;
  Vector nucleus{NAN, NAN, NAN};  // Roughly where its deepest nucleus lies.
  Vector frame{NAN, NAN, NAN};    // The velocity in whose frame the members are bound.
};

// Runs one round, which costs about a force calculation for that many particles.
using RoundRunner = std::function<void(size_t particles, const std::function<void()>& round)>;

// What is known of the system that is wanted. Debris or a host may lie deeper than it does.
struct Hint {
  std::optional<Vector> place;     // The first frame is then that of the particles nearest to it,
  std::optional<Vector> velocity;  // or this one.
};

// Each round finds the potential of the remaining particles alone, to the run's own accuracy. It then removes those
// with positive energy. In the end the frame is that of the deepest ones, unless they are a patch of a disc
// (systems/patches.h). It is then that of the disc's centre, in which nothing may be bound.
BoundSystem unbind_about_nucleus(const Physics& physics, const Particles& particles, const Hint& hint,
                                 const RoundRunner& run);

// The potential at a place, of mass that helps to hold a system and is no part of it.
using Support = std::function<double(const Vector&)>;

// In a merger a nucleus moves against its own halo, and in its frame the loss runs away. So this also unbinds in the
// frame of the centre of mass, and gives that result if it is heavier and has most of the particles' mass.
// The support counts in each particle's energy, but not in the search for the nucleus.
BoundSystem unbind(const Physics& physics, const Particles& particles, const Hint& hint, const RoundRunner& run,
                   const Support& support = {});

double mass_of(const Particles& particles);

// That of the centre of mass. The particles must have some mass.
Vector bulk_velocity(const Grid& grid, const Particles& particles);

}  // namespace driftwell
