// The leader. It opens one epoch after another, owns the parts that act for it, and passes each message and tick to the
// right one. All that it knows can be rebuilt by a prepare round.
#pragma once

#include <memory>

#include "cluster/consensus/campaign.h"
#include "cluster/consensus/read_barriers.h"
#include "cluster/driver/command_runner.h"
#include "cluster/driver/epoch_review.h"
#include "cluster/driver/fault_review.h"
#include "cluster/driver/lead_transfer.h"
#include "cluster/driver/status_reporter.h"
#include "cluster/health/audit_judge.h"

namespace driftwell {

class Leader final : private Leadership {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Polls& polls;
    RetentionWindow& retention_window;
    OwnSpeed& own_speed;
    const PoolPace& step_pace;
    const std::unique_ptr<Session>& session;  // This server's own. The leader's epoch ends before it is replaced.
    // The leader is destroyed after this, but not at once. `retires`: it must let others lead for a while.
    std::function<void(Campaign::Outcome lost, bool retires)> resign;
  };
  // `inherited` is set if the last leader handed over the lead, and names those whom it blamed.
  Leader(Parts parts, Campaign::Outcome won, std::shared_ptr<const Plan> last_plan,
         const std::optional<pb::Relief>& inherited);

  void take(const net::Path& path, const pb::JoinRequest& request) { joins_.take(path, request); }
  void take(const net::Path& path, const pb::FailureReport& report) { faults_.take(path, report); }
  void take(const net::Path& path, pb::Delays delays) { faults_.take(path, std::move(delays)); }
  void take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation);
  void take(uint32_t stint, pb::Report report);
  void take(const net::Path& path, pb::Audit audit) { audits_.take(path, std::move(audit)); }
  void tick(bool was_paused);
  // From now on it does nothing. Commands that it has not answered are turned away, so that they go to the next leader.
  void stop();

 private:
  void open(Campaign::Outcome won);
  void begin_to_run(const Version& start, std::shared_ptr<const Plan> plan, const Task& coordinate) override;
  void record_cold_start();
  void committed();
  void reopen(const std::string& why, const std::set<ServerId>& suspected = {}) override;
  void prepare_next_epoch();
  void resign(Campaign::Outcome lost, bool retires);
  void retire() override { resign({}, true); }
  LogReplicator::Handlers replicator_handlers();
  AuditJudge::Handlers audit_handlers();

  Parts parts_;
  Context& context_ = parts_.context;

  // What the leader knows.
  DiskPlanner disks_{context_.options.timing.retention};
  InventoryLedger inventory_ledger_;
  HealthMonitor health_;
  SlowLinks slow_links_;
  DepartureList departures_{context_.options.timing};
  PendingCommands pending_{context_};
  UsageLedger usage_{context_};

  // The parts that act on it.
  ReadBarriers read_barriers_{context_};
  AuditJudge audits_{context_, metadata_, departures_, audit_handlers()};
  WorkerChoice workers_{context_, metadata_, *this, departures_, disks_, health_, slow_links_};
  LeadTransfer transfer_{context_, metadata_, *this, departures_, health_, parts_.own_speed};
  Dismissals dismissals_{context_, metadata_, *this, departures_, disks_, health_, pending_};
  Joins joins_{context_, metadata_, *this, parts_.polls, departures_, dismissals_, health_, slow_links_, disks_};
  RunDrivers runs_;
  FaultReview faults_{context_, metadata_, *this, workers_, runs_, audits_, health_, slow_links_, parts_.step_pace};
  EpochReview review_{context_, metadata_, *this, departures_, disks_, workers_, joins_, runs_};
  CommandRunner commands_{context_, metadata_, *this, pending_, dismissals_, workers_};
  StatusReporter status_{context_, *this, departures_, disks_, health_, slow_links_, joins_, usage_};

  // What passes from one epoch to the next.
  std::unique_ptr<Campaign> campaign_;
  std::set<ServerId> suspected_;
  Lifetime lifetime_;
};

}  // namespace driftwell
