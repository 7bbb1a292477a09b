// Brings an owner's slices to the holders that a mended plan has added to steps which are computed already.
//
// A holder gets the change if it also holds the slice in the step before, and otherwise the whole slice. So the changes
// are kept until their steps are committed.
#pragma once

#include <map>
#include <set>

#include "proto/cluster.pb.h"
#include "run/assignment.h"
#include "run/job.h"
#include "run/run_context.h"

namespace driftwell {

// Used on the loop.
class NewHolders {
 public:
  NewHolders(RunContext& context, const Store& store) : context_(context), store_(store) {}

  // The step has ended with these deliveries. It serves the holders that they leave out.
  void end_step(const Assignment& assignment, const std::vector<Delivery>& deliveries);
  // These take a mended plan: the first that of the stored step, and the second that of a later one that has ended.
  void fill(const Assignment& assignment, const google::protobuf::RepeatedPtrField<pb::StepPlan::Start::Fill>& fills);
  void serve(const Assignment& assignment);

  void forget_before(Step step) { steps_.erase(steps_.begin(), steps_.lower_bound(step)); }
  void forget_from(Step step) { steps_.erase(steps_.lower_bound(step), steps_.end()); }

  // Packs a whole slice and sends it, if one is owed and the store has it.
  std::optional<Job> next_job();

 private:
  struct OfSlice {
    std::optional<SliceRecord> change;
    std::set<ServerId> served;  // With those who are owed the whole slice.
    std::set<ServerId> owed;
  };
  struct OfStep {
    Version version;
    std::map<SliceId, OfSlice> slices;
  };

  OfStep& follow(const Assignment& assignment);

  RunContext& context_;
  const Store& store_;
  std::map<Step, OfStep> steps_;
};

}  // namespace driftwell
