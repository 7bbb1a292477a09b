// Keeps the pool's disks from filling, and slow ones from delaying commits. Every server reports its disk with each
// acknowledgement, and the leader asks this class what to do. In order of growing pressure (state/storage_params.h):
// keep fewer recent steps, stop adding kept steps, give a full server no new steps, and, if many are full at once, let
// the run wait for old steps to expire.
#pragma once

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
  uint64_t usable_bytes = 0;  // Of all members together.
  double used_share = 0;      // Many of them are at least this full.
  bool tight = false;         // Many of them are.
  bool crowded = false;       // Many of them are.
  bool full = false;          // Many of them are, so the run waits.
  bool stuck = false;         // The run has waited in vain, so kept steps go if that helps.
  double fullest_share = 0;   // Of the fullest few, apart from full ones and those that other programs have filled.
  // While the run waits: what must be freed, evenly on all disks, before two machines get new steps again.
  double excess_bytes = 0;
  uint32_t servers = 0;  // On whose reports all this rests.
};

class DiskPlanner {
 public:
  // `notice`: how long a step that was promised to a client may still take room.
  explicit DiskPlanner(Duration notice) : notice_(notice) {}

  void take(const pb::DiskReport& report);
  // Decides anew, for the servers that take part now. `machines` maps each to the machine that it runs on.
  void review(const std::map<ServerId, std::string>& machines, size_t members, Instant now);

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
  double excess_bytes(const std::map<ServerId, std::string>& machines) const;
  void review_speeds(const std::map<ServerId, std::string>& machines);

  const Duration notice_;
  std::map<ServerId, pb::DiskReport> reports_;
  std::map<ServerId, uint64_t> most_usable_bytes_;
  std::set<ServerId> full_;
  double median_bytes_per_s_ = 0;
  std::optional<Instant> many_full_since_;
  Instant next_stuck_{};
  uint64_t usable_when_stuck_ = 0;
  Instant last_stuck_{};
  DiskOutlook outlook_;
};

}  // namespace driftwell
