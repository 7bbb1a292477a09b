// The owner's side of hedged walks within one pass: which of its buckets wait while other servers walk them.
#pragma once

#include <span>
#include <vector>

#include "gravity/exchange/buckets.h"
#include "gravity/work_queue.h"

namespace driftwell::fmm {

// What a hedged walk needs besides the particles of its range.
struct Brief {
  uint64_t count = 0;  // Of the whole world.
  // The branch nodes in which the range has particles. The hedged walk builds those itself.
  uint32_t first_branch_node = 0;
  uint32_t end_branch_node = 0;
  BorderMessage edges;  // It claims each bucket that reaches beyond the range, and has their other particles.
  Bytes top;            // The summaries of all branch nodes.

  Bytes encode() const;
  static Brief decode(ByteView bytes);  // Throws DataError.

  // Those of the whole tree, given the hedged walk's own. Throws DataError unless these are just like the owner's.
  std::vector<Summary> branch_nodes(const Rules& rules, std::span<const Summary> own) const;
};

// See the methods of ForcePass that have these names.
class Delegations {
 public:
  Delegations(const Domain& domain, const Buckets& buckets, const TopTree& top, WorkQueue& queue);

  std::vector<ForcePass::RangeProgress> progress() const;
  Bytes delegate(size_t i, uint64_t seed);
  void settle(size_t i, ByteView costs);
  void recall(size_t i);
  std::vector<uint32_t> witnesses(size_t i) const;

  // The queue has nothing else to do, so it begins the range whose hedged walk was asked last, if one is still
  // unsettled.
  void race_last_hedged_walk();
  // Whoever has walked them.
  std::vector<double> bucket_costs() const;

 private:
  struct Range {
    uint32_t first = 0;  // The buckets in which it has particles.
    uint32_t end = 0;
    uint32_t witness = 0;  // The owner walks this bucket in any case, and the hedged walk does not know which it is.
    bool is_delegated = false;
    std::vector<double> hedged_walks_costs;  // Once it is settled.
  };

  bool is_edge(size_t i, uint32_t bucket) const;
  bool is_in(size_t i, uint32_t slot) const;
  std::vector<uint32_t> spared_buckets(size_t i) const;
  void add_edge(size_t i, const Buckets::Bucket& bucket, BorderMessage& edges) const;

  const Domain& domain_;
  const Buckets& buckets_;
  const TopTree& top_;
  WorkQueue& queue_;
  std::vector<Range> ranges_;
  std::vector<size_t> awaited_;  // The ranges that are set aside and unsettled, in the order of their delegation.
  Bytes encoded_top_;
};

Bytes encode_costs(std::span<const double> bucket_costs);

}  // namespace driftwell::fmm
