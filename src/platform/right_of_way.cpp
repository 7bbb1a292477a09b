#include "platform/right_of_way.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckEvery = 1ms;  // A check takes two or three system calls.
constexpr Duration kLookAgainAfter = 25ms;

}  // namespace

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::duration_cast<Duration>(std::chrono::seconds(time.tv_sec) +
                                              std::chrono::nanoseconds(time.tv_nsec));
}

Duration RightOfWay::unrelieved(Instant now) const {
  const Duration change = is_computing_ ? now - changed_ : -times_step(now - changed_);
  return std::clamp(unrelieved_ + change, Duration{}, 2 * kLongestPause);
}

void RightOfWay::set_computing(bool is_computing, Instant now) {
  unrelieved_ = unrelieved(now);
  changed_ = now;
  is_computing_ = is_computing;
  // Work that cannot stop often may have run far ahead. The others must not wait for that in step after step.
  if (unrelieved_ == Duration{}) shared_turn_ = {};
}

Duration RightOfWay::next_turn(bool is_awaited, Duration last_turn, Duration used, Duration step_cpu) {
  const Duration turn =
      std::max(is_awaited ? last_turn : shared_turn_, step_cpu - times_step(kPiece)) + times_step(used);
  if (!is_awaited) shared_turn_ = turn;
  return turn;
}

bool RightOfWay::may_run(bool is_awaited, Duration turn, Duration step_cpu, Instant now, bool is_late) const {
  if (!competes(step_cpu)) return true;
  return step_cpu >= turn && (is_awaited || unrelieved(now) >= (is_late ? 2 : 1) * kLongestPause);
}

void StepGate::watch_this_thread() {
  if (clockid_t id{}; ::pthread_getcpuclockid(::pthread_self(), &id) == 0) step_clock_ = id;
}

Precedence StepGate::precedence_of(const Waiter& waiter) const {
  return std::min(waiter.precedence.load(), is_late_ ? waiter.most_if_late : Precedence::urgent);
}

void StepGate::step_job_began() {
  const std::lock_guard lock(mutex_);
  if (++step_jobs_ == 1) rule_.set_computing(true, clock_.now());
}

void StepGate::step_job_ended() {
  const std::lock_guard lock(mutex_);
  if (--step_jobs_ > 0) return;
  rule_.set_computing(false, clock_.now());
  step_waits_.notify_all();
}

void StepGate::open() {
  is_open_ = true;
  step_waits_.notify_all();
}

void StepGate::pass(Waiter& waiter) {
  if (is_open_ || clock_.now() - waiter.checked < kCheckEvery) return;
  const Duration cpu_time = clock_.thread_cpu_time();
  const Duration used = cpu_time - std::exchange(waiter.cpu_time, cpu_time);
  // The kernel often switches threads as a CPU clock is read. The loop needs the lock, so it must not be held then.
  Duration step_time = step_cpu();
  std::unique_lock lock(mutex_);
  const Precedence precedence = precedence_of(waiter);
  const bool was_awaited = precedence != Precedence::none;
  const bool has_competed = waiter.was_computing && rule_.competes(step_time) && precedence != Precedence::urgent;
  const Duration turn = rule_.next_turn(was_awaited, waiter.turn, has_competed ? used : Duration{}, step_time);
  if (was_awaited) waiter.turn = turn;
  const auto may_run = [&] {
    const Precedence present = precedence_of(waiter);
    if (present == Precedence::urgent) return true;
    const bool is_awaited = present != Precedence::none;
    return rule_.may_run(is_awaited, is_awaited ? waiter.turn : turn, step_time, clock_.now(), is_late_);
  };
  while (!is_open_ && !may_run()) {
    const bool has_timed_out = step_waits_.wait_for(lock, kLookAgainAfter) == std::cv_status::timeout;
    lock.unlock();
    const Duration before = std::exchange(step_time, step_cpu());
    lock.lock();
    if (has_timed_out && step_time == before) rule_.notice_standstill(step_time);
  }
  waiter.was_computing = rule_.competes(step_time);
  waiter.checked = clock_.now();
}

}  // namespace driftwell
