// One server's buckets: those that are all its own, and those that it shares with its neighbours on the curve. Every
// owner of a shared bucket gets all of its particles, and builds and walks it whole.
#pragma once

#include <vector>

#include "gravity/exchange/count_round.h"
#include "gravity/exchange/top_tree.h"
#include "gravity/workspace.h"

namespace driftwell::fmm {

class Buckets {
 public:
  struct Bucket {
    KeyRun own;
    std::vector<Particle> ghosts;
    std::vector<ServerId> awaited;   // The owners whose particles have not come yet.
    std::optional<Summary> summary;  // Once built.
  };

  // Sorts the particles.
  Buckets(const Rules& rules, const Domain& domain, Workspace& workspace);

  std::vector<Claim> claims() const { return make_claims(domain_, sorted_.key_runs); }

  // Takes the result of the count round, and returns this server's parts of shared buckets for their other owners.
  std::vector<ForcePass::CellMessage> share(std::span<const SharedBucket> shared);
  // After `share`.
  void receive_part(ServerId from, ByteView bytes);

  // Builds buckets of about this many particles in all. Returns whether more could be built now.
  bool build(size_t particles);
  bool complete() const { return shared_ && built_ == buckets_.size(); }

  // In the order of the curve.
  std::span<const Bucket> all() const { return buckets_; }
  std::span<const uint32_t> slots(const Bucket& bucket) const {
    return sorted_.slots.subspan(bucket.own.begin, bucket.own.end - bucket.own.begin);
  }

 private:
  Bytes encode_part(const Bucket& bucket) const;
  void load_staged(const Bucket& bucket, BucketParticles& particles) const;
  void load_originals(const Bucket& bucket, BucketParticles& particles) const;
  void build_one(Bucket& bucket) const;

  const Rules& rules_;
  const Domain& domain_;
  Workspace& workspace_;
  SortedParticles sorted_;
  std::vector<Bucket> buckets_;  // One for each key run, until the count round joins some.
  size_t built_ = 0;
  bool shared_ = false;
};

}  // namespace driftwell::fmm
