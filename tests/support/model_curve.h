// The particles of the model pool: buckets along the curve, each with a count, a cost and a rate of migration.
#pragma once

#include <map>
#include <random>

#include "balance/balancer.h"

namespace driftwell::balance {

double uniform(std::mt19937_64& random, double low, double high);

enum class Landscape {
  flat,
  rolling,   // Cost a particle wanders over a factor of two, on the scales of a slice and of several servers.
  galaxies,  // It wanders less, but in two dense cores particles are twice as expensive and migrate far more.
};

struct CurveSettings {
  double count = 0;
  double share = 0;  // One server's particles.
  Landscape landscape = Landscape::rolling;
  double hot_factor = 1;  // For one share of the particles, which moves by its own width in 20 steps.
};

class ModelCurve {
 public:
  ModelCurve() = default;
  ModelCurve(const CurveSettings& settings, std::mt19937_64& random);

  double count() const { return count_; }
  std::vector<Key> sample() const;
  uint64_t count_of(const Plan& plan, size_t slice) const;
  // With the migrants that the slice has if its cuts stand still.
  SliceLoad load_of(const Plan& plan, size_t slice) const;

  // Multiplies the cost of the buckets in this part of the curve, given as shares of the buckets.
  void scale_cost(double from, double to, double factor);
  // One bucket costs this much more. It begins after this many particles, and jumps by a few buckets in each step.
  void set_nucleus(double place, double cost) { nucleus_ = {place, cost}; }
  void move_hot_region();
  // Moves the buckets to their slices. Returns the arrivals and departures of each slice.
  std::map<SliceId, double> migrate(const Plan& plan);

 private:
  struct Bucket : Piece {
    double place = 0;  // The particles before it.
    double churn = 0;
    SliceId slice = 0;
  };

  std::pair<size_t, size_t> buckets_of(const Plan& plan, size_t slice) const;
  double cost_now(const Bucket& bucket) const;

  CurveSettings settings_;
  std::vector<Bucket> buckets_;
  double count_ = 0;
  double hot_start_ = 0;
  struct {
    double place = 0;
    double cost = 0;
    size_t moves = 0;
    const Bucket* bucket = nullptr;
  } nucleus_;
};

}  // namespace driftwell::balance
