// How fast each server is, from noisy accounts of its steps, and which servers are too slow to be given work.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "balance/cost_profile.h"

namespace driftwell::balance {

// Speeds are work a second.
struct Rating {
  double speed = 0;      // What the server has shown over several steps.
  double speed_now = 0;  // Lower, if its last step was far slower.
  double noise = 0;      // The spread of one step's speed, relative to it.
  double doubt = 0;      // The relative error that `speed` may well have.
  bool benched = false;  // Too slow to help.
};

class Speeds {
 public:
  Speeds();

  // There is at least one account.
  void observe(const std::vector<Account>& accounts);
  void slowed(ServerId server, double factor);
  // Takes the servers' own accounts of their speed, where nothing is known or they are much slower than was known.
  void hear(const WorkerSet& worker_set);

  // One for each of the worker set. A server that has not been measured is taken to have typical threads.
  std::vector<Rating> rate(const WorkerSet& worker_set);
  // Whether enough steps have been seen to tell speeds from noise.
  bool acquainted() const;
  // 0 if not known.
  double speed(ServerId server) const;

 private:
  struct Record {
    double speed = 0;
    double variance = 0;            // Of the logarithm of one step's speed.
    double trend = 0;               // The mean of its last few errors.
    int steps = 0;                  // Observed since the speed last jumped.
    std::optional<double> outlier;  // The last step's speed, if it was far from `speed`.
    bool had_time = false;          // It finished its last step long before the others.
    uint64_t last_seen = 0;
    uint64_t benched_until = 0;
    uint64_t next_rest = 0;  // How long it will sit out if its trial fails. 0 unless it has been benched.
  };

  static bool is_alarming(const Record& record);
  // The spread of the logarithm of one step's speed.
  double noise_of(const Record& record) const;
  void update(Record& record, double speed, bool disturbed) const;
  double typical_thread_speed(const WorkerSet& worker_set) const;
  void review_bench(const WorkerSet& worker_set, double typical_thread);

  std::map<ServerId, Record> records_;
  double pool_noise_ = 0;  // That of a typical server, which is known long before any one server's own.
  uint64_t step_ = 0;      // Counts observations.
};

}  // namespace driftwell::balance
