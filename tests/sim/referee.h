// Checks the promises against all that any server shows, and keeps the faults within what the promises cover. It
// shares no rule with the product: majorities and copies are counted here afresh. The promises about old steps are
// checked by its StorageReferee.
#pragma once

#include <map>

#include "tests/sim/storage_referee.h"

namespace driftwell::sim {

class Referee {
 public:
  Referee(World& world, const Options& options);

  Runs& runs() { return runs_; }
  StorageReferee& storage() { return storage_; }
  // How many steps of all runs together some server has shown.
  uint64_t shown() const { return first_shown_.size(); }
  // The longest that any step came after the one before it, leaving out the first `step` that were shown.
  Duration longest_gap(uint64_t step) const;
  // The newest that any server has known.
  const pb::ClusterConfig& config() const { return *config_; }
  bool is_member(const Host& host) const;
  bool is_majority(const HostSet& servers) const;

  // Whether the promises would still hold if these disks lost data, in whatever labs they are.
  bool may_damage(const HostSet& servers);
  // `in_secret`: their servers could not tell.
  void note_damage(const HostSet& servers, bool in_secret);
  HostSet damaged() const;
  // No disk may be damaged while the result lives, so that the operator's word on the disks stays true.
  std::shared_ptr<void> forbid_damage();
  bool all_repaired() const { return damaged_.empty(); }
  bool was_ever_damaged() const { return ever_damaged_; }
  // False once more was damaged than the promises cover. No server may show a wrong step even then.
  bool promises_apply() const { return promises_apply_; }

  // For a staged situation in which no server can know of some commits. The situation then has checks of its own.
  void waive_promises() { promises_apply_ = false; }

  // From now on it only follows the run, so that the operator knows what to ask for.
  void stop_judging();
  bool is_judging() const { return judging_; }

  // Something was done to the pool, so the next steps deserve a close look.
  void note_fault() { close_looks_ = 2; }
  // Its disk may leave with it at any moment.
  void note_removal(const Host& host) { leaving_.push_back(&host); }
  // Checks every step that is owed. Call it when a removed server's disk has been given up.
  void inspect_all_steps();
  // What repair and the alerts still lack, in words, or nothing.
  std::string unrepaired();

 private:
  using Ends = std::map<RunId, uint64_t>;  // For each run, the step after its newest.

  struct Seen {
    Ends owed;  // What had been shown when the process started.
    Ends ends;
    bool caught_up = false;
    std::optional<uint64_t> caught_up_at;  // How many steps had been shown then.
    RunId active = 0;
    std::vector<std::pair<Instant, uint64_t>> advances;  // When this process first showed each end of the active run.
  };
  struct Damage {
    uint64_t shown;
    bool restarted = false;
  };

  void observe(Host& host, const PoolView& view);
  static bool take_config(const PoolView& view, std::shared_ptr<const pb::ClusterConfig>& newest);
  void note_shown(const Host& host, RunRecord& run, const pb::Commit& newest);
  void check_order(const Host& host, const Seen& seen, const Ends& ends, const PoolView& view);
  void check_ancestors(const Host& host, const RunRecord& run, const PoolView& view);
  void check_floor(const Host& host, const Seen& seen, const PoolView& view) const;
  static void check_commit(const Host& host, RunRecord& run, const pb::Commit& commit);
  void check_steps_shown_together(RunRecord& run, uint64_t first, const PoolView& view);
  void check_first_showing(RunRecord& run, const PoolView& view);
  bool can_go_on(RunRecord& run, Autopsy& rest, bool one_machine);
  std::unique_ptr<Autopsy> disks_without(HostSet servers) const;
  void forget_repaired();
  std::set<std::string> machines_of(const HostSet& servers) const;

  World& world_;
  bool inspect_disks_;
  Runs runs_;
  StorageReferee storage_;
  std::shared_ptr<const pb::ClusterConfig> config_ = std::make_shared<pb::ClusterConfig>();
  // A server that has not caught up shows a configuration before it is committed. The disks are judged by this one.
  std::shared_ptr<const pb::ClusterConfig> committed_config_;
  std::vector<Instant> first_shown_;  // Of each step of any run.
  std::map<ServerId, Seen> seen_;
  std::map<ServerId, Damage> damaged_;
  // A newcomer that loses power before it has first stored a whole journal comes back as if its disk were empty.
  // So does one that ends in any way before it has first caught up. Damage to its journal makes it one again.
  HostSet has_ever_caught_up_, has_stored_journal_, without_journal_;
  std::vector<const Host*> leaving_;
  std::weak_ptr<void> vouching_;
  uint64_t last_epoch_ = 0;
  uint64_t last_showing_epoch_ = 0;
  int close_looks_ = 0;
  bool ever_damaged_ = false;
  bool judging_ = true;
  bool promises_apply_ = true;
  RunId active_ = 0;  // In the newest configuration that any server has shown.
  Instant active_since_;
};

}  // namespace driftwell::sim
