// Stops the threads of low priority while the step computes, on a machine that has no core to spare for them.
//
// Every server waits for the slowest, so what that one does beside its step delays the whole pool. Niceness is not
// enough. Each such thread takes its own tenth of the core, and under a control group's quota it takes all that it
// wants. So these threads wait here, between pieces of their work (base/give_way.h):
//
// - While the step waits for other servers, they all run freely.
// - While it computes, one for which a client waits is held to a share of the CPU time that the step really gets.
//   Its work may be urgent, though, and is then not held at all, unless the step is late.
// - The others wait for the step's next wait. If it has long left them no time, they take turns at one such share.
#pragma once

#include <atomic>
#include <condition_variable>
#include <ctime>
#include <mutex>
#include <optional>

#include "env/runtime.h"

namespace driftwell {

Duration read_cpu_clock(clockid_t clock);

// The rule itself, without threads or clocks. `step_cpu` is the CPU time that the step's thread has used so far.
class RightOfWay {
 public:
  // A thread may run this far ahead of its share.
  static constexpr Duration kPiece = std::chrono::milliseconds(5);
  // The slowest of 80 one-core servers computes for about this long between its waits. A late step gets twice that.
  static constexpr Duration kLongestPause = std::chrono::seconds(2);

  // The threads together get `share` of the CPU, which is between 0 and 1.
  explicit RightOfWay(double share) : step_per_other_((1 - share) / share) {}

  void set_computing(bool is_computing, Instant now);
  // Whether other work now takes CPU time from the step.
  bool competes(Duration step_cpu) const { return is_computing_ && stands_at_ != step_cpu; }
  // A thread has taken that much CPU time from the step. Returns its next turn. Turns are values of `step_cpu`.
  Duration next_turn(bool is_awaited, Duration last_turn, Duration used, Duration step_cpu);
  // The step's thread has stood at that value for a while, so it is blocked and the CPU is free.
  void notice_standstill(Duration step_cpu) { stands_at_ = step_cpu; }
  bool may_run(bool is_awaited, Duration turn, Duration step_cpu, Instant now, bool is_late = false) const;

 private:
  Duration times_step(Duration other) const { return std::chrono::duration_cast<Duration>(other * step_per_other_); }
  Duration unrelieved(Instant now) const;

  const double step_per_other_;
  bool is_computing_ = false;
  Instant changed_{};
  Duration unrelieved_{};   // At `changed_`: the computing that the step's waits have not made up for.
  Duration shared_turn_{};  // The last that was given to a thread for which nobody waits.
  std::optional<Duration> stands_at_;
};

// Applies that rule to real threads. Any thread.
class StepGate {
 public:
  // What the gate knows of one thread that gives way.
  struct Waiter {
    std::atomic<Precedence> precedence = Precedence::none;
    Precedence most_if_late = Precedence::share;
    Duration turn{};
    Instant checked{};
    Duration cpu_time{};         // At that check,
    bool was_computing = false;  // and whether the step computed then.
  };

  // With a `share` of 1 or more, no thread ever waits.
  StepGate(const Clock& clock, double share) : clock_(clock), is_open_(share >= 1), rule_(share) {}

  // Call it once, on the step's thread, before its first job.
  void watch_this_thread();
  void step_job_began();
  void step_job_ended();
  // Whether the pool will probably wait for this server's step.
  void set_late(bool is_late) { is_late_ = is_late; }
  // Whether other work would now take CPU time from such a step, if it computes.
  bool guards_late_step() const { return is_late_ && !is_open_; }
  Precedence precedence_of(const Waiter& waiter) const;
  // On the waiter's own thread. Returns when it may go on.
  void pass(Waiter& waiter);
  // No thread waits from now on.
  void open();

 private:
  Duration step_cpu() const { return read_cpu_clock(step_clock_); }

  const Clock& clock_;
  std::atomic<bool> is_open_;
  std::atomic<bool> is_late_ = false;
  std::atomic<clockid_t> step_clock_ = CLOCK_PROCESS_CPUTIME_ID;
  std::mutex mutex_;  // Guards all below.
  std::condition_variable step_waits_;
  RightOfWay rule_;
  size_t step_jobs_ = 0;
};

}  // namespace driftwell
