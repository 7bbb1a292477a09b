// What the rest of a server may know about the pool. It holds committed steps only, so code that reads the store
// through it cannot see any other.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "balance/plan.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "env/runtime.h"

namespace driftwell {

// A server that has not heard from a leader for this long answers nothing about the pool. Until then its status and its
// histories may show the last step that it knows, which carries dashboards through an election or a short cut.
constexpr std::chrono::seconds kViewLasts(20);

// Views are copied for every query, and a pool may have thousands of runs.
class SharedHistories {
 public:
  SharedHistories(Histories histories = {}) : histories_(std::make_shared<const Histories>(std::move(histories))) {}
  SharedHistories(std::initializer_list<Histories::value_type> histories) : SharedHistories(Histories(histories)) {}
  operator const Histories&() const { return *histories_; }

 private:
  std::shared_ptr<const Histories> histories_;
};

// A snapshot that never changes. It knows all the pool's runs, and its methods are about the selected one.
struct PoolView {
  // At `time` this server was in touch with the leader, and knew no newer step of a run than `newest`.
  struct Sighting {
    Instant time{};
    Step newest;
  };

  ServerId self = 0;
  std::shared_ptr<const pb::ClusterConfig> config;  // Never null; empty if none is known yet.
  Instant config_received{};
  // Whether this server has heard from a live majority since it started. Until then its disk may be old, so every
  // history is empty, and it must not answer for the pool.
  bool caught_up = false;
  SharedHistories histories;  // A majority has stored each of these commits.
  // Where a history ends in this server's own log, if that has commits which a majority may not have yet.
  std::map<RunId, Step> logged_ends;
  std::shared_ptr<const pb::ClusterConfig> logged_config;  // The newest in that log. It may be null.
  // The last committed append that this view reflects: its epoch, and its number within that epoch.
  std::pair<uint64_t, uint64_t> last_append;
  RunId selected = 0;  // The default run (runs.h), unless `for_run` chose another.

  ServerId leader = 0;                   // 0 while there is none.
  Instant last_heard{};                  // From a leader with a majority (cluster/heartbeat_chain.h).
  std::shared_ptr<const Plan> plan;      // The newest known, of the active run. Never null, but may be empty.
  std::string waiting;                   // Why the active run cannot advance, in words; empty if it can.
  std::vector<std::string> waiting_for;  // The servers whose return would help.

  // For each run that is not suspended, those of the last few seconds, oldest first.
  std::map<RunId, std::vector<Sighting>> sightings;

  bool has_heard_within(Duration time, Instant now) const { return caught_up && now - last_heard <= time; }
  // Whether this server may answer for the pool at all.
  bool is_in_touch(Instant now) const { return has_heard_within(kViewLasts, now); }

  // Its ID is 0 if the pool has no such run.
  const pb::Run& run() const;
  const History& history() const { return history_of(histories, selected); }

  PoolView for_run(RunId run) const;
  // Selects the run that stores this step of the selected one, which for a branch's early steps is its parent.
  PoolView for_step(Step step) const { return for_run(run_with_step(*config, run(), step).id()); }

  bool is_held(Step step) const { return driftwell::is_held(*config, selected, step); }
  // For how long after `now` a committed step is sure to stay held, whatever the leader has decided meanwhile. Only the
  // deletion of its run ends that sooner. Pin a step before promising a client more than this.
  Duration available_for(Step step, Instant now) const;
};

}  // namespace driftwell
