// A pool on paper, for testing and measuring the balancer: buckets with counts and costs in place of particles, and
// arithmetic in place of time. It drives a Balancer as the leader does, and checks every plan that it is given.
#pragma once

#include <deque>
#include <map>
#include <random>

#include "balance/balancer.h"

namespace driftwell::balance {

struct ModelSettings {
  size_t servers = 64;
  size_t labs = 8;
  double particles_each = 2e6;
  double speed_spread = 1;  // The fastest server over the slowest.
  double noise = 0.03;      // Every step's time is off by up to this much; on one server in twelve, by four times it.
  double wander = 0;        // Other users' load: the spread of the logarithm of speed, which lingers for a few steps.
  double hot_factor = 1;    // For one server's share of the particles, which moves by its own width in 20 steps.
  uint32_t copies = 2;
  BalanceMode mode = BalanceMode::adaptive;
  uint64_t seed = 1;
};

struct ModelServer {
  ServerTraits traits;
  double speed = 1;  // Over a fast core's.
  bool present = true;
  double hindrance = 0;  // The present value of its wander.
};

struct ModelStep {
  double time_s = 0;
  double ideal_s = 0;   // With no noise and no moves, and all work shared by speed.
  double moved = 0;     // Shares of all particles: those that changed slice because of the plan,
  double copied = 0;    // and those sent to new followers.
  double revise_s = 0;  // Real time taken to observe the step, and to make and check a plan.
};

class PoolModel {
 public:
  explicit PoolModel(const ModelSettings& settings);

  // Throws DataError if the balancer breaks a rule.
  ModelStep step();
  // Opens an epoch from what the present servers hold. Call it after making any absent.
  void recover(bool new_leader = false);
  ModelServer& add_server(size_t lab);
  // Multiplies the cost of the buckets in this part of the curve, given as shares of the buckets.
  void scale_cost(double from, double to, double factor);

  std::deque<ModelServer>& servers() { return servers_; }
  Balancer& balancer() { return *balancer_; }
  // Of the last step.
  const Plan& plan() const { return plan_; }
  double owned(ServerId server) const;
  double held(ServerId server) const;
  // Unbroken runs of the curve, over the servers that own any.
  double runs_each() const;

 private:
  struct Bucket : Piece {
    double place = 0;  // The particles before it.
    SliceId slice = 0;
  };

  // Nanoseconds of a fast core. Everyone must finish the early part before anyone can go on.
  struct Work {
    double early = 0;
    double late = 0;
  };

  void make_buckets();
  double even_share() const { return count_ / static_cast<double>(servers_.size()); }
  Crew crew() const;
  void check(const Plan& plan) const;
  void plan_next();
  void plan_two();
  std::pair<size_t, size_t> buckets_of(size_t slice) const;
  uint64_t count_of(size_t slice) const;
  double cost_now(const Bucket& bucket) const;
  SliceLoad profile(size_t slice) const;
  // Moves the buckets to their slices in `plan_`. Returns the arrivals and departures of each slice.
  std::map<SliceId, double> migrate();
  void finish(const std::map<ServerId, Work>& work, double total_work, ModelStep& result);

  ModelSettings settings_;
  std::mt19937_64 random_;
  std::deque<ModelServer> servers_;
  std::vector<Bucket> buckets_;
  double count_ = 0;
  std::unique_ptr<Balancer> balancer_;
  Plan plan_;
  std::deque<Plan> coming_;
  std::map<ServerId, ServerLoad> loads_;
  double hot_start_ = 0;
};

}  // namespace driftwell::balance
