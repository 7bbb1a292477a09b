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
  bool empty() const { return chunks_.empty(); }
  const pb::Commit& newest() const;
  const pb::Commit* find(Step step) const;
  // Those from `step` on, rising. The pointers last as long as this object is unchanged.
  std::vector<const pb::Commit*> since(Step step) const;

  // The median time between the last few commits, or 0 if there are none.
  double typical_step_s() const;
  // The first step whose commit is not known.
  Step end() const { return empty() ? Step{} : end_; }
  History before(Step step) const;

  // Ignores a commit that is not newer than all the others, unless it is a later epoch's and has another digest. Then
  // the one before came from faulty hardware and never reached a majority, and goes with all that followed it. The
  // commits before `fixed_end` are never replaced.
  // It also ignores a later step with other particles than the first.
  void add(pb::Commit commit, Step fixed_end = {});
  // Bounds the size. Keeps the commits that are needed, a sample of the others, and the last few thousand.
  void thin(const std::function<bool(uint64_t step)>& is_needed, bool keeps_costs = true);

 private:
  using Chunk = std::vector<std::shared_ptr<const pb::Commit>>;
  void push(std::shared_ptr<const pb::Commit> commit);

  std::vector<std::shared_ptr<const Chunk>> chunks_;  // None is empty.
  Step end_;  // Loops over thousands of runs ask for it, and must not have to reach the commit.
};

// Whether these steps, which rise, lack commits that thinning would have kept. No honest leader skips a step.
bool has_impossible_gap(const std::vector<Step>& committed);

using Histories = std::map<RunId, History>;

// An empty history if the run has none.
const History& history_of(const Histories& histories, RunId run);

using Commits = google::protobuf::RepeatedPtrField<pb::Commit>;

// Each list has the commits of several runs, one run after another. For each run, `into` gets the longer history.
void keep_longer_histories(Commits& into, Commits from);

}  // namespace driftwell
