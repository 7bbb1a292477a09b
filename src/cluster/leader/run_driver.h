// Drives one epoch from the leader, from the answers to its opening until something ends it. It chooses where to start
// and who takes part, has the steps planned and the old ones repaired, and takes servers in and lets them go.
#pragma once

#include "cluster/common/stragglers.h"
#include "cluster/health/step_pace.h"
#include "cluster/leader/recovery_point.h"
#include "cluster/leader/roster.h"
#include "cluster/leader/step_coordinator.h"

namespace driftwell {

// What one epoch leaves for the next.
struct RunMemory {
  std::shared_ptr<Planner> planner;
  std::shared_ptr<const Plan> last_plan;
  std::optional<Instant> lacking_since;  // Since when the newest step has lacked slices.
  // The last resort against a hang that no heartbeat shows. It doubles each time, so a step that is merely long ends.
  Duration stall_limit = std::chrono::minutes(5);
};

class RunDriver {
 public:
  struct Ending {
    std::string why;
    std::set<ServerId> suspected;
    bool was_held_up = false;  // By a server that turned very slow.
  };
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Polls& polls;
    RetentionWindow& retention_window;
    const StepPace& step_pace;
    Session& session;  // This server's own.
    Log& log;
    Draft& draft;
    Roster& roster;
    RunMemory& memory;
    // Each is called at most once, and must not destroy the driver.
    Task on_running;
    std::function<void(Ending)> on_end;
  };
  RunDriver(Parts parts, Epoch epoch, Participants present);

  // ---- Events ----

  void take(const net::Path& path, const pb::FailureReport& failure_report);
  void take(const net::Path& path, pb::Delays delays);
  void take(pb::Report report);
  // Takes the request of a server that has a part in this epoch.
  void take(const net::Path& path, const pb::JoinRequest& request);
  void entry_shown();
  void tick(bool was_paused);
  // A new epoch is to follow once the steps under way are committed.
  void wind_down() { winding_down_ = true; }
  // From now on it does nothing.
  void stop() { stage_ = Stage::ended; }

  // Rebuilds the configuration from what is signed (config_rebuild.h), and returns what the operator should know.
  std::string rebuild_config();
  // Begins no more steps once this server holds no slices. Returns whether all that it has begun is committed.
  bool prepare_to_leave();

  // ---- State ----

  bool is_running() const { return stage_ == Stage::running; }
  bool stepping() const;
  const Participants& participants() const { return participants_; }
  // Null unless the epoch depends on this server.
  const pb::NodeStatus* participant(ServerId server) const;
  bool may_join(ServerId server) const;
  // Both are null until the first plan is made, and the coordinator also while there is nothing to compute.
  const StepCoordinator* coordinator() const { return coordinator_.get(); }
  StorageManager* storage() const { return storage_.get(); }
  bool is_very_slow(ServerId server) const { return coordinator_ && coordinator_->latest().very_slow.contains(server); }

 private:
  enum class Stage { planning, running, ended };

  const pb::ClusterConfig& config() const { return draft_.config(); }
  bool in_epoch() const { return stage_ != Stage::ended; }
  bool steps_under_way() const;
  void end(const std::string& why, const std::set<ServerId>& suspected = {}, bool was_held_up = false);

  Participants choose_worker_set(Participants present, RecoveryPoint& recovery_point);
  void announce(Planned planned);
  void review_health();
  void review_epoch();
  void review_runs();
  void review_stragglers();
  void overflow(ServerId server, uint64_t count);

  WorkerSet worker_set() const { return roster_.worker_set(config(), participants_, parts_.log.voters()); }
  WorkerSet next_worker_set(const Plan& current);
  void welcome();
  void take_in(const std::set<ServerId>& asked, const pb::Answers& answers);
  void note_newcomers();
  void dismiss_departed();

  Parts parts_;
  Context& context_;
  Draft& draft_;
  Roster& roster_;
  RunMemory& memory_;
  const Epoch epoch_;
  Stage stage_ = Stage::planning;

  Participants participants_;
  std::set<ServerId> answered_;  // The opening, even if they were then left out.
  std::set<ServerId> seen_;      // Everyone who has had a part in this epoch.
  // Those who have left the participants, with the last step that needs them. Its tree still counts on them.
  std::map<ServerId, std::pair<pb::NodeStatus, Step>> released_;
  RecoveryPoint recovery_point_;
  std::unique_ptr<StorageManager> storage_;
  std::unique_ptr<StepCoordinator> coordinator_;
  Stragglers stragglers_;
  Instant opened_ = context_.now();
  Instant next_disk_review_{};
  bool winding_down_ = false;
  bool welcoming_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
