// Sorts one server's particles into key runs: nodes of the tree that hold at most a bucket's worth, and nobody else's.
// Away from the edges of the domain, each key run is a bucket. Near them, the neighbours' counts decide (borders.h).
#pragma once

#include <span>
#include <vector>

#include "gravity/rules.h"
#include "gravity/tree/arena.h"
#include "gravity/tree/domain.h"
#include "world/hilbert.h"

namespace driftwell::fmm {

struct KeyRun {
  Prefix name;
  uint32_t begin;  // Its run of SortedParticles::slots.
  uint32_t end;
  bool is_bucket;  // Whatever the other servers hold.
  bool is_staged;  // Its run of SortedParticles::staged may be used.
};

// A copy of a particle that is read in order, where the original would cost four cache misses.
struct Staged {
  std::array<uint32_t, 3> low_bits;  // Of its position. They place it within a key run up to 2^32 wide.
  float mass;
};

constexpr int kShortestStagedName = 3 * (hilbert::kLevels - 32);

struct SortedParticles {
  std::vector<KeyRun> key_runs;  // In the order of the curve.
  std::span<uint32_t> slots;
  std::span<Staged> staged;
};

struct SortMemory {
  Buffer bins;
  Buffer slots;
  Buffer staged;
};

SortedParticles sort_into_key_runs(const Rules& rules, const Domain& domain, SortMemory& memory);

// Splits by their keys the few key runs that are too full, or that reach outside the domain.
std::vector<KeyRun> refine_key_runs(const Domain& domain, std::span<const KeyRun> rough, std::span<uint32_t> slots);

// A particle as a node of its own.
struct KeyedSlot {
  Prefix name;
  uint32_t slot;
};
std::vector<KeyedSlot> sort_by_key(const Domain& domain, std::span<const uint32_t> slots);

}  // namespace driftwell::fmm
