// The leader's one loop over the list of holds, for one epoch. It applies the retention policy before each append,
// takes inventories of the held steps, has missing copies made and lost steps recomputed, and keeps the alerts about
// storage true.
#pragma once

#include <functional>

#include "cluster/catalog/run_list.h"
#include "cluster/consensus/log_replicator.h"
#include "cluster/consensus/polls.h"
#include "cluster/repair/departures.h"
#include "cluster/repair/inventory_ledger.h"
#include "cluster/repair/lost_steps.h"
#include "cluster/repair/repair_plan.h"
#include "cluster/retention/inputs.h"
#include "cluster/retention/retention_window.h"

namespace driftwell {

class StorageManager {
 public:
  struct Parts {
    Context& context;
    const MetadataLog& metadata;
    Polls& polls;
    RetentionWindow& window;
    LogReplicator& replicator;
    DiskPlanner& disks;
    InventoryLedger& ledger;
    const Participants& participants;
  };

  // `start`: the newest step of the active run that was whole when the epoch opened, if that is known.
  StorageManager(Parts parts, Epoch epoch, std::optional<Step> start);

  RetentionInputs inputs() const;
  // Brings the draft's holds up to date.
  void review_holds();
  // `stepping`: the active run's newest step gets its copies from the step itself, and needs no repair.
  void tick(bool stepping);
  // The epoch has lost servers, which may be cut off and still show steps to their clients.
  void note_lost_servers() { has_noted_absent_servers_ = false; }
  // Between these calls a side run takes steps, the first of them from `start`.
  void begin_stint(RunId run, Step start) { stint_starts_[run] = start; }
  void end_stint(RunId run) {
    stint_starts_.erase(run);
    take_inventory_soon();
  }
  // Steps are held again that may be gone by now.
  void take_inventory_soon() { next_inventory_ = std::min(next_inventory_, parts_.context.now() + rest()); }

  // Replaces the list of servers that leave. Their copies no longer count, so repair replaces them.
  void set_leaving(const std::map<ServerId, Leaving>& leaving);
  // A server is free to go when an inventory that began after its last work shows that no step depends on it.
  const Dependence& dependence_on(ServerId server) const { return leaving_.at(server).verdict; }
  // Whether all but the replays must wait, because a step that is owed can only be recomputed in their room.
  bool must_runs_make_way() const { return runs_make_way_; }

 private:
  // For each run, the first step that a leaving server must not store. Repair covers the earlier ones.
  using Unrepaired = std::map<RunId, Step>;
  struct LeavingServer {
    Leaving state;
    std::map<RunId, Step> ends;            // Of the runs' histories, when it came to be in that state.
    std::optional<Unrepaired> unrepaired;  // Set while an inventory is under way by which it can be judged.
    Dependence verdict;
  };

  void sweep_runs();
  Unrepaired unrepaired_steps(bool with_recent) const;
  std::map<RunStep, WantedStep> wanted_steps() const;
  bool awaits_returns(const std::set<ServerId>& present) const;
  void note_servers();
  void take_inventory();
  void plan(std::map<RunStep, WantedStep> wanted, pb::Answers answers);
  void carry_out(RepairPlan& plan, const RepairPlan& summary, const std::set<ServerId>& present);
  size_t count_machines_that_stay() const;
  void note_finished_copies(const RepairPlan& plan, const RepairPlan& summary);
  void survey_losses(std::map<RunStep, WantedStep> wanted, const std::set<ServerId>& present);
  void weigh_survey(std::map<RunStep, WantedStep> wanted, pb::Answers answers);
  void act_on_losses();
  void report_disks();
  Duration rest() const;

  Parts parts_;
  const Epoch epoch_;
  const std::optional<Step> start_;
  std::map<RunId, Step> stint_starts_;
  bool stepping_ = true;
  bool has_noted_absent_servers_ = false;
  bool runs_make_way_ = false;
  bool has_taken_inventory_ = false;
  std::shared_ptr<const std::set<RunStep>> unreadable_;
  uint64_t inventory_began_ms_ = 0;  // Of the newest, by the pool's clock.
  std::map<ServerId, LeavingServer> leaving_;
  Instant next_review_{};
  Instant last_review_{};
  Instant next_disk_reports_{};
  Instant next_inventory_{};
  Instant last_inventory_{};
  Duration inventory_took_{};
  std::optional<Lifetime> inventory_;  // While one is under way.
  std::set<RunId> being_listed_;
  Listings listings_;
  Lifetime lifetime_;
};

}  // namespace driftwell
