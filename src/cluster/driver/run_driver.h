// Drives one run from the leader, for as long as the pool works on that run.
//
// A run advances in stints. A stint starts from the slices that some servers hold, and has a StepCoordinator whose
// commits go into the epoch's appends. The active run's stint is the epoch: the prepare round finds its slices, and its
// relay tree carries the appends. A side run's stint polls for them, and ends once its steps are committed: when the
// run is no longer chosen, or needs other servers. A version is named by its run, step and epoch, so no stint may
// compute a step that an earlier one of the same epoch has planned.
//
// A setback ends only the stint of its run, even in the middle of a step. A side run then waits for the next epoch,
// which does not come before each of the other runs has gained a step.
#pragma once

#include "cluster/consensus/campaign.h"
#include "cluster/driver/setbacks.h"
#include "cluster/driver/usage_ledger.h"
#include "cluster/driver/worker_choice.h"

namespace driftwell {

class RunDriver {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Leadership& lead;
    Polls& polls;
    const DiskPlanner& disks;
    WorkerChoice& workers;
    UsageLedger& usage;
  };
  // With the ID 0 it drives the epochs of a pool that has no active run, which only need a relay tree.
  RunDriver(Parts parts, RunId id, std::shared_ptr<const Plan> last_plan)
      : parts_(parts), id_(id), last_plan_(std::move(last_plan)) {}

  // These begin a stint. The first chooses the epoch's participants among those who answered its prepare round.
  void open_epoch(Participants present);
  void search_when_due();
  // Call it at every tick and after every commit. A run that is not wanted begins no more steps.
  void drive(bool is_wanted);
  // Ends the stint, and gives up its steps that are not stored yet.
  void set_back(const Setback& setback);

  RunId id() const { return id_; }
  const std::shared_ptr<const Plan>& last_plan() const { return last_plan_; }
  const std::string& why_waiting() const { return why_waiting_; }
  // Whether it has found no step to start from.
  bool is_blocked() const { return is_blocked_; }

 private:
  // The last resort against an epoch in which every server is sound, but waits for another. It doubles each time until
  // a step is stored, so a step that is merely long ends.
  static constexpr Duration kFirstStallLimit = std::chrono::minutes(5);
  // A departure takes several steps, and must end within two minutes. It waits for no longer step of a submitter.
  static constexpr Duration kLongStep = std::chrono::seconds(15);

  using Search = std::shared_ptr<PrepareSurvey>;

  bool is_active() const { return id_ == lead_.epoch()->run; }
  const pb::Run& run() const;  // Its ID is 0 once it is gone.
  Stint& stint() const { return lead_.epoch()->stints.at(id_); }
  // Drops the callback if the stint or the epoch has ended.
  template <class Callback>
  auto during_stint(Callback callback);

  void poll(const Search& search);
  void weigh(const Search& search, const pb::Poll::Question& question, pb::Answers answers);
  Duration waited_for_holders() const { return context_.now() - lacking_since_.value_or(context_.now()); }
  bool must_rest() const;
  bool is_in_the_way() const;
  void ask_for_new_epoch();
  void note(const RecoveryPoint& point);
  void plan(const RecoveryPoint& point);
  void announce(const RecoveryPoint& point, const Version& start, Planned planned);
  void check_ids(const WholeVersion& first_step);
  const WorkerSet& recent_worker_set();
  void review_need(StepCoordinator& coordinator, bool is_wanted);
  void review_stall(const StepCoordinator& coordinator);
  void end_stint();

  const Parts parts_;
  Context& context_ = parts_.context;
  Leadership& lead_ = parts_.lead;
  const RunId id_;
  const std::shared_ptr<Planner> planner_ =
      std::make_shared<Planner>(context_.random(), context_.options.particle_weight);
  std::shared_ptr<const Plan> last_plan_;
  std::optional<Instant> lacking_since_;  // Since when its newest step has not been found.
  std::string why_waiting_;
  bool is_blocked_ = false;
  Instant next_try_{};
  Setbacks setbacks_;
  bool has_given_up_ = false;      // Setbacks have made the run fail.
  bool epoch_is_a_rest_ = false;   // The active run has no steps in this epoch because of its setbacks.
  bool has_long_steps_ = false;    // It is a submitter's, and one of its steps has outlasted kLongStep.
  uint32_t last_older_stint_ = 0;  // The newest stint of any run when this run's last one ended.
  Duration stall_limit_ = kFirstStallLimit;
};

}  // namespace driftwell
