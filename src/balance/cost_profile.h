// What each stretch of the curve holds and costs, whoever computes it.
#pragma once

#include <vector>

#include "balance/balancer.h"

namespace driftwell::balance {

// Runs from `from` to the next cell. Cuts are only ever made between cells.
struct Cell {
  Key from;
  double count = 0;
  double work = 0;   // A step, for its owner.
  double churn = 0;  // Arrivals and departures a particle-step, without those that the balancer caused.
};

// What one server did in a step.
struct Account {
  ServerId server = 0;
  double work = 0;
  double moving = 0;  // The part of `work` that the balancer caused.
  double busy_s = 0;
};

class CostProfile {
 public:
  CostProfile() = default;
  // One cell a slice, at a guessed cost, until a step has been observed.
  CostProfile(const Plan& plan, const std::vector<double>& counts);

  // Takes the cells from the profiles of a step. Ignores the step unless every slice is reported.
  std::vector<Account> observe(const Plan& plan, const std::vector<ServerLoad>& loads);

  bool measured() const { return measured_; }
  const std::vector<Cell>& cells() const { return cells_; }

 private:
  double churn_at(const Key& key) const;

  std::vector<Cell> cells_;  // Rising from the zero key.
  Plan last_plan_;
  bool measured_ = false;
};

// Divides cells so that each of the sorted `cuts` starts one. Within a cell, particles are taken to be evenly spread.
std::vector<Cell> divided(const std::vector<Cell>& cells, const std::vector<Key>& cuts);

}  // namespace driftwell::balance
