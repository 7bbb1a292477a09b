// Does this server's share of a task, on the slices that its own store holds.
#pragma once

#include "query/budget.h"
#include "query/holder/slice_cache.h"
#include "query/latest.h"
#include "query/memo.h"

namespace driftwell {

// Any thread.
class Holder {
 public:
  Holder(const ViewWatch& watch, Store& store, Budget& budget, uint64_t memory_bytes);

  // Blocks. Does all of the share or throws.
  pb::PartialResult work(const pb::QueryTask& task, const pb::Share& share, Instant deadline);

  // Frees what has not been used lately, and returns whether anything is left.
  bool sweep();

 private:
  struct Job {
    const pb::QueryTask& task;
    const pb::Share& share;
    Instant deadline;
    Physics physics;
  };

  pb::PartialResult answer_inventory(const PoolView& view, const pb::QueryTask& task);
  pb::PartialResult prepare(const Job& job);
  pb::PartialResult pick(const Job& job);
  pb::PartialResult bin(const Job& job);
  pb::PartialResult find_field(const Job& job);
  // Takes a turn for each slice, so that a small query never waits for all of a large one. Returns their particles.
  uint64_t for_slices(const Job& job, const std::function<void(SliceId, const CachedSlice&)>& visit);

  const ViewWatch& watch_;
  Store& store_;
  Budget& budget_;
  SliceCache slices_;
  Memo<pb::PartialResult> reductions_;
  LatestVoter voter_;
};

}  // namespace driftwell
