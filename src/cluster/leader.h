// The leader: it opens an epoch whenever the last one cannot go on, takes servers in and lets them go, and carries out
// commands. All that it knows can be rebuilt by a prepare round.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/consensus/campaign.h"
#include "cluster/consensus/succession.h"
#include "cluster/driver/recovery_point.h"
#include "cluster/driver/step_coordinator.h"
#include "cluster/health/health_monitor.h"
#include "cluster/health/slow_links.h"
#include "cluster/health/step_pace.h"
#include "cluster/health/stragglers.h"
#include "cluster/repair/storage_manager.h"

namespace driftwell {

class Leader {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Polls& polls;
    RetentionWindow& retention_window;
    OwnSpeed& own_speed;
    const StepPace& step_pace;
    const std::unique_ptr<Session>& session;  // This server's own. The leader's epoch ends before it is replaced.
    // The leader is destroyed after this, but not at once. `retires`: it must let others lead for a while.
    std::function<void(Campaign::Outcome lost, bool retires)> resign;
  };
  // `inherited` is set if the last leader handed over the lead, and names those whom it blamed.
  Leader(Parts parts, Campaign::Outcome won, std::shared_ptr<const Plan> last_plan,
         const std::optional<pb::Relief>& inherited);

  void take(const net::Path& path, const pb::JoinRequest& join_request);
  void take(const net::Path& path, const pb::FailureReport& failure_report);
  void take(const net::Path& path, pb::Delays delays);
  void take(const pb::Request& request, const net::Responder& responder, net::Cancellation& cancellation);
  void take(pb::Report report);
  // A dispute about some forces, or the verdict on it.
  void take(const net::Path& path, pb::Audit audit);
  void tick(bool was_paused);
  // From now on it does nothing. Commands that it has not answered are turned away, so that they go to the next leader.
  void stop();

 private:
  // In units of the suspicion timeout. A new leader waits as long, so that the run advances even if all voters are
  // slow.
  static constexpr int kCpuProbeRest = 4;
  // A server may join when it lacks at most one piece of commits. The run goes on until it has been taken in.
  static constexpr uint64_t kPiecesInAnAppend = 2;

  enum class Stage {
    preparing,  // A prepare round for the next epoch is under way.
    planning,   // The epoch has been won, and its first plan is being made.
    running,
    ending,  // The epoch is over. Its state goes once none of it is on the call stack.
    stopped,
  };
  // What lasts for one epoch. The step coordinator is absent while there is nothing to compute.
  struct LeaderEpoch {
    Participants participants;
    std::set<ServerId> answered;  // The prepare round, even if they were then left out.
    std::set<ServerId> seen;      // Everyone who has had a part in this epoch.
    // Those who have left the set of participants, with the last step that needs them. Its tree still counts on them.
    std::map<ServerId, std::pair<pb::NodeStatus, Step>> released;
    std::optional<pb::ColdStart> cold_start;
    pb::TrustOrder trust;
    RecoveryPoint recovery_point;
    std::unique_ptr<LogReplicator> replicator;
    std::unique_ptr<StorageManager> storage;
    std::unique_ptr<StepCoordinator> coordinator;
    Stragglers stragglers;
    Instant next_succession_review{};
    Instant opened{};
    bool winding_down = false;  // A new epoch follows once the steps under way are committed.
    bool welcoming = false;
    bool cuts_turn_short = false;  // It computes nothing, and only hands the pool from a replay back to a run.
    bool held_up = false;          // By a straggler, which is why it ends.
    Lifetime lifetime;
  };

  // An audit has shown that a server computes wrongly.
  struct Conviction {
    std::string why;
    bool is_proven = false;  // Otherwise it is one of two servers that disagree.
    Step last_begun;         // It cannot have worked on a later step.
  };

  struct Appeal {
    std::vector<ServerId> asked;  // The third servers, in turn. Any of them may decide.
    Instant next_turn{};
  };

  // leader.cpp: epochs.
  void open(Campaign::Outcome won);
  Participants choose_worker_set(Participants present, RecoveryPoint& recovery_point);
  void announce(Planned planned);
  void record_cold_start();
  void reopen(const std::string& why, const std::set<ServerId>& suspected = {});
  bool transfer_leadership(const pb::Relief& relief, const Participants& participants, Epoch epoch);
  bool yield_if_slow(const Participants& participants, Epoch epoch);
  void prepare_next_epoch();
  void review_health();
  void review_block(ServerId server, Duration blocked);
  void resign(Campaign::Outcome lost, bool retires);
  void committed();
  void review_epoch();
  void review_runs();
  void review_disks(const Participants& participants);
  void review_stragglers();
  void overflow(ServerId server, uint64_t count);
  bool in_epoch() const { return stage_ == Stage::planning || stage_ == Stage::running; }
  bool stepping() const;
  bool steps_under_way() const;

  // leader_worker_set.cpp: servers coming and going.
  const pb::ClusterConfig& config() const;
  std::set<ServerId> barred_servers() const;
  std::set<ServerId> faulty_servers() const;
  std::set<ServerId> draining_among(const Participants& participants) const;
  bool lacks_memory() const;
  bool shunned(ServerId server) const;
  bool may_join(ServerId server) const;
  bool lacks_commits(const pb::NodeStatus& node_status, uint64_t pieces) const;
  void review_own_speed();
  void spare_slow_links(WorkerSet& worker_set) const;
  void review_succession();
  const pb::NodeStatus* participant(ServerId server) const;
  WorkerSet worker_set() const;
  WorkerSet next_worker_set(const Plan& current);
  bool can_spare(const Participants& participants, ServerId server) const;
  static bool are_enough(const pb::ClusterConfig& config, const Participants& participants,
                         const std::set<ServerId>& without);
  bool can_spare_all(const Participants& participants, const std::set<ServerId>& servers) const;
  void climb_toward(const net::Path& path, const pb::NodeStatus& node_status);
  void note_missing_changes(const pb::NodeStatus& node_status);
  void welcome();
  void take_in(const std::set<ServerId>& asked, const pb::Answers& answers);
  void note_newcomers();
  void tell_of_removal(const pb::NodeStatus& node_status);
  void turn_away(ServerId server, uint64_t incarnation, const std::string& why);

  // leader_departures.cpp: drains and removals.
  void commit_departures();
  std::vector<pb::Request> requests_to_depart(ServerId server) const;
  std::string why_spent(const pb::Command& order) const;
  pb::Reply send_away(const pb::Command& order);
  void call_off(ServerId server, const std::string& why);
  void cancel_unwanted_drain(const pb::NodeStatus& node_status);
  void forget_unawaited_drains();
  Dependence dependence_on(ServerId server, const Leaving& state) const;
  void review_departures();
  bool may_go(ServerId server) const;
  void dismiss_departed();
  void confirm(const pb::Request& request);
  void hand_over();
  void dismiss(ServerId server);

  // leader_audits.cpp.
  void take_dispute(const net::Path& path, pb::Audit audit);
  ServerId choose_third(const pb::Audit& audit, const std::vector<ServerId>& asked) const;
  Step last_step_begun() const;
  void convict(ServerId server, const Conviction& conviction);
  bool bar(ServerId server, const std::string& why);
  void pardon(pb::MemberEntry& member);
  pb::Reply pardon_all();

  // leader_commands.cpp.
  bool has_place_for(const pb::Command& command) const;
  bool authorize(const pb::Request& request);
  bool awaits_new_epoch(const pb::Command& command);
  void carry_out(const pb::Request& request, bool has_fresh_disk_reports = false);
  pb::Reply amend_as_others_allow(const pb::Command& command);
  pb::Reply amend(const pb::Command& command);
  pb::Reply write_note(const pb::Command::Note& note);
  std::string rebuild_config();
  pb::Reply amend_run(const pb::Command& command);
  void respond(const pb::Request& request, pb::Reply reply);
  void forget_request(uint64_t id);
  void issue_read_barrier();
  bool has_time_for_status();
  pb::Reply status() const;

  Parts parts_;
  Context& context_;
  std::shared_ptr<Planner> planner_;
  DiskPlanner disks_;
  InventoryLedger inventory_ledger_;
  Instant next_disk_review_{};
  HealthMonitor health_;
  SlowLinks slow_links_;
  bool has_relieved_in_vain_ = false;  // No step has been stored since the last relief for delays.
  Instant fills_are_slow_until_{};
  std::map<ServerId, Instant> last_blocked_;  // When each server last said that its work was blocked.
  Instant next_cpu_probe_;
  std::unique_ptr<Campaign> campaign_;
  std::unique_ptr<LeaderEpoch> leader_epoch_;
  Stage stage_ = Stage::preparing;

  std::shared_ptr<const Plan> last_plan_;
  Epoch epoch_;
  Epoch highest_promise_;
  std::set<ServerId> suspected_;
  std::set<ServerId> pending_joins_;
  DepartureList departures_{context_.options.timing};
  std::optional<Instant> lacking_since_;
  Duration stall_limit_;
  bool is_reopening_planned_ = false;  // The last epoch did not end for a fault.

  Instant statuses_since_{};
  int statuses_ = 0;
  std::map<uint64_t, pb::Request> requests_;
  std::map<uint64_t, CommandVerdict> verdicts_;  // Of those requests that have been carried out in some epoch.
  std::map<uint64_t, net::Responder> responders_;
  std::map<uint64_t, net::Responder> read_barriers_;  // Apart from the commands, so that they cannot crowd those out.
  Instant next_read_barrier_{};
  std::map<std::pair<std::string, uint64_t>, bool> has_reopened_for_;  // Each revocation, by its key and serial number.
  // By the dispute's subject, its auditor, its step and its sample's signature.
  std::map<std::tuple<ServerId, ServerId, uint64_t, Bytes>, Appeal> appeals_;
  std::map<ServerId, Conviction> convictions_;  // Until they are committed.
  Lifetime lifetime_;
};

}  // namespace driftwell
