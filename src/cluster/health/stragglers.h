// Catches a server that turns very slow in the middle of a step. The balancer would hear of it only when the step
// ends, with the next one planned already, so the pool would crawl through two. It is quicker to give the step up and
// open a new epoch, in which the server's backups compute its slices.
#pragma once

#include <array>
#include <set>

#include "base/ids.h"
#include "env/runtime.h"

namespace driftwell {

// How long a server measures its share of a core. Operating systems ration a core in periods of up to 0.1 s.
constexpr Duration kCpuProbeSpan = std::chrono::milliseconds(120);
constexpr double kShareOfAStraggler = 1.0 / 3;  // Of a core, at most.

// Each server watches itself, since only it can tell its own slowness from waiting for others, or from more expensive
// work.
class StragglerDetector {
 public:
  // The pace carries over from the last epoch, as servers often turn slow one after another. Opening is not a step.
  void begin_epoch(RunId run);
  // A step has ended, whose forces cost this server `cost`.
  void end_step(Instant now, double cost);
  // In that step the process had this much CPU time, and the step kept it busy for so long.
  void had_cpu(double cpu_s, double busy_s);
  // A stretch of force work has ended.
  void worked(double cost, double busy_s);
  // The process has just run for this share of `span`. That shows a slowdown which began while it had nothing to do.
  void cpu_probed(double share, Duration span);
  // Cost a second in the last moments of force work, or less if a CPU probe since then rules that out, or 0 before any.
  // A prepare round gathers these, so that one new epoch does for all who turned slow together, and so that a new
  // leader knows whom the last one had benched.
  double force_speed() const { return weight_ > 0 ? weighted_speed_ / weight_ : 0; }
  // Whether that is far below the best that this server has shown in this run.
  bool has_slowed() const;
  // Called at every tick. Time for which the process stood still is not held against it. The rest of that step is, as
  // a very slow server also seems to stand still now and then.
  void tick(Instant now, bool was_paused);
  // Whether a CPU probe's share is that of a straggler. A server that always has little CPU time is none. Nor is
  // one that could still do its work in two usual steps, since most servers wait for half of each.
  bool has_lost_cpu(double share) const;
  // This server had many particles to move, which says nothing about its speed.
  void forgive() { is_forgiven_ = true; }
  // Whether the step has kept this server busy for far too long, or is sure to. True at most once a step.
  bool overdue(double busy_s, double cost_so_far);
  // What `overdue` was told since the last tick, or 0 if the server is not computing.
  double busy_s() const { return busy_s_; }

 private:
  void rest();

  std::array<double, 3> step_s_{};  // The last few, with their waits.
  size_t steps_ = 0;
  RunId run_ = 0;
  bool opening_ = true;
  Instant ended_{};
  Instant ticked_{};
  double paused_s_ = 0;  // In this step.
  double busy_s_ = 0;
  double cost_ = 0;
  double usual_cpu_share_ = 1;
  double usual_cpu_s_ = 0;     // Of a step.
  double weighted_speed_ = 0;  // These two fade together.
  double weight_ = 0;
  double best_speed_ = 0;
  double usual_speed_ = 0;    // Over the last few steps, or 0 if this server has spoken since.
  bool is_forgiven_ = false;  // For the length of this step.
};

// The leader's list of those who say that they are overdue.
class Stragglers {
 public:
  void add(ServerId server, Step step, Instant now);
  // Those for whom the step should be given up now, if any. `finished` is the last step that all have computed.
  std::set<ServerId> take(Instant now, Step finished, size_t worker_set_size);

 private:
  std::set<ServerId> servers_;
  Step step_;
  Instant first_heard_{};
};

}  // namespace driftwell
