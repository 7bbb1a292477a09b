// Checks the promises about old steps, by rebuilding them from the disks. It works out what is owed from what the
// operator asked for and what clients were told, with none of the product's rules:
//
// - A run's first step, its newest, every k-th, the pinned ones and the finished checkpoints are "lasting". Each stays
//   on two machines for as long as no disk is damaged, however many servers are removed.
// - A damaged disk excuses the loss of a step only if the other disks did not hold it at that moment.
// - Once the faults have ended, every lasting step gets all of its copies back. One that was lost is recomputed, unless
//   no step of its run is left, and then an alert says so.
// - An alert calls a step lost only if damage has really taken it, and kept only if it is a k-th step.
// - A pin is confirmed only when its step is on two machines.
// - A k-th step is dropped only for lack of room, evenly, and with an alert.
// - A recent step stays for as long as a server has promised it to a client.
#pragma once

#include <map>

#include "tests/sim/autopsy.h"

namespace driftwell::sim {

// More than can be stored and not yet shown.
constexpr uint64_t kStepsInFlight = 6;
constexpr double kFastestClock = 1.3, kSlowestClock = 0.7;

class StorageReferee {
 public:
  StorageReferee(World& world, Runs& runs) : world_(world), runs_(runs) {}

  // For every view that a server shows, and for each configuration that is newer than all before it.
  void sample_promise(const Host& host, const PoolView& view);
  void check_config(const PoolView& view);

  // Rebuilds a few of the steps that are owed, or all of them.
  enum class Depth { sample, all };
  void inspect(Autopsy& disks, Depth depth);
  // What repair and the alerts still lack, in words, or nothing. `machines`: how many the pool has now.
  std::string unrepaired(Autopsy& disks, size_t machines);

  // `rest` is what the other disks held when some were damaged.
  void note_damage(std::unique_ptr<Autopsy> rest, bool in_secret);
  // Until its server has restarted, a damaged disk may spoil its copies of new steps too.
  void extend_damage();
  // A removed server's disk has been given up.
  void note_removal();
  void note_full_disks() { disks_ = Disks::full; }
  void note_room();
  // Whether the pool may have been short of room at any time since then.
  bool was_short_of_room(Instant since) const { return disks_ != Disks::roomy || since < roomy_since_; }
  // Whether disks were in fact made full or small at any time since then.
  bool were_disks_filled(Instant since) const { return disks_ == Disks::full || since < freed_at_; }
  // A leader has begun to wait for room.
  void note_wait_for_room(ServerId leader);
  // That server does not wait any more, if it did.
  void note_end_of_wait(ServerId server);
  // Whether this run's upload has ended when the runs had waited for room for twice the retention time. Asking uses up
  // that excuse.
  bool take_excuse_for_ended_upload(RunId run) { return uploads_ended_for_room_.erase(run) > 0; }
  // `asked`: when the command was sent. `reply` says what the client then waits for.
  void note_pin(const std::string& owner, RunId run, uint64_t step, Instant until, Instant asked,
                const pb::Reply& reply);
  void note_unpin(const std::string& owner) { pins_.erase(owner); }

  // The run's k-th steps, as the newest configuration lists them to clients.
  std::vector<uint64_t> listed_kept_steps(const RunRecord& run) const;

 private:
  using Steps = std::set<std::pair<RunId, uint64_t>>;
  enum class Disks { roomy, full, freed };  // `freed`: they have room again, but the pool may not know it yet.
  struct Promise {
    RunId run;
    uint64_t step;
    Instant until;
    Instant asked{};
    uint64_t asked_ms = 0;
  };
  struct Owed {
    RunRecord* run;
    uint64_t step;
    size_t copies;  // That repair must restore.
    const char* why;
    bool may_await_repair = false;  // It may rightly have only one copy for now.
  };

  struct WaitForRoom {
    Instant began;
    uint64_t steps;               // Of all runs, then.
    Duration longest_unbroken{};  // Of the waits of single leaders that have ended since.
  };

  struct Damage {
    std::unique_ptr<Autopsy> rest;
    std::map<RunId, uint64_t> harmed_end;  // Later steps were stored after it.
  };

  std::vector<Owed> lasting_steps();
  std::vector<Owed> recent_steps();
  uint64_t steps_of_all_runs() const;
  bool waits_for_room() const;
  void note_ended_uploads(const pb::ClusterConfig& next);
  void check_kept_list(const RunRecord& run);
  void check_confirmed_pins(Autopsy& disks);
  void check_loss_alert(const pb::Alert& alert);
  bool can_be_recomputed(Autopsy& disks, RunRecord& run);
  bool is_excused(const Owed& owed);
  bool is_yet_to_come_back(const Owed& owed, size_t copies);
  bool holds_lost_step(Autopsy& disks, RunRecord& run);
  bool has_alert(RunId run, std::string_view words) const;

  World& world_;
  Runs& runs_;
  std::shared_ptr<const pb::ClusterConfig> config_ = std::make_shared<pb::ClusterConfig>();
  std::map<std::string, Promise> pins_;  // By owner. Each pin has one of its own.
  std::optional<WaitForRoom> last_wait_;
  std::map<ServerId, Instant> waiting_since_;
  std::set<RunId> uploads_ended_for_room_;
  std::vector<Promise> promises_;
  std::map<RunId, std::vector<uint64_t>> last_listed_;  // The kept steps of each run, before it was replaced.
  Steps thinned_out_;                                   // Until one is listed again, and has two copies.
  Steps kept_again_;                                    // Those of them that were listed again with a revocation.
  std::map<RunId, uint64_t> end_at_removal_;            // No removed server had a copy of this or a later step.
  std::set<std::string> checked_alerts_;
  std::vector<Damage> damages_;
  Instant last_damage_ = Instant::min();
  Disks disks_ = Disks::roomy;
  Instant freed_at_{};
  uint64_t steps_when_freed_ = 0;
  Instant roomy_since_ = Instant::min();
  std::set<RunId> thinned_for_room_;
};

}  // namespace driftwell::sim
