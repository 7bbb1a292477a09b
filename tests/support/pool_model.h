// A pool on paper, for testing and measuring the balancer: buckets with counts and costs in place of particles, and
// arithmetic in place of time. It drives a Balancer as the leader does, and checks every plan that it is given.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <set>

#include "support/model_curve.h"

namespace driftwell::balance {

struct ModelSettings {
  size_t servers = 64;
  size_t labs = 8;
  double particles_each = 2e6;
  double speed_spread = 1;  // The fastest server over the slowest.
  double noise = 0.03;      // Every step's time is off by up to this much; on one server in twelve, by four times it.
  double wander = 0;        // Other users' load: the spread of the logarithm of speed, which lingers for a few steps.
  double jitter = 0;        // The same, but normally distributed and new in every step.
  double stalls = 0;        // The chance that a server's step takes two to three times as long as it should.
  double moved_ns = 220;    // A departure or an arrival that a moved cut causes. Bulk moves on real machines took 600.
  Landscape landscape = Landscape::rolling;
  double hot_factor = 1;  // See CurveSettings.
  uint32_t copies = 2;
  BalanceMode mode = BalanceMode::adaptive;
  uint64_t seed = 1;
  bool working_day_speeds = false;  // Half of the servers run at full speed, 30% at 0.5, 15% at 0.4 and 5% at 0.1.
  int lag = 2;                      // The loads of a step shape the plan that is this many steps later.
  // For each particle of a slice whose backup becomes its owner, and must replay the changes since the last base.
  double load_ns = 0;
  // The share of that work which cannot be done in the idle time of the step before. On real machines it is a quarter.
  double late_load = 1;
  // The load of other machines on the same host: the spread of the logarithm of speed, which changes in jumps, lasts
  // for about 25 steps, and is more often very bad than very good.
  double crowding = 0;
  double early_jitter = 0;  // More jitter, for the short part of a step that comes before its barrier.
  // The galaxies move: the spread of the change in one step of the logarithm of each server-sized region's cost.
  double drift = 0;
  double long_stalls = 0;    // The chance that a server's step takes four to eight times as long as it should.
  double misstatements = 0;  // The chance that a server states a fifth of its speed when an epoch opens.
  double bad_probes = 0;     // The chance that its CPU probe is then far too low. All stated speeds are noisy too.
  uint64_t disk_bytes = 0;
  // Each stretch that a server owns has a surface, across which cells are fetched and served. This is for one of an
  // even share, and for each of its particles. It is about 110 on virtual machines whose bytes take their one core's
  // time.
  double surface_ns = 25;
  bool joins_surfaces = false;  // Two stretches with a short gap cost less than two surfaces, as on real machines.
  double copy_ns =
      100;              // For each particle of a slice that goes to a new backup, at either end. There it is about 300.
  double step_ns = 10;  // For each particle of an even share: the top of the tree, and small messages. There about 60.
};

// What others on the same host add to the logarithm of a machine's slowness.
struct HostLoad {
  // Goes on by one step, with the settings' `wander`, `crowding` and `jitter`.
  void advance(const ModelSettings& settings, std::mt19937_64& random);
  double slowness() const { return std::exp(wander + crowding + jitter); }

  double wander = 0;
  double crowding = 0;
  double jitter = 0;
};

struct ModelServer {
  ServerTraits traits;
  double speed = 1;  // Over a fast core's.
  bool present = true;
  double disk_bytes_per_s = HUGE_VAL;
  double unthrottled_speed = 1;  // Any `speed` below this comes from getting only a share of the core.
  HostLoad host_load;
  double idle_s = 0;  // In the last step.

  double core_share() const { return std::min(speed / unthrottled_speed, 1.0); }
};

struct ModelStep {
  double time_s = 0;
  double ideal_s = 0;         // With no noise and no moves, and all work shared by speed.
  double moved = 0;           // Shares of all particles: those that changed slice because of the plan,
  double copied = 0;          // those sent to new backups,
  double promoted = 0;        // and those whose backup became their owner.
  double revise_s = 0;        // Real time taken to observe the step, and to make a plan.
  double slowest = 0;         // The longest that a server was busy, over the mean.
  double stretches = 0;       // Unbroken stretches of the curve that an owner has: the mean,
  double most_stretches = 0;  // and the most.
  double most_owned = 0;      // The particles of any one server, over the mean.
  double new_pairs = 0;       // Owners and backups that have never been paired before, either way round.
  double new_parents = 0;     // Servers whose relay has changed.
  double idle = 0;            // Present servers with over a quarter of a core that own no slice.
  double slow_owners = 0;     // Servers with less that own one.
};

class PoolModel {
 public:
  explicit PoolModel(const ModelSettings& settings);

  // Throws DataError if the balancer breaks a rule.
  ModelStep step();
  // Opens an epoch from what the present servers hold. Call it after making any absent.
  void recover(bool new_leader = false);
  // The same, after an outage of the whole pool, which leaves no plan.
  void resume();
  ModelServer& add_server(size_t lab);
  void scale_cost(double from, double to, double factor) { curve_.scale_cost(from, to, factor); }
  // Puts a galaxy's centre in one of the server's slices. It costs this many even shares of the work.
  void add_nucleus(ServerId server, double shares);

  std::deque<ModelServer>& servers() { return servers_; }
  Balancer& balancer() { return *balancer_; }
  // Of the last step.
  const Plan& plan() const { return plan_; }
  double owned(ServerId server) const;
  double held(ServerId server) const;
  double runs_each() const { return last_.stretches; }

 private:
  // Nanoseconds of a fast core. Everyone must finish the early part before anyone can go on.
  struct Work {
    double early = 0;
    double late = 0;
    double loaded = 0;  // The particles of the slices that it takes over.
  };

  // Of the logarithm of a region's cost.
  struct Drift {
    double so_far = 0;
    double rate = 0;
  };

  double even_share() const { return curve_.count() / static_cast<double>(servers_.size()); }
  void mix_speeds();
  WorkerSet worker_set() const;
  void check(const Plan& plan) const;
  void plan_next();
  void plan_ahead();
  double count_of(size_t slice) const { return static_cast<double>(curve_.count_of(plan_, slice)); }
  void charge_stretches(std::map<ServerId, Work>& work);
  void meet_backups();
  void drift_costs();
  double draw_slowness(size_t index);
  double draw_stall();
  double load_s(const ModelServer& server, double count, double slowness) const;
  void finish(const std::map<ServerId, Work>& work, double total_work);

  ModelSettings settings_;
  std::mt19937_64 random_;
  std::deque<ModelServer> servers_;
  ModelCurve curve_;
  std::vector<Drift> drifts_;
  std::unique_ptr<Balancer> balancer_;
  Plan plan_;
  std::deque<Plan> coming_;
  std::map<ServerId, ServerLoad> loads_;
  std::set<std::pair<ServerId, ServerId>> pairs_;
  std::set<std::pair<SliceId, ServerId>> just_copied_;  // The new backups of the last step.
  ModelStep last_;
  double notice_s_ = 0;  // For how long the servers have known the plan of the coming step.
};

}  // namespace driftwell::balance
