// Finds the buckets that a cut runs through, by one message between neighbours on the curve.
//
// A *stretch* is a longest run of ranges with one owner, leaving out those that are known to be empty. A bucket cannot
// reach across a stretch that holds more than a bucket's worth of particles, which we call *thick*. So a server's
// *neighbours* are the owners of the stretches on both sides of its own, up to and including the first thick one. Their
// counts are all that it needs to know its buckets. In a pool of ordinary size every stretch is thick, and a stretch
// has two neighbours.
#pragma once

#include <span>
#include <vector>

#include "gravity/tree/key_runs.h"

namespace driftwell::fmm {

struct Neighbours {
  std::vector<ServerId> servers;  // Rising. If A is a neighbour of B, then B is one of A.
  bool counts_hold = true;        // False if this server has too few in a thick stretch, or any in an empty range.
};

// Takes one forecast for each range of the curve.
Neighbours find_neighbours(const Domain& domain, std::span<const RangeForecast> forecasts);

// A node in which only one server has particles.
struct Claim {
  Prefix name;
  uint64_t count;
};

std::vector<Claim> make_claims(const Domain& domain, std::span<const KeyRun> key_runs);

// The buckets that are made of several claims, in the order of the curve. The claims may come in any order. Given those
// of one server and its neighbours, the result is exact wherever that server has particles.
std::vector<Claim> find_shared_buckets(std::vector<Claim> claims);

// The key runs that could lie in one bucket with particles of `neighbour`, whatever that server holds.
std::vector<KeyRun> key_runs_near(const Domain& domain, std::span<const KeyRun> key_runs, ServerId neighbour);

// What a server tells a neighbour.
struct BorderMessage {
  bool counts_hold = true;
  std::vector<Claim> claims;
  std::vector<Claim> ghost_runs;  // The key runs near the neighbour,
  Particles ghosts;               // and their particles in the same order, without velocities.

  Bytes encode() const;
  static BorderMessage decode(ByteView bytes);  // Throws DataError.
};

}  // namespace driftwell::fmm
