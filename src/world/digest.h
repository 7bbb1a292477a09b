// Sums over particles that come out the same in any order, so that slices add up to the whole world.
#pragma once

#include <cstdint>
#include <string>

#include "world/particles.h"

namespace driftwell {

// A sum, modulo 2^64 in each half, of a hash of each particle.
struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  Digest& operator+=(const Digest& other) {
    low += other.low;
    high += other.high;
    return *this;
  }
  std::string hex() const;
  bool operator==(const Digest&) const = default;
};

struct Tally {
  uint64_t count = 0;
  Digest state;           // Over everything that a particle holds.
  uint64_t identity = 0;  // Over ID, type and mass, so it never changes during a run.

  Tally& operator+=(const Tally& other) {
    count += other.count;
    state += other.state;
    identity += other.identity;
    return *this;
  }
  bool operator==(const Tally&) const = default;
};

Tally tally(const Particles& particles);
GridBox bounds(const Particles& particles);

// The same for the particles in [begin, end), on the calling thread.
Tally tally(const Particles& particles, size_t begin, size_t end);
GridBox bounds(const Particles& particles, size_t begin, size_t end);

}  // namespace driftwell
