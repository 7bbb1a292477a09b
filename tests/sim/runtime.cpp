#include "tests/sim/runtime.h"

#include <algorithm>

namespace driftwell::sim {

Runtime::Runtime(Timeline& timeline, Duration job_time, Task after_job, bool keeps_true_time, Core* core)
    : timeline_(timeline),
      job_time_(job_time),
      after_job_(std::move(after_job)),
      core_(core),
      offset_(timeline.chance.between(1h, 1000h)),
      rate_(keeps_true_time ? 1 : timeline.chance.among({1.0, 1.0, 0.97, 1.03, 0.8, 1.25})) {
  slowness_.fill(1);
}

Instant Runtime::now() const { return offset_ + std::chrono::duration_cast<Duration>(timeline_.now() * rate_); }

void Runtime::after(Duration delay, Task task) {
  // Rounded up, so that the task never finds its own clock early.
  const Duration wait = delay > Duration{} ? std::chrono::ceil<Duration>(delay / rate_) + 1us : Duration{};
  if (!core_) return timeline_.after(wait, std::move(task), &actor_);
  timeline_.after(
      wait, [this, task = std::move(task)]() mutable { run_when_possible(std::move(task)); }, &actor_);
}

void Runtime::run_when_possible(Task task) {
  const Duration wait = core_->time_until_running();
  if (wait > Duration{}) return after(wait, std::move(task));
  Core& core = *core_;  // The task may end the process.
  const double cost_s = Core::measure(task);
  core.upkeep.loop_s += cost_s;
}

void Runtime::submit(Queue queue, Task job, Task done) {
  const auto index = static_cast<size_t>(queue);
  queues_[index].push_back({std::move(job), std::move(done)});
  if (queues_[index].size() == 1) start_next(index);
}

// The time of a write is spent waiting for the disk, and that of any other job on the CPU.
QueueActivity Runtime::activity(Queue queue) {
  const auto index = static_cast<size_t>(queue);
  const bool works =
      is_held_[index] ? hangs_[index] == Hang::spinning : queue != Queue::store && queue != Queue::metadata;
  return {is_busy(queue), ended_jobs_[index], works ? static_cast<uint64_t>(now().count()) : 0};
}

Duration Runtime::time_spun() const {
  return spun_ + std::ranges::count(hangs_, Hang::spinning) * (now() - hangs_changed_);
}

void Runtime::set_hang(Queue queue, Hang hang) {
  spun_ = time_spun();
  hangs_changed_ = now();
  const auto index = static_cast<size_t>(queue);
  hangs_[index] = hang;
  if (std::exchange(is_held_[index], false)) start_next(index);
}

void Runtime::cpu_probe(Duration span, std::function<void(double)> done) {
  after(span, [this, done = std::move(done)] {
    done(core_ ? core_->speed : 1.0 / slowness_[static_cast<size_t>(Queue::compute)]);
  });
}

void Runtime::halt() {
  timeline_.drop(actor_);
  for (auto& queue : queues_) queue.clear();
}

Duration Runtime::duration_of(size_t queue) {
  const bool computes = queue == static_cast<size_t>(Queue::compute);
  const Duration usual =
      computes ? timeline_.chance.between(job_time_ / 4, job_time_) : timeline_.chance.skewed(100us, 30ms);
  return usual * slowness_[queue];
}

// A job has its whole effect at one moment of its time, so that the loop can run both before and after that.
void Runtime::start_next(size_t queue) {
  is_held_[queue] = hangs_[queue] != Hang::none;
  if (is_held_[queue]) return;
  const auto finish = [this, queue] {
    ++ended_jobs_[queue];
    after({}, std::move(queues_[queue].front().done));
    queues_[queue].pop_front();
    if (!queues_[queue].empty()) start_next(queue);
  };
  const bool computes = queue == static_cast<size_t>(Queue::compute);
  if (computes && core_) {
    const auto run = [this, queue, finish] {
      core_->run(std::exchange(queues_[queue].front().work, {}), finish, actor_);
    };
    return timeline_.after({}, run, &actor_);
  }
  const Duration duration = duration_of(queue);
  if (computes || (charges_side_jobs_ && queue >= static_cast<size_t>(Queue::side))) cpu_time_ += duration;
  const Duration until_effect = timeline_.chance.between(Duration{}, duration);
  const auto take_effect = [this, queue, finish, rest = duration - until_effect] {
    const Task work = std::exchange(queues_[queue].front().work, {});
    core_&& queue == static_cast<size_t>(Queue::plan) ? void(core_->upkeep.planning_s += Core::measure(work)) : work();
    timeline_.after(rest, finish, &actor_);
    after_job_();
  };
  timeline_.after(until_effect, take_effect, &actor_);
}

}  // namespace driftwell::sim
