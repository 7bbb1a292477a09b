// Checks the promises against all that any server shows, and keeps the faults within what the promises cover. It
// shares no rule with the product: majorities and copies are counted here afresh.
#pragma once

#include <map>

#include "tests/sim/autopsy.h"
#include "tests/sim/reference.h"

namespace driftwell::sim {

class Referee {
 public:
  Referee(World& world, const Options& options);

  // The newest run that any server has shown. Steps are counted in this one.
  const Job& job() const { return *job_; }
  // The first step that no server has shown yet.
  uint64_t shown() const { return first_shown_.size(); }
  // The longest that any step from `step` on came after the one before it.
  Duration longest_gap(uint64_t step) const;
  // The newest that any server has known.
  const pb::ClusterConfig& config() const { return *config_; }
  bool is_member(const Host& host) const;
  bool is_majority(const HostSet& servers) const;

  // Whether the promises would still hold if these disks lost data. `in_secret`: their servers could not tell.
  bool may_damage(const HostSet& servers, bool in_secret);
  void note_damage(const HostSet& servers, bool in_secret);
  bool all_repaired() const { return damaged_.empty(); }
  // False once more was damaged than the promises cover. No server may show a wrong step even then.
  bool promises_apply() const { return promises_apply_; }

  // From now on it only follows the run, so that the operator knows what to ask for.
  void stop_judging();

  // Something was done to the pool, so the next steps deserve a close look.
  void note_fault() { close_looks_ = 2; }
  // Its disk may leave with it at any moment.
  void note_removal(const Host& host) { leaving_ = &host; }
  // Until its step 0 is shown, each uploaded slice has one copy.
  void note_upload() { uploading_ = true; }
  void note_pin(Step step, Instant until) { pins_[step] = std::max(pins_[step], until); }

 private:
  // More than can be stored and not yet shown.
  static constexpr uint64_t kStepsInFlight = 6;

  struct Seen {
    const Job* owed_job = nullptr;  // What had been shown when the process started.
    uint64_t owed = 0;
    const Job* job = nullptr;
    uint64_t end = 0;
    bool caught_up = false;
    std::vector<std::pair<Instant, uint64_t>> advances;  // When this process first showed each `end` of `job`.
  };
  struct Damage {
    uint64_t shown;
    bool in_secret;
    bool restarted = false;
  };

  void observe(Host& host, const PoolView& view);
  void check_order(const Host& host, const Seen& seen, const Job& job, const PoolView& view) const;
  void check_floor(const Host& host, const Seen& seen, const PoolView& view) const;
  static void check_every_kth_step(const Host& host, const PoolView& view);
  void begin_sequel();
  void check_commit(const Host& host, const Job& job, const pb::Commit& commit);
  void check_first_showing(const PoolView& view);
  void check_kept_steps(Autopsy& autopsy);
  Reference::Result expected(const Job& job, uint64_t step);
  void forget_repaired();
  std::set<std::string> machines_of(const HostSet& servers) const;
  HostSet damaged() const;

  World& world_;
  bool inspect_disks_;
  const Job* job_;
  std::map<const Job*, Reference> references_;
  std::shared_ptr<const pb::ClusterConfig> config_ = std::make_shared<pb::ClusterConfig>();
  std::vector<Instant> first_shown_;  // Of each step.
  std::map<ServerId, Seen> seen_;
  std::map<ServerId, Damage> damaged_;
  std::map<Step, Instant> pins_;
  uint64_t intact_from_ = 0;  // No copy of this or a later step has been destroyed.
  const Host* leaving_ = nullptr;
  uint64_t last_epoch_ = 0;
  int close_looks_ = 0;
  bool ever_damaged_ = false;
  bool uploading_ = false;
  bool promises_apply_ = true;
};

}  // namespace driftwell::sim
