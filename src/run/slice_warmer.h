// Decides when a server's hot slices advance, for one epoch. It gives them the time in which the step waits for other
// servers, in short jobs. A slice that the records in memory do not lead to is read in the background, one in a step.
#pragma once

#include <map>
#include <optional>

#include "env/lifetime.h"
#include "env/runtime.h"
#include "run/hot_slices.h"
#include "run/layout.h"

namespace driftwell {

// Used on the loop. It may be destroyed while one of its jobs runs.
class SliceWarmer {
 public:
  SliceWarmer(ServerId self, Executor& executor, Queue queue, Store& store, HotSlices& hot, const Physics& physics)
      : self_(self), executor_(executor), queue_(queue), store_(store), hot_(hot), physics_(physics) {}

  void add_plan(Step step, SharedLayout layout) { layouts_[step] = std::move(layout); }
  // A run that is paused or has ended does not go on, and gives the memory back.
  void mark_committed(const Version& version, bool run_goes_on);
  void set_idle(bool is_idle);

 private:
  HotSlices::Goal goal(const Version& committed) const;
  void proceed();
  void read(SliceId slice, const Version& version);

  const ServerId self_;
  Executor& executor_;
  const Queue queue_;  // The one on which the hot slices are used.
  Store& store_;
  HotSlices& hot_;
  const Physics physics_;

  std::map<Step, SharedLayout> layouts_;  // From the committed step on.
  std::optional<Version> committed_;      // Null until the epoch's first commit, and while the run does not go on.
  std::optional<Step> behind_since_;      // The first commit that some slices have not reached.
  std::optional<SliceId> being_read_;
  bool is_idle_ = false;
  bool has_job_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
