// The rounds in which the workers find the black holes' paths for one drift (dynamics/black_hole_follower.h). In each,
// every worker's part reaches all others, by the routes of the summaries.
#pragma once

#include <functional>
#include <optional>

#include "dynamics/black_hole_follower.h"
#include "run/job.h"
#include "run/summary_exchange.h"

namespace driftwell {

class HoleRounds {
 public:
  using Work = std::function<BlackHoleFollower::Part()>;

  // `begin` runs as a job, and gives this worker's first part.
  HoleRounds(RunContext& context, SharedAssignment assignment, Round first, Work begin)
      : context_(context), assignment_(std::move(assignment)), round_(first), begin_(std::move(begin)) {}

  // As StepTask::next_job, until it is done.
  std::optional<Job> next_job();
  bool is_done() const { return is_done_; }
  // Once done: the first round that it has not used.
  Round next_round() const { return round_; }

 private:
  Job tell(Work work);

  RunContext& context_;
  const SharedAssignment assignment_;
  Round round_;
  Work begin_;
  std::optional<SummaryExchange> exchange_;
  bool must_forward_ = false;
  bool is_done_ = false;
};

}  // namespace driftwell
