// The one estimate of each server's speed, from noisy measurements of its steps.
#pragma once

#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "balance/estimate/cost_profile.h"
#include "balance/params.h"

namespace driftwell::balance {

enum class Fitness {
  fit,
  resting,   // It is too slow to help, and gets no duties.
  on_trial,  // It was too slow, and gets a little work so that it can be measured again.
};

// Spreads and errors are relative to the speed.
struct SpeedEstimate {
  double speed = kThreadSpeed;          // Work a second, in the coming step.
  double lasting_speed = kThreadSpeed;  // The same, in the long run.
  double noise = 0;                     // The spread of one step's speed around `speed`.
  double wander = 0;                    // The spread of `speed` around `lasting_speed`, as time goes by.
  double error = 0;                     // The standard error of the mean of the steps seen.
  Fitness fitness = Fitness::fit;
  bool is_very_slow = false;  // It rests, or its speed is low enough for that.
  bool has_stalled = false;   // One of its last few steps was alarmingly slow.

  // How far the speed in a later step may be from what is expected now, apart from noise.
  double lasting_error() const { return std::hypot(error, wander); }
};

// A server's lasting speed is a running mean of many steps, and its swing is how far its last few steps were from that.
// The forecast adds as much of the swing as has lately tended to persist, in the whole pool. That is nothing if the
// noise is new in every step, and nearly all on machines that share a host with others.
//
// Two steps in a row that are far from the forecast replace the mean. One step is enough, until the next is measured,
// if it is far slower. It is also enough if the server has lost as much of its CPU time as of its speed.
//
// A resting server is seldom measured, so a wrong rest lasts long. Slow steps alone may come from a stall or from
// queries, and only make a server lend. It rests if it also lacks CPU time, or is too slow to be given any work.
class Speeds {
 public:
  // The samples of one step, of which there is at least one.
  void observe(const std::vector<Sample>& samples);
  // Counts as one step at `factor` times the server's speed.
  void slowed(ServerId server, double factor);
  // Takes the speeds that the servers state themselves, where nothing is known or they are slower than was known.
  // `holders` are the servers that hold any slice.
  void adopt_stated_speeds(const WorkerSet& worker_set, const std::set<ServerId>& holders);
  // Decides who rests. Call it once for each plan after an epoch's first.
  void review_rests(const WorkerSet& worker_set);

  // One for each server of the worker set. One that joins a measured pool counts as slow until it is measured too.
  std::vector<SpeedEstimate> estimates(const WorkerSet& worker_set) const;
  // Whether enough steps have been seen to tell speeds from noise.
  bool measured() const { return steps_ >= 3; }
  // Returns 0 if the speed is not known.
  double speed(ServerId server) const;

 private:
  struct Record {
    double mean = 0;
    double swing = 0;            // In the logarithm of speed.
    double earlier_swing = 0;    // A step before. That was the newest when the next step to be seen was planned.
    double variance = 0;         // Of the logarithm of one step's speed.
    double core_share = 1;       // Its CPU time over its busy time, up to 1. It is lower if the machine is throttled.
    int samples = 0;             // Since the speed last jumped. With none, the mean is one rough measurement.
    uint64_t stalled_until = 0;  // In steps seen.
    std::optional<double> outlier;                    // The last step's speed, if it was far from the mean.
    std::array<double, 2> cores{HUGE_VAL, HUGE_VAL};  // Its CPU time over its busy time, in its last two steps.
    uint64_t unmeasured_plans = 1;                    // Made since it was last measured.
    bool rests = false;
  };

  // A least-squares fit, over all servers and the last steps, of how far a step is from the mean against the swing that
  // was known when it was planned.
  struct SwingFit {
    double count = 0;
    double squares = 0;  // Of the swings.
    double products = 0;
  };

  double forecast(const Record& record) const;
  double noise_of(const Record& record) const;
  // If a lower share of a core explains that the speed has fallen by `drop`, this takes the new speed and returns true.
  bool take_throttling(Record& record, double drop, double core_share) const;
  void update(Record& record, double speed, bool disturbed);
  double typical_thread_speed(const WorkerSet& worker_set) const;

  std::map<ServerId, Record> records_;
  double pool_noise_ = kFirstNoise;  // That of a typical server, which is known long before any one server's own.
  uint64_t steps_ = 0;
  SwingFit fit_;
  double persistence_ = 0;  // The share of a swing that is still there when a plan takes effect.
};

}  // namespace driftwell::balance
