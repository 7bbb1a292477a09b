// Drives one run's steps from the leader, for an epoch or a stint: it gives each its plan, and checks each once it is
// stored.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/consensus/log_replicator.h"
#include "cluster/driver/plan_mender.h"
#include "cluster/driver/planner.h"
#include "cluster/driver/session.h"

namespace driftwell {

// Adds to an epoch's opening plan who takes part, why the run waits, and which servers have kept the forecast of its
// start (run/kept_forecasts.h).
void describe_epoch(const Participants& participants, const BlockedReason& blocked, const Plan& plan,
                    pb::StepPlan& step_plan);

// Does nothing if the run is gone, or has failed already.
void fail_run(Context& context, LogReplicator& replicator, const History& history, RunId id, const std::string& why);

class StepCoordinator {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Session& session;
    LogReplicator& replicator;
    const Participants& participants;
    const std::map<ServerId, uint32_t>& terms;
    std::shared_ptr<Planner> planner;
    std::function<WorkerSet()> worker_set;   // For the next plan.
    std::shared_ptr<const Plan>& last_plan;  // Is set to each plan in turn.
    uint32_t stint = 0;                      // See pb::Message.
  };
  // The opening plan has been announced. `adopted` is RecoveryPoint::adopted.
  StepCoordinator(Parts parts, Version start, Planned opening, std::vector<pb::Commit> adopted);

  // A whole pool's loads of a step, or its word that the step is stored. Throws DataError.
  void take(pb::Report report);
  // Plans the next step if it is due. Call it whenever anything changes.
  void proceed();

  struct Mending {
    PlanMender mender;
    std::map<Step, std::shared_ptr<const Plan>> plans;  // From the committed step on.
  };
  // Changes nothing. Throws Error if the stint cannot go on without the mender's servers.
  Mending mend(PlanMender mender) const;
  // Goes on under the mended plans, in a new take.
  void take_over(uint32_t take, const Mending& mending);

  // Begins no more steps.
  void hold() { held_ = true; }
  bool held() const { return held_; }
  // Gives up the steps that are not stored yet, too.
  void abandon() { held_ = abandoned_ = true; }
  bool abandoned() const { return abandoned_; }
  // Between these two calls it computes steps, but commits none.
  void hold_commits() { may_commit_ = false; }
  void release_commits();
  bool holds_commits() const { return !may_commit_; }
  // Begins no steps while the disks are full.
  void wait_for_room(bool waits) { waiting_for_room_ = waits; }
  // Puts off the next step, although the run wants it.
  void throttle(bool waits) { is_throttled_ = waits; }
  struct Work {
    double core_s = 0;
    double elapsed_s = 0;
  };
  // Of the steps that have been computed since the last call.
  Work take_work() { return std::exchange(work_, {}); }
  // Step `step`, which lies after the start, cannot be computed, so the run ends with the one before.
  void fail_at(Step step, const std::string& why);

  bool wants_more_steps() const;
  // A take has given the stored step new holders, which have not reported it yet.
  bool awaits_fills() const { return awaits_fills_; }
  // Every step that was begun is committed, and on all of its holders.
  bool quiet() const;
  // A step after the start is committed.
  bool has_gained_a_step() const;
  // Whether a step that is not stored yet gives some slice a new holder, to which it is sent whole. An opening may.
  bool is_filling() const { return checked_ <= last_fill_; }
  // The run has failed, so the step under way will never be committed.
  bool failing() const { return run().state() == pb::Run::FAILED; }
  // It is computing steps that had been committed before.
  bool replaying() const { return checked_ < history().end() && replay_; }
  // Whether the server holds a slice of a step that is not stored yet, or will in the next.
  bool has_slices_for(ServerId server) const;
  uint32_t substeps() const { return physics_.substeps; }
  bool keeps_work() const { return has_one_pass_a_step(physics_); }
  const Version& start() const { return start_; }
  Step planned() const { return planned_; }
  // Every server has computed the steps up to this one.
  Step observed() const { return observed_; }
  const Planned& latest() const { return latest_; }
  Instant last_progress() const { return last_progress_; }

 private:
  struct Announced {
    std::shared_ptr<const Plan> plan;
    pb::StepPlan notes;  // What its message has said besides the plan and the servers.
  };

  const pb::Run& run() const;                   // Its ID is 0 once it is suspended or gone.
  Step stored() const { return checked_ - 1; }  // The start must be.
  const History& history() const { return parts_.metadata.history(start_.run); }
  void mend_late_plan(Planned& planned);
  void announce(Planned planned);
  void announce(pb::Message message);
  void add_groups(const Plan& plan, pb::StepPlan& step_plan) const;
  void check_stored();
  void note_finished(const pb::Report::Loads& loads);
  // Returns whether the step is sound, and fills in `commits` if it is a new one.
  bool verify(Step step, const pb::Report::Stored& report, std::vector<pb::Commit>& commits);
  // Marks the run if the step was inaccurate, and pauses it if Driftwell chose a time step that is too coarse.
  void judge_accuracy(const pb::Commit& commit);
  void fail(const std::string& why);

  Parts parts_;
  const Version start_;
  const bool replay_;
  const Physics physics_;
  Planned latest_;
  Step planned_;
  Step last_fill_ = planned_;
  bool planning_ = false;
  bool awaits_fills_ = false;
  bool held_ = false;
  bool abandoned_ = false;
  bool may_commit_ = true;
  bool waiting_for_room_ = false;
  bool is_throttled_ = parts_.stint != 0;
  Work work_;
  std::optional<std::pair<Step, std::string>> fail_at_;

  uint32_t take_ = 0;
  uint32_t repeated_in_ = 0;               // See pb::StepPlan.
  std::optional<PlanMender> late_mender_;  // For the plan that the balancer was making when servers were dropped.
  std::map<Step, Announced> plans_;        // From the committed step on.
  std::shared_ptr<const Plan> as_stored_;  // The plan under which the newest checked step was reported.
  std::vector<Bytes> previews_;            // Of the step after the newest planned.
  std::map<Step, pb::Report::Loads> loads_;
  std::map<Step, pb::Report::Stored> stored_;
  std::vector<Observation> observations_;
  std::deque<pb::Commit> finished_;  // Of the steps that are computed, until they are checked.
  Step announced_;                   // The servers have been told of the finished steps up to this one.
  Instant last_finished_;
  Step observed_;  // The loads of all steps up to this one have come.
  Step checked_;   // The next step to check.
  std::optional<Tally> last_tally_;
  std::optional<FirstEnergy> first_energy_;  // Later steps are judged before its step is in the history.
  Instant last_progress_;
  Lifetime lifetime_;
};

}  // namespace driftwell
