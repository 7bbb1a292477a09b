// What the parts of a leader share: its present epoch, and the means to end that. Only `Leader`, which implements this,
// moves from one stage to the next.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/driver/id_check.h"
#include "cluster/driver/recovery_point.h"
#include "cluster/driver/step_coordinator.h"
#include "cluster/health/step_pace.h"
#include "cluster/health/stragglers.h"
#include "cluster/repair/storage_manager.h"

namespace driftwell {

// An unbroken series of a run's steps (run_driver.h).
struct Stint {
  std::set<ServerId> servers;  // Of a side run. The active run has all participants.
  std::set<ServerId> workers;  // Those of them that are to have slices.
  std::set<ServerId> owners;   // Those of these that compute. Empty if all do.
  std::set<ServerId> panel;    // If not empty, no other server may compute (WorkerChoice::choose_panel).
  WorkerSet worker_set;        // As last chosen.
  Instant next_choice{};
  std::shared_ptr<Planner> planner;
  Stragglers stragglers;
  std::set<ServerId> sole_holders;               // Of some slice of its start.
  bool has_false_slices = false;                 // Some server has one under the name of a slice of its start.
  std::optional<uint32_t> number;                // See pb::Message. Absent until its start has been found.
  std::unique_ptr<StepCoordinator> coordinator;  // Null until its first plan has been announced, or without steps.
  std::unique_ptr<IdCheck> id_check;
  Lifetime lifetime;
};

// What lasts for one epoch.
struct LeaderEpoch {
  explicit LeaderEpoch(Session& own_session) : session(own_session) {}

  Session& session;  // The epoch ends before that is replaced.
  Participants participants;
  std::set<ServerId> answered;         // The prepare round, even if they were then left out.
  uint32_t take = 0;                   // See pb::Takeover.
  std::map<ServerId, uint32_t> terms;  // Of the participants that have joined the running epoch.
  std::optional<pb::ColdStart> cold_start;
  pb::TrustOrder trust;
  RunId run = 0;  // The one that was active when it opened.
  RecoveryPoint recovery_point;
  std::unique_ptr<LogReplicator> replicator;
  std::unique_ptr<StorageManager> storage;
  std::map<RunId, Stint> stints;
  std::map<RunId, Step> planned_until;           // The last step that the ended stints of each run have planned.
  std::optional<Instant> holders_awaited_until;  // Then the lost slices are recomputed.
  Instant next_succession_review{};
  Instant opened{};
  bool winding_down = false;  // A new epoch follows once the steps under way are committed.
  bool welcoming = false;
  bool held_up = false;  // By a straggler, which is why it ends.
  Lifetime lifetime;
};

class Leadership {
 public:
  // The draft while there is one, and otherwise the log's.
  const pb::ClusterConfig& config() const;
  bool in_epoch() const { return stage_ == Stage::planning || stage_ == Stage::running; }
  bool is_running() const { return stage_ == Stage::running; }
  Epoch number() const { return epoch_; }                     // Of the last epoch that was won.
  LeaderEpoch* epoch() const { return leader_epoch_.get(); }  // Null during a prepare round.

  // Between epochs, the steps that were under way in the last one count.
  Step last_step_begun() const;

  // These need an epoch, and the replicator exists only once that has begun to run.
  Participants& participants() const { return leader_epoch_->participants; }
  LogReplicator& replicator() const { return *leader_epoch_->replicator; }
  StepCoordinator* coordinator() const { return coordinator_of(leader_epoch_->run); }
  StepCoordinator* coordinator_of(RunId run) const;  // Null if the run has none.
  const Stint* find_stint(uint32_t number) const;    // Null unless it has a coordinator.
  bool is_in_a_stint(ServerId server) const;
  bool has_side_work(ServerId server) const;
  // Null unless the epoch depends on this server.
  const pb::NodeStatus* participant(ServerId server) const;
  bool stepping() const;
  // Whether the servers and links are judged by this stint's steps. See PoolPace.
  bool sets_the_pace(const Stint& stint) const;
  bool has_a_pace() const;
  // By the balancer of the active run, or of any stint that sets the pace.
  bool is_very_slow(ServerId server) const;
  bool steps_under_way() const;

  // The epoch's first plan has been announced. This opens its log, calls `coordinate`, and then takes up commands.
  virtual void begin_to_run(const Version& start, std::shared_ptr<const Plan> plan, const Task& coordinate) = 0;
  // Ends the epoch. The next prepare round does not wait for the `suspected`.
  virtual void reopen(const std::string& why, const std::set<ServerId>& suspected = {}) = 0;
  // Drops these servers from the epoch if that can go on without them, and otherwise ends it.
  virtual void do_without(const std::set<ServerId>& servers, const std::string& why) = 0;
  // Gives up the lead, and lets others have it for a while.
  virtual void retire() = 0;

 protected:
  enum class Stage {
    preparing,  // A prepare round for the next epoch is under way.
    planning,   // The epoch has been won, and its first plan is being made.
    running,
    ending,  // The epoch is over. Its state goes once none of it is on the call stack.
    stopped,
  };

  explicit Leadership(MetadataLog& metadata) : metadata_(metadata) {}
  ~Leadership() = default;

  MetadataLog& metadata_;
  Stage stage_ = Stage::preparing;
  Epoch epoch_;
  std::unique_ptr<LeaderEpoch> leader_epoch_;
};

}  // namespace driftwell
