// One server's buckets: those that are all its own, and those that it shares with its neighbours on the curve. Every
// owner of a shared bucket gets all of its particles, and builds and walks it whole.
#pragma once

#include <map>
#include <vector>

#include "gravity/exchange/borders.h"
#include "gravity/exchange/lost_masses.h"
#include "gravity/exchange/top_tree.h"
#include "gravity/workspace.h"

namespace driftwell::fmm {

class Buckets {
 public:
  struct Bucket {
    KeyRun own;
    std::vector<Particle> ghosts;    // The particles that other servers have in it.
    std::optional<Summary> summary;  // Once built.
    GridBox box;                     // Once built: around this server's own particles.
  };

  // Sorts the particles.
  Buckets(const Rules& rules, const Domain& domain, std::span<const RangeForecast> forecasts, Workspace& workspace);
  // The same for an outside walk, whose shared buckets are the claims of `edges`.
  Buckets(const Rules& rules, const Domain& domain, BorderMessage edges, Workspace& workspace);

  // Before any border is sent or received: the domain has grown. The buckets that gain no particle stay built.
  void admit(std::span<const Latecomers> latecomers, std::span<const RangeForecast> forecasts);

  // One message for each neighbour.
  std::vector<ForcePass::CellMessage> border_messages() const;
  void receive_border(ServerId from, ByteView bytes);
  // This server or a neighbour holds other numbers than were forecast, so the buckets cannot be known.
  bool failed() const { return !counts_hold_; }

  // Builds buckets of about this many particles in all. Returns whether more could be built now.
  bool build(size_t particles);
  bool complete() const { return borders_known_ && built_ == buckets_.size(); }

  // It has the masses of all leaves that were built without Cell::lost_mass.
  LostMasses& lost_masses() { return lost_masses_; }

  // In the order of the curve.
  std::span<const Bucket> all() const { return buckets_; }
  std::span<const uint32_t> slots(const Bucket& bucket) const {
    return sorted_.slots.subspan(bucket.own.begin, bucket.own.end - bucket.own.begin);
  }

 private:
  void note_masses();
  void list_masses_beyond_the_table();
  void lay_out(std::span<const RangeForecast> forecasts);
  BorderMessage border_message(ServerId neighbour) const;
  void join_shared_buckets();
  void join(std::span<const Claim> shared_buckets);
  std::vector<Particle> ghosts_in(const Prefix& node) const;
  void load_staged(const Bucket& bucket, BucketParticles& particles) const;
  void load_originals(const Bucket& bucket, BucketParticles& particles) const;
  void build_one(Bucket& bucket) const;

  const Rules& rules_;
  const Domain& domain_;
  Workspace& workspace_;
  SortedParticles sorted_;
  LostMasses lost_masses_{rules_};
  std::vector<Claim> claims_;
  std::map<ServerId, std::optional<BorderMessage>> borders_;  // For each neighbour, its message once that has come.
  bool counts_hold_;
  bool borders_known_ = false;
  std::vector<Bucket> buckets_;  // One for each key run, until those of shared buckets are joined.
  size_t built_ = 0;
};

}  // namespace driftwell::fmm
