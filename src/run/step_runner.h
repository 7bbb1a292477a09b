// Takes one server through the steps of one run, for one epoch. It makes a StepTask for each plan, runs one job at a
// time on Queue::compute, and reports each step to the leader. Of the jobs that are ready, it takes the first of these:
//
//   1. Answers from the last force pass to workers that are still in it. They are late, so everyone waits for them.
//   2. The next job of the current step, or once that has sent its migrants, a whole slice for a new holder.
//   3. Drawing a sample of the last force pass for an audit.
//   4. Building the next tree, as far as that is possible without the last migrants.
//
// With none ready the server is idle, and its records, its hot slices and other servers' audits get the CPU.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>

#include "proto/cluster.pb.h"
#include "run/delta_replicator.h"
#include "run/kept_forecasts.h"
#include "run/new_holders.h"
#include "run/params.h"
#include "run/slice_warmer.h"
#include "run/step_task.h"

namespace driftwell {

// The error of a step whose pass has met a misfit. Unlike other errors, it proves that some server is faulty.
constexpr std::string_view kStepIsSpoiled = "the servers disagree on a cell, so one of them computes wrongly";

// Used on the loop. It may be destroyed at any time between calls, even while one of its jobs runs.
class StepRunner {
 public:
  struct Parts {
    ServerId self;
    Clock& clock;
    Executor& executor;
    Store& store;
    LocalDomain& domain;
    KeptForecasts& kept_forecasts;
    RunHost& host;
    uint64_t seed;
    double reach_margin = kReachMargin;
    Queue queue = Queue::compute;  // The one on which `domain` is used. A side run has its own.
  };
  // `plan` is the first that this server gets in the epoch, and has a `start` with a run. Throws DataError.
  StepRunner(const Parts& parts, Epoch epoch, const pb::StepPlan& plan, SharedLayout layout);

  // Plans must come in the order of their steps. A message may come before the plan of its step.
  void add_plan(const pb::StepPlan& plan, SharedLayout layout);
  // `take` is the sender's, and is not later than this server's.
  void receive(ServerId from, pb::StepMessage message, uint32_t take = 0);
  // Goes on under mended plans. `layouts` are those of them that have this server. The steps whose workers have changed
  // begin anew, new holders get what they lack, and all steps after the stored one are reported again.
  void take_over(const pb::Takeover& takeover, const std::map<Step, SharedLayout>& layouts);
  // More is durable in this server's store.
  void stored();
  // A run that is paused or has ended does not go on.
  void mark_committed(Step step, bool run_goes_on);

  Step step() const { return step_; }
  // The first step that has not been reported as stored.
  Step unreported() const { return unreported_; }

  struct Progress {
    double busy_s;
    double cost;
  };
  // Of the current step, while a job runs.
  std::optional<Progress> progress() const;

 private:
  // The last force pass. Its tree is kept until the next pass is finished.
  struct FinishedPass {
    Round round;
    std::optional<ServerId> auditor;  // Until a sample has been drawn, or can no longer be.
  };
  struct EndedStep {
    std::optional<pb::Report> loads;
    pb::Report stored;
  };

  Version version(Step step) const { return step == start_.step ? start_ : Version{start_.run, step, epoch_}; }
  void assign(const pb::StepPlan& plan, SharedLayout layout);
  void repeat_from(Step step);
  Job open_epoch(const pb::StepPlan::Start& start);
  void prepare_takeover(SliceId slice, Step step);
  void adopt_kept_forecast(const Assignment& first);
  std::set<ServerId> informed_servers(const Assignment& assignment) const;

  // Runs `action`, and tells the host if it throws.
  template <class Action>
  void attempt(const Action& action);
  // The same, and then starts the next job if there is one and none is running.
  template <class Action>
  void handle(const Action& action);
  void schedule();
  void run(Job job);
  std::optional<Job> next_job();
  std::optional<Job> answer_late_peers();
  std::optional<Job> next_job_of_step();
  std::optional<Job> advance_step();
  bool rests();
  std::optional<Job> begin_step();
  std::optional<Job> draw_sample();

  void keep_pass(Round round);
  void give_up_spoiled_step();
  void finish_task();
  pb::Report loads_of(const StepOutput& output);
  void end_step(StepOutput output, std::optional<pb::Report> loads = std::nullopt);
  void ask_for_records();
  bool is_durable(Step step) const;
  void report_stored_steps();

  Clock& clock_;
  Executor& executor_;
  const Queue queue_;
  Store& store_;
  KeptForecasts& kept_forecasts_;
  const Epoch epoch_;
  const pb::Run run_;
  const Version start_;
  std::mt19937_64 random_;
  RunContext context_;
  DeltaReplicator replicator_;
  NewHolders new_holders_;
  SliceWarmer warmer_;
  const std::set<ServerId> forecasters_;   // Those that have kept the distribution of `start_`,
  SharedDistribution start_distribution_;  // and this server's own, if it has.

  bool is_computing_ = false;
  std::optional<Step> step_of_job_;  // If the job under way is part of one.
  bool is_job_void_ = false;         // That step has begun anew since.
  bool is_resting_ = false;
  // It begins no more work, but still does what earlier steps need in order to commit.
  bool has_failed_ = false;
  const char* awaited_ = "wait_plan";  // The phase to which the time before the next job is charged.
  Step step_;
  Step committed_;
  Step unreported_;
  Step repeated_until_;                           // The last step that a take has begun anew.
  std::optional<Step> unreported_fills_;          // The stored step, if this take has given it new holders.
  std::map<Step, SharedAssignment> assignments_;  // From the committed step on.
  SharedLayout last_layout_;                      // Under which the step before `step_` was computed.
  std::optional<StepTask> task_;                  // For `step_`, once it can begin.
  std::optional<FinishedPass> finished_pass_;
  uint32_t passes_without_audit_ = 0;
  bool suspects_a_fault_;            // The next sample is a large one, and is not put off.
  std::map<Step, EndedStep> ended_;  // Those that are not committed yet.
  Lifetime lifetime_;
};

}  // namespace driftwell
