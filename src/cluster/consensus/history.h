// The record of the steps that each run has committed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/ids.h"
#include "proto/pool.pb.h"

namespace driftwell {

// The commits of one run: every recent one, and ever fewer of the older ones. Cheap to copy.
class History {
 public:
  using StepFilter = std::function<bool(uint64_t step)>;
  static constexpr uint64_t kMinSamples = 8;
  static constexpr uint64_t kStepsWithCosts = 512;

  bool empty() const { return chunks_.empty(); }
  size_t size() const;
  const pb::Commit& newest() const;
  const pb::Commit* find(Step step) const;
  // Those from `step` on, rising. The pointers last as long as this object is unchanged.
  std::vector<const pb::Commit*> since(Step step) const;

  // The median time between the last few commits, or 0 if there are none.
  double typical_step_s() const;
  // The first step whose commit is not known.
  Step end() const { return empty() ? Step{} : end_; }
  // The step from which on no commit is missing.
  Step whole_from() const;
  History before(Step step) const;

  // Ignores a commit that is not newer than all the others, unless it is a later epoch's and has another digest. Then
  // the one before came from faulty hardware and never reached a majority, and goes with all that followed it. The
  // commits before `fixed_end` are never replaced.
  // It also ignores a later step with other particles than the first.
  void add(pb::Commit commit, Step fixed_end = {});
  // Bounds the size. Keeps the commits that are needed, a sample of the others, and the last few thousand.
  void thin(const StepFilter& is_needed, bool keeps_costs = true);
  // Goes further with the commits before `end`, apart from the last two dozen. They lose their costs, and only those
  // stay that are needed or among at most `samples`, which are evenly spaced over the run.
  void abridge(const StepFilter& is_needed, Step end, uint64_t samples);

 private:
  using Chunk = std::vector<std::shared_ptr<const pb::Commit>>;
  void push(std::shared_ptr<const pb::Commit> commit);
  void keep(const StepFilter& stays, Step costs_from);

  std::vector<std::shared_ptr<const Chunk>> chunks_;  // None is empty, and all but the last are full.
  Step end_;  // Loops over thousands of runs ask for it, and must not have to reach the commit.
};

// Both take steps that rise. No honest leader skips a step.
// One step from each gap that `thin` cannot have left. Either the history was abridged, or that step has no digest.
std::vector<Step> steps_missing_from(const std::vector<Step>& committed);
// Whether there is a gap that not even `abridge` can have left.
bool has_impossible_gap(const std::vector<Step>& committed);

using Histories = std::map<RunId, History>;

// An empty history if the run has none.
const History& history_of(const Histories& histories, RunId run);

using Commits = google::protobuf::RepeatedPtrField<pb::Commit>;

// Each list has the commits of several runs, one run after another. For each run, `into` gets the longer history.
void keep_longer_histories(Commits& into, Commits from);

}  // namespace driftwell
