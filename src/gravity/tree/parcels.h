// Sorts one server's particles into parcels: nodes of the tree that hold at most a bucket's worth, and nobody else's.
// Away from the edges of the domain, each parcel is a bucket. Near them the census decides which belong together.
#pragma once

#include <span>
#include <vector>

#include "gravity/rules.h"
#include "gravity/tree/arena.h"
#include "gravity/tree/domain.h"

namespace driftwell::fmm {

struct Parcel {
  Prefix name;
  uint32_t begin;  // Its run of SortedParticles::slots.
  uint32_t end;
  bool is_bucket;  // Whatever the other servers hold.
  bool is_staged;  // Its run of SortedParticles::staged may be used.
};

// A copy of a particle that is read in order, where the original would cost four cache misses.
struct Staged {
  std::array<uint32_t, 3> low_bits;  // Of its position. They place it within a parcel up to 2^32 wide.
  float mass;
};

struct SortedParticles {
  std::vector<Parcel> parcels;  // In the order of the curve.
  std::span<uint32_t> slots;
  std::span<Staged> staged;
};

struct SortMemory {
  Buffer bins;
  Buffer slots;
  Buffer staged;
};

SortedParticles sort_into_parcels(const Rules& rules, const Domain& domain, SortMemory& memory);

// A particle as a node of its own.
struct KeyedSlot {
  Prefix name;
  uint32_t slot;
};
std::vector<KeyedSlot> sort_by_key(const Domain& domain, std::span<const uint32_t> slots);

}  // namespace driftwell::fmm
