// The leader's one loop over the list of holds, for one epoch. It applies the retention policy before each append,
// takes an inventory of the held steps, has missing copies made, and keeps the alerts about storage true.
#pragma once

#include <functional>

#include "cluster/leader/log_replicator.h"
#include "cluster/leader/repair_plan.h"
#include "cluster/leader/retention_policy.h"
#include "cluster/server/polls.h"
#include "cluster/server/retention_window.h"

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
  };

  // `start`: the newest step of the active run that was whole when the epoch opened, if that is known.
  StorageManager(Parts parts, Epoch epoch, std::optional<Step> start);

  RetentionInputs inputs() const;
  // Brings the draft's holds up to date.
  void review_holds();
  // `stepping`: the active run's newest step gets its copies from the step itself, and needs no repair.
  void tick(bool stepping);

  // The server is leaving, and will get no step after `last_step`. Its copies no longer count, so repair replaces them.
  // `for_good`: its disk will never return, so it must also outlast the recent steps, which are not repaired.
  // `takes_part`: it is in this epoch, even if it has joined so lately that no committed plan has it yet.
  void empty(ServerId server, Step last_step, bool for_good, bool takes_part);
  // The others are not leaving, or no longer.
  void keep_all_but(const std::set<ServerId>& leaving);
  enum class Progress {
    copying,
    done,
    // It is absent, and some held step cannot be read, so it may have the last copy of something.
    may_hold_last_copy,
  };
  Progress progress_of(ServerId server) const;

 private:
  struct Leaving {
    Step last_step;
    bool for_good = false;
    bool takes_part = false;
    bool in_inventory = false;  // The inventory under way covers all that it holds.
    Progress progress = Progress::copying;
  };

  bool has_recent_steps(const Leaving& leaving) const;
  std::map<RunStep, WantedStep> wanted_steps() const;
  void take_inventory();
  void plan(std::map<RunStep, WantedStep> wanted, pb::Answers answers);
  void carry_out(RepairPlan plan, const std::set<ServerId>& present);
  void note_finished_copies(const RepairPlan& plan);
  void report_unreadable(const RepairPlan& plan, const std::set<ServerId>& present);
  void report_disks();
  Duration rest() const;

  Parts parts_;
  const Epoch epoch_;
  const std::optional<Step> start_;
  bool stepping_ = true;
  std::shared_ptr<const std::set<RunStep>> unreadable_;
  std::set<RunStep> pins_in_inventory_;  // The clients' pins that the newest inventory covered.
  std::map<ServerId, Leaving> leaving_;
  Instant next_review_{};
  Instant next_disk_reports_{};
  Instant next_inventory_{};
  Instant last_inventory_{};
  std::optional<Lifetime> inventory_;  // While one is under way.
};

}  // namespace driftwell
