// The one rule for what stays on disk. The leader repairs by it, every store deletes by it, and queries learn from it
// what they can read. Each server computes it for itself, from two kinds of fact (pb::Retention):
//
// - A run has fixed slots for its first step, its recent steps and its kept steps. They follow from its signed
//   settings, and from the few numbers in its pb::Slots. A run that has finished usually has none.
// - All else is a lease or a single step, such as a checkpoint, and is listed. An evicted lease is not wanted.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "proto/pool.pb.h"
#include "store/store.h"

namespace driftwell {

// A range of holds. It points into the pb::Retention from which it was made.
class Wanted {
 public:
  using Holds = std::vector<std::reference_wrapper<const pb::Hold>>;

  Wanted(std::vector<pb::Hold> computed, const Holds& listed);
  Wanted(const Wanted&) = delete;
  Wanted& operator=(const Wanted&) = delete;

  Holds::const_iterator begin() const { return all_.begin(); }
  Holds::const_iterator end() const { return all_.end(); }

 private:
  std::vector<pb::Hold> computed_;
  Holds all_;
};

Wanted wanted(const pb::ClusterConfig& config);
Wanted wanted(const pb::ClusterConfig& config, RunId run);
// For the leader's draft.
Wanted wanted(const pb::Retention& retention, const pb::Run& run);
// Only the part that is computed.
std::vector<pb::Hold> holds_in_slots(const pb::Retention& retention, const pb::Run& run);
// Whether the hold is of a kind that is computed. No honest leader lists one.
bool belongs_in_slots(const pb::Hold& hold);

// Null if the run has no entry.
const pb::Slots* find_slots(const pb::Retention& retention, RunId run);
// Adds an entry if there is none, which changes nothing that is wanted.
pb::Slots& slots_of(pb::Retention& retention, const pb::Run& run);
// For a new run. With `particles`, its slots count against the disks before it has begun.
void open_slots(pb::ClusterConfig& config, const pb::Run& run, uint64_t particles = 0);
// Ends the suspension of a run. Its recent steps then begin with the one at which it has rested.
void wake_run(pb::ClusterConfig& config, pb::Run& run);
// Whether the same steps would be wanted without the entry.
bool says_nothing(const pb::Slots& slots, const pb::Run& run);

// A model can make its first step again. Particles that came from elsewhere cannot be replaced, and get a third copy.
uint32_t copies_of_first_step(const pb::Run& run);

}  // namespace driftwell
