// A model of one server's only core, for simulations that ask how long things take. The network's work comes first,
// and the step's jobs get what is left. A slow server is stopped and continued every 20 ms, as bench/throttle.py does
// it, so its loop is slow too.
#pragma once

#include <array>

#include "env/network.h"
#include "tests/sim/timeline.h"

namespace driftwell::sim {

class Core {
 public:
  explicit Core(Timeline& timeline);

  // The core on which a job is running now, or null.
  static Core* current() { return current_; }
  // The present compute job, or else the next, takes this much more CPU time.
  void spend(double cpu_s) { owed_s_ += cpu_s; }
  // The same job needs memory for this many particles. Memory that is used for the first time is slow.
  void hold(double particles);

  // The server sends or receives a packet of this size. Returns how long that takes, with the wait for its lane.
  Duration carry(Lane lane, double bytes);
  // Queries keep the core busy for this much CPU time, beside the step.
  void answer_queries(double cpu_s);
  // How long the loop must wait until it can run.
  Duration time_until_running() const;

  // Runs a compute job at once, and `done` when the core would have finished it.
  void run(const Task& job, Task done, Timeline::Actor& actor);
  Duration cpu_time() const;

  // What the protocol costs beside the steps' work, in seconds of CPU time.
  struct Upkeep {
    double packets_s = 0;  // By the model.
    // These are measured on the computer that runs the simulation, so they must not affect it.
    double loop_s = 0;
    double planning_s = 0;
  };
  // Runs the task, and returns the real CPU time that it took.
  static double measure(const Task& task);

  Upkeep upkeep;
  double speed = 1;
  double slowness = 1;  // Jobs take this many times their CPU time, as on a crowded host.
  // Before Linux 6.12 a server cannot ask that its loop runs first, and a slow one stands still for much longer.
  bool has_old_scheduler = false;
  // Runs once, when the present compute job ends.
  Task on_job_end;

 private:
  void work_off(double cpu_s, Task done, Timeline::Actor& actor);
  Duration network_time_so_far() const;
  void maybe_stall(Duration span);

  static inline Core* current_ = nullptr;

  Timeline& timeline_;
  Duration phase_;  // Of its stops.
  double owed_s_ = 0;
  double used_s_ = 0;
  double most_particles_ = 0;
  bool uses_new_memory_ = false;
  std::array<Instant, kLanes> lane_free_{};
  Duration network_time_{};  // With what is still to come.
  Instant queries_until_{};
  Instant stalled_until_{};
};

}  // namespace driftwell::sim
