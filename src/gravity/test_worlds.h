// Particles and territories for gravity's tests. The grid's unit is 1, and so is G.
#pragma once

#include <cmath>
#include <random>
#include <set>

#include "gravity/force_pass.h"

namespace driftwell::test_worlds {

constexpr double kSoftening = 0x1p15;

inline Physics plain_physics() { return {.softening = {kSoftening, kSoftening, kSoftening, kSoftening}}; }

class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}

  // A Hernquist sphere. Lengths are in softenings, from the grid's centre.
  World& halo(size_t count, double mass, double scale, double x = 0, uint8_t type = 1) {
    std::normal_distribution normal;
    for (size_t i = 0; i < count; ++i) {
      const double s = std::sqrt(0.9 * std::uniform_real_distribution()(random_)), radius = scale * s / (1 - s);
      const std::array<double, 3> direction{normal(random_), normal(random_), normal(random_)};
      const double factor = radius / std::hypot(direction[0], direction[1], direction[2]);
      add({direction[0] * factor, direction[1] * factor, direction[2] * factor}, mass / static_cast<double>(count),
          type);
      particles.position[0].back() += std::llround(x * kSoftening);
    }
    return *this;
  }

  // Equal masses at random on a sphere about the grid's centre.
  World& shell(size_t count, double mass, double radius) {
    std::normal_distribution normal;
    for (size_t i = 0; i < count; ++i) {
      const std::array<double, 3> direction{normal(random_), normal(random_), normal(random_)};
      const double factor = radius / std::hypot(direction[0], direction[1], direction[2]);
      add({direction[0] * factor, direction[1] * factor, direction[2] * factor}, mass / static_cast<double>(count), 2);
    }
    return *this;
  }

  World& sheet(int side, double mass, double spacing) {
    for (int i = 0; i < side * side; ++i)
      add({spacing * (i % side), spacing * std::floor(1.0 * i / side), 0}, mass / side / side, 1);
    return *this;
  }

  World& add(const std::array<double, 3>& position, double mass, uint8_t type = 1) {
    Particle particle{.id = random_(), .type = type, .mass = mass};
    for (int axis = 0; axis < 3; ++axis)
      particle.position[axis] = Grid::kPositionCentre + std::llround(position[axis] * kSoftening);
    particles.push_back(particle);
    return *this;
  }

  Particles particles;

 private:
  std::mt19937_64 random_;
};

// Two unequal haloes with two softenings, a knot, a heap, a lattice, tracers and outliers.
inline Particles menagerie(size_t count, uint64_t seed) {
  World world(seed);
  world.halo(count / 3, 0.5, 300).halo(count / 6, 0.2, 40, 900, 2).halo(count / 10, 0.01, 1, -500);
  world.halo(count / 5, 0.02, 0, 200)
      .halo(count / 10, 0, 200, 100)
      .sheet(static_cast<int>(std::sqrt(count / 10)), 0.05, 7);
  return world.add({1e14, 0, 0}, 1e-4).add({-2e14, 3e9, 1e5}, 1e-4, 2).particles;
}

// Without the outliers, so that a large run finishes its leaves by packets, and with a shell whose pulls cancel.
inline Particles compact_menagerie(size_t count, uint64_t seed) {
  Particles particles = menagerie(count, seed);
  particles.resize(particles.size() - 2);
  particles.append(World(seed + 1).shell(count / 10, 30, 20'000).particles);
  return particles;
}

inline Physics menagerie_physics() { return {.softening = {0, kSoftening, 3 * kSoftening}}; }

// Cuts at and near particles, with ranges dealt at random. Some are empty, and so may a server be.
inline Decomposition random_decomposition(const Particles& particles, size_t ranges, size_t servers, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::set<Key> starts{Key{}};
  while (starts.size() < ranges) {
    const Particle particle = particles.empty() ? Particle{} : particles.get(random() % particles.size());
    starts.insert(key_of(particle.position, random() % 2 == 0 ? particle.id : random()));
  }
  std::vector<ServerId> owners;
  for (size_t i = 0; i < ranges; ++i) owners.push_back(1 + i % servers);
  std::shuffle(owners.begin(), owners.end(), random);
  return {Cuts({starts.begin(), starts.end()}), owners};
}

inline bool same_bits(std::span<const Force> a, std::span<const Force> b) {
  return std::equal(a.begin(), a.end(), b.begin(), b.end(),
                    [](const Force& x, const Force& y) { return std::memcmp(&x, &y, sizeof x) == 0; });
}

}  // namespace driftwell::test_worlds
