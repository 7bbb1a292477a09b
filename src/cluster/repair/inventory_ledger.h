// What inventories have found out about each held step. One inventory asks about a bounded number of steps, so that its
// answers hold up neither a slow link nor the leader. The ledger chooses them, and adds up the findings. It lasts as
// long as its leader, so frequent epochs do not keep an inventory from reaching the last step.
#pragma once

#include "cluster/repair/lost_steps.h"
#include "cluster/repair/repair_plan.h"
#include "env/runtime.h"

namespace driftwell {

using WantedSteps = std::map<RunStep, WantedStep>;

class InventoryLedger {
 public:
  // Findings hold only while these stay the same for every server.
  struct Circumstances {
    uint64_t incarnation = 0;  // A server that has restarted may have another disk.
    bool is_leaving = false;
    bool leaves_with_work = false;

    bool operator==(const Circumstances&) const = default;
  };
  // If they have changed, the steps that this may affect count as unchecked until an inventory has asked about them.
  // Returns whether they have changed.
  bool note_servers(std::map<ServerId, Circumstances> servers, const std::function<WantedSteps()>& wanted);
  // Has every step looked at again soon. The findings so far still count.
  void begin_sweep() { sweep_began_ = inventories_; }

  // The steps for the next inventory. Those for which something waits are always among them. The rest of the room is
  // shared by steps that are being copied, steps that cannot be read, and steps that were not looked at for longest.
  WantedSteps choose(WantedSteps wanted);
  // Fewer steps are chosen while inventories take longer than `allowed`.
  void note_duration(Duration taken, Duration allowed);
  // Puts off the repair of each visited step until it has been short of copies for as long as `wait`.
  void put_off_visited_steps(WantedSteps& asked, Instant now, Duration wait);
  void record(const WantedSteps& asked, const RepairPlan& plan);
  // What all members have said about those of the asked steps that cannot be read.
  void record(const WantedSteps& asked, const LossSurvey& survey);

  // The findings about all steps, as if one inventory had made them. It has no orders, and no count of copies.
  RepairPlan summary() const;
  LossSurvey losses() const;
  uint64_t unchecked_steps() const;
  size_t count_steps() const { return findings_.size(); }
  // Whether the summary speaks for every step that was wanted when the last were chosen.
  bool knows_all() const;
  bool is_sweeping() const;

  // For how long there have been copies to make, without a break.
  Duration short_for(Instant now) const { return now - short_since_.value_or(now); }
  void note_shortage(bool has_copies_to_make, Instant now);

 private:
  struct Finding {
    uint64_t inventory = 0;  // The number of the last that asked about the step, or 0.
    bool is_unchecked = false;
    size_t copies = 0;
    std::optional<uint64_t> lacking_bytes;
    bool is_unreadable = false;
    bool is_disputed = false;
    bool is_short = false;
    bool is_being_copied = false;
    std::vector<ServerId> needed_servers;
    // Set if no member that answered has the rest of it. These did not answer.
    std::shared_ptr<const std::vector<std::string>> missing_but_for;
  };

  void track(const WantedSteps& wanted);
  size_t steps_at_once() const;

  std::map<ServerId, Circumstances> servers_;
  std::map<RunStep, Finding> findings_;
  std::map<RunStep, Instant> visited_short_since_;
  uint64_t inventories_ = 0;
  uint64_t sweep_began_ = 0;
  int halvings_ = 0;
  std::optional<Instant> short_since_;
};

}  // namespace driftwell
