// The first round of a pass, which carries only counts. It finds the buckets that a cut runs through, so that their
// owners can give each other their parts. The servers build all their other buckets meanwhile.
#pragma once

#include <span>
#include <vector>

#include "gravity/tree/key_runs.h"

namespace driftwell::fmm {

// A node in which only one server has particles.
struct Claim {
  Prefix name;
  uint64_t count;
  ServerId owner;
};

// A bucket that is made of several claims, perhaps all of one server.
struct SharedBucket {
  Prefix name;
  std::vector<ServerId> owners;  // Rising.
};

std::vector<Claim> make_claims(const Domain& domain, std::span<const KeyRun> key_runs);

// From all the claims there are, in any order.
std::vector<SharedBucket> find_shared_buckets(std::vector<Claim> claims);

Bytes encode_claims(std::span<const Claim> claims);
std::vector<Claim> decode_claims(ByteView bytes);
Bytes encode_shared_buckets(std::span<const SharedBucket> buckets);
std::vector<SharedBucket> decode_shared_buckets(ByteView bytes);

}  // namespace driftwell::fmm
