// What each stretch of the curve holds and costs. Costs come from counts of interactions and never from a clock, so an
// expensive region is not mistaken for a slow server.
#pragma once

#include <vector>

#include "balance/balancer.h"

namespace driftwell::balance {

// Runs from `from` to the next bin. Cuts are only ever made between bins.
struct Bin {
  Key from;
  double count = 0;
  double work = 0;   // A step, for its owner.
  double churn = 0;  // Arrivals and departures a particle-step, without those that the balancer caused.
};

// What one server did in a step.
struct Sample {
  ServerId server = 0;
  double work = 0;
  double moving_work = 0;  // The part of `work` that the balancer caused.
  double busy_s = 0;
  double cpu_s = 0;  // Of the whole process, or 0 if it is not known.
};

class CostProfile {
 public:
  CostProfile() = default;
  // One bin a slice, at a guessed cost, until a step has been observed.
  CostProfile(const Plan& plan, const std::vector<double>& counts);

  // Takes the bins from the profiles of a step. Ignores the step unless every slice is reported.
  std::vector<Sample> observe(const Plan& plan, const std::vector<ServerLoad>& loads);

  // Of the last step observed.
  const Plan& last_plan() const { return last_plan_; }
  bool measured() const { return measured_; }
  const std::vector<Bin>& bins() const { return bins_; }

 private:
  double churn_at(const Key& key) const;

  std::vector<Bin> bins_;  // Rising from the zero key.
  Plan last_plan_;
  bool measured_ = false;
};

// Divides bins so that each of the sorted `cuts` starts one. Within a bin, particles are taken to be evenly spread.
std::vector<Bin> divided(const std::vector<Bin>& bins, const std::vector<Key>& cuts);

}  // namespace driftwell::balance
