// Keeps the pool's disks from filling, and slow ones from delaying commits. Every server reports its disk with each
// acknowledgement, and the leader asks this class what to do. In order of growing pressure
// (retention/storage_params.h): keep fewer recent steps, stop adding kept steps, give a full server no new steps, and,
// if many are full at once, let the run wait for old steps to expire.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "env/runtime.h"
#include "proto/pool.pb.h"

namespace driftwell {

// The state of the disks that get new steps.
struct DiskOutlook {
  uint64_t usable_bytes = 0;  // Of all members together, as far as each slice can have a second machine and lab.
  double used_share = 0;      // Many of them are at least this full.
  bool tight = false;         // Many of them are.
  bool crowded = false;       // Many of them are, and so is the pool as a whole.
  bool full = false;          // Many of them are, so the run waits.
  bool stuck = false;         // The run has waited in vain, so kept steps go if that helps.
  double fullest_share = 0;   // Of the fullest few, apart from full ones and those that other programs have filled.
  // While the run waits: what must be freed, evenly on all disks, before two machines get new steps again.
  double excess_bytes = 0;
  uint32_t servers = 0;  // On whose reports all this rests.
  // By how much the pool as a whole is less full than `used_share`. It is 0 unless the run can do without the servers
  // that are crowded, since it could not use that room otherwise.
  double share_elsewhere = 0;
  double above_mean = 0;  // By how much `used_share` exceeds the share of all bytes that is used.
  // The share of `usable_bytes` that the loss of one machine can take. It is 0 if no run could go on after that.
  double share_at_risk = 0;

  double mean_share() const { return used_share - above_mean; }
  double pooled_share() const { return used_share - share_elsewhere; }
};

class DiskPlanner {
 public:
  // Whether a run can go on if these servers get no new steps.
  using CanDoWithout = std::function<bool(const std::set<ServerId>&)>;

  // `retention` (Timing) is also the unit of the time for which a run waits for room before it gives anything up.
  explicit DiskPlanner(Duration retention) : retention_(retention) {}

  void take(const pb::DiskReport& report);
  // Their disks count for nothing in the outlook, but each can be full. They are not among the `machines` below.
  void set_guests(std::set<ServerId> guests);
  // The lab of each permanent member, present or not.
  void set_labs(std::map<ServerId, std::string> labs) { labs_ = std::move(labs); }
  // Decides anew, for the servers that take part now. `machines` maps each to the machine that it runs on.
  void review(const std::map<ServerId, std::string>& machines, size_t members, Instant now,
              const CanDoWithout& can_do_without = {});
  // The part of `usable_bytes` that a run is sure to reach. Disks fill at about the same pace, so the rest of the large
  // ones counts only if the run can do without the small ones.
  uint64_t reachable_bytes(const std::set<ServerId>& servers, const CanDoWithout& can_do_without) const;
  // The same for a run that must still find room on two machines after the loss of a machine or lab. A loss is ignored
  // if it leaves no majority, or if even empty disks would then have less than `needed_bytes`.
  uint64_t bytes_to_outlast_a_loss(double needed_bytes) const;

  // `stuck` is true only once in each period of waiting.
  DiskOutlook take_outlook();
  const DiskOutlook& outlook() const { return outlook_; }
  // The servers that are out of room. They still vote and answer queries.
  const std::set<ServerId>& full_servers() const { return full_; }
  // Whether the pool does without this server's disk for new steps, and does not wait for it.
  bool is_relieved(ServerId server) const;
  // The most bytes that the server should be asked to store in a step of this length, or 0 for no limit.
  double store_limit_bytes(ServerId server, double step_s) const;
  bool is_slow(ServerId server) const { return store_limit_bytes(server, 1) > 0; }
  // The servers that a commit should not wait for if it can help it, the slowest first.
  std::vector<ServerId> slow_to_sync() const;
  // The share of its usable space that is used, or 0 if it has not reported.
  double used_share(ServerId server) const;
  const pb::DiskReport* report_of(ServerId server) const;
  bool has_shrunk(ServerId server) const;

 private:
  bool refuses_writes(ServerId server) const;
  bool is_tight(ServerId server) const;
  bool is_a_needed_disk_tight(const CanDoWithout& can_do_without) const;
  std::vector<std::set<ServerId>> bearable_losses() const;
  uint64_t bytes_up_to(uint64_t level) const;
  double room_for_two_labs(double typical_bytes) const;
  double excess_bytes(const std::map<ServerId, std::string>& machines) const;
  double share_elsewhere(const std::map<ServerId, std::string>& machines, const CanDoWithout& can_do_without) const;
  void review_fullness(const std::map<ServerId, std::string>& machines, size_t members, Instant now);
  void review_speeds(const std::map<ServerId, std::string>& machines);

  const Duration retention_;
  std::map<ServerId, pb::DiskReport> reports_;
  std::map<ServerId, uint64_t> most_usable_bytes_;
  std::set<ServerId> full_;
  std::set<ServerId> guests_;
  std::map<ServerId, std::string> labs_;
  std::map<ServerId, std::string> machines_;  // Of the last review.
  double members_per_report_ = 1;
  double median_bytes_per_s_ = 0;
  std::optional<Instant> many_full_since_;
  Instant next_stuck_{};
  uint64_t usable_when_stuck_ = 0;
  Instant last_stuck_{};
  DiskOutlook outlook_;
};

}  // namespace driftwell
