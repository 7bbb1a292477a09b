// Chooses the stored step from which a replay starts, and the steps that one replay restores. These are pure functions.
#pragma once

#include "cluster/catalog/replays.h"
#include "cluster/retention/inputs.h"

namespace driftwell {

// A stretch of steps to recompute.
struct ReplayRoute {
  const pb::Run* run = nullptr;  // The run that first computed them, and whose physics applies.
  Step from;
  const pb::Run* stored_in = nullptr;  // The run whose slices have `from`, or null if the model makes it.
  std::vector<Step> steps;             // Those that are wanted, in the order in which the replay reaches them.

  uint64_t length() const { return steps_between(from, steps.back()); }
};

// Which steps a replay may start from.
enum class Sources {
  lasting,  // Those that the inventory covers, and the newest.
  any,      // Also the recent and the other leased ones, which may be lost without anyone knowing.
};

// The steps from which a replay can start, each with the run that stores it, or with null if the model makes it.
using StoredSteps = std::map<Step, const pb::Run*>;

// The ways to the steps that `holder` has lost. It may also be a finished replay. `inputs` must outlive this.
class LostStepRoutes {
 public:
  LostStepRoutes(const RetentionInputs& inputs, const pb::Run& holder, Sources kind);

  // The shortest way to that step alone.
  std::optional<ReplayRoute> to(Step step) const;
  // Whether a replay that has reached `last` should go on to `next`, and not leave that to one with a nearer start.
  bool is_worth_going_on(Step last, Step next) const;
  // Whether a replay may plan that many steps ahead for steps that nobody is waiting for.
  bool is_within_a_stretch(uint64_t steps) const;
  // How many steps a replay may have on its list at a time.
  size_t most_steps() const { return most_steps_; }

 private:
  const RetentionInputs& inputs_;
  const pb::Run& holder_;
  const Sources kind_;
  const pb::Run* run_;  // The one that first computed the steps, or null if it has gone.
  StoredSteps sources_;
  double step_s_ = 0;
  size_t most_steps_ = 1;
};

// The shortest way to a step that a client has asked for.
std::optional<ReplayRoute> route_to(const RetentionInputs& inputs, const pb::Run& run, Step step, Sources sources);

// The same, by way of the step `passed`.
std::optional<ReplayRoute> route_past(const RetentionInputs& inputs, const pb::Run& run, Step passed, Step step);

// The shortest way forward to a step.
std::optional<ReplayRoute> route_from_before(const RetentionInputs& inputs, const pb::Run& run, Step step);

// The shortest way to one of the steps that `holder` has lost, continued to as many of the others as are worth taking
// along. `holder` may also be a finished replay.
std::optional<ReplayRoute> route_to_lost_steps(const RetentionInputs& inputs, const pb::Run& holder,
                                               const std::set<Step>& lost, Sources sources);

// For a replay that has reached the steps `wrong` with other digests than the run's, in that order: the way to them
// from the nearest stored step on their other side. It leaves out those that lie beyond that step.
std::optional<ReplayRoute> route_from_other_side(const RetentionInputs& inputs, const pb::Run& replay,
                                                 const std::vector<Step>& wrong);
// The name of a replay that takes such a way ends with this. No nearer start may take its steps over.
constexpr std::string_view kFromOtherSide = ", from the other side";
inline bool is_from_other_side(const pb::Run& replay) { return replay.name().ends_with(kFromOtherSide); }

// Whether the run's steps can be recomputed from what can be read now, if need be by way of its ancestors' steps.
bool can_be_recomputed(const RetentionInputs& inputs, const pb::Run& run);

// Whether the last inventory has failed to find the whole step.
bool is_unreadable(const RetentionInputs& inputs, RunId run, Step step);

}  // namespace driftwell
