// The leader. It keeps a log going, opens an epoch whenever the last one has ended, and passes each message to the part
// that deals with it. All that it knows can be rebuilt from the log and from the opening of an epoch.
#pragma once

#include <memory>

#include "cluster/consensus/restore.h"
#include "cluster/leader/audit_judge.h"
#include "cluster/leader/command_queue.h"
#include "cluster/leader/opening.h"

namespace driftwell {

class Leader {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    StateCopy& copy;
    Polls& polls;
    RetentionWindow& retention_window;
    const StepPace& step_pace;
    const std::unique_ptr<Session>& session;  // This server's own. The leader's epoch ends before it is replaced.
    // The leader is destroyed after this, but not at once. `retires`: it must let others lead for a while.
    std::function<void(Restore::Outcome lost, bool retires)> resign;
  };
  // `inherited` is set if the last leader handed over the lead, and names those whom it blamed.
  Leader(Parts parts, Term term, std::shared_ptr<const Plan> last_plan, const std::optional<pb::Relief>& inherited);

  void take(const net::Path& path, const pb::JoinRequest& join_request);
  void take(const net::Path& path, const pb::FailureReport& failure_report);
  void take(const net::Path& path, pb::Delays delays);
  void take(const pb::Request& request, const net::Responder& responder);
  void take(pb::Report report);
  // A dispute about some forces, or the verdict on it.
  void take(const net::Path& path, pb::Audit audit);
  void tick(bool was_paused);
  // From now on it does nothing. Commands that it has not answered are turned away, so that they go to the next leader.
  void stop();

 private:
  enum class Stage {
    restoring,  // It is beginning a new generation.
    waiting,    // The next epoch opens once the log has shown all that it has been given.
    opening,
    driving,  // The driver is at work.
    ending,   // The driver goes once none of it is on the call stack.
    stopped,
  };
  const pb::ClusterConfig& config() const { return draft_->config(); }
  bool has_sound_log() const { return stage_ != Stage::restoring && stage_ != Stage::stopped; }

  // Terms.
  void begin_term(Term term);
  void review_log();
  void renew(const std::string& why);
  void climb_toward(const net::Path& path, const pb::NodeStatus& node_status);
  void review_holds();
  void take_standings();
  void entry_shown();
  bool may_vote(ServerId server) const;

  // Epochs.
  void open_next_epoch();
  void open(Opening::Outcome outcome);
  void end_epoch(RunDriver::Ending ending);
  void drop_driver();

  // Giving up the lead.
  void review_own_speed();
  bool yield_if_slow();
  void hand_over();
  bool transfer_leadership(const pb::Relief& relief, bool needs_whole_core = false);
  void resign(Restore::Outcome lost, bool retires);

  Parts parts_;
  Context& context_;
  Stage stage_ = Stage::waiting;
  Roster roster_;
  RunMemory memory_;
  CommandQueue commands_;
  AuditJudge judge_{context_, parts_.metadata, roster_};

  std::unique_ptr<Restore> restore_;
  std::unique_ptr<Log> log_;
  std::unique_ptr<Draft> draft_;
  Generation highest_promise_;

  std::unique_ptr<Opening> opening_;
  std::unique_ptr<RunDriver> driver_;
  Epoch epoch_;
  Opening::Options next_opening_;
  bool was_stepping_ = false;  // When the last epoch ended.
  Instant next_cpu_probe_;
  Lifetime lifetime_;
};

}  // namespace driftwell
