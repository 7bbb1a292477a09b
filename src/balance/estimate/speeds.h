// The one estimate of each server's speed, from noisy measurements of its steps.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "balance/estimate/cost_profile.h"
#include "balance/params.h"

namespace driftwell::balance {

enum class Fitness {
  fit,
  resting,   // It is too slow to help, and gets no duties.
  on_trial,  // It was too slow, and gets a little work so that it can be measured again.
};

struct SpeedEstimate {
  double speed = kThreadSpeed;  // Work a second.
  double noise = 0;             // The spread of one step's speed, relative to `speed`.
  double error = 0;             // The standard error of `speed`, likewise.
  Fitness fitness = Fitness::fit;
};

// A speed is a running mean. Two steps in a row that are far from the mean replace it. One step is enough, until the
// next is measured, if it is far slower.
class Speeds {
 public:
  // The samples of one step, of which there is at least one.
  void observe(const std::vector<Sample>& samples);
  // Counts as one step at `factor` times the server's speed.
  void slowed(ServerId server, double factor);
  // Takes the speeds that the servers state themselves, where nothing is known or they are slower than was known.
  void adopt_stated_speeds(const WorkerSet& worker_set);

  // One for each server of the worker set. One that joins a measured pool counts as slow until it is measured too.
  std::vector<SpeedEstimate> estimates(const WorkerSet& worker_set) const;
  // Whether enough steps have been seen to tell speeds from noise.
  bool measured() const { return steps_ >= 3; }
  // Returns 0 if the speed is not known.
  double speed(ServerId server) const;

 private:
  struct Record {
    double mean = 0;
    double variance = 0;            // Of the logarithm of one step's speed.
    int samples = 0;                // Since the speed last jumped. With none, the mean is one rough measurement.
    std::optional<double> outlier;  // The last step's speed, if it was far from the mean.
  };

  double noise_of(const Record& record) const;
  void update(Record& record, double speed, bool disturbed) const;
  double typical_thread_speed(const WorkerSet& worker_set) const;

  std::map<ServerId, Record> records_;
  double pool_noise_ = kFirstNoise;  // That of a typical server, which is known long before any one server's own.
  uint64_t steps_ = 0;
};

}  // namespace driftwell::balance
