#include "tests/sim/core.h"

#include <algorithm>
#include <ctime>

namespace driftwell::sim {
namespace {

// These were measured on one-core virtual machines. journal/decisions/false-alarms.md has the stalls.
constexpr Duration kThrottlePeriod = 20ms;
constexpr double kPacketS = 30e-6;      // At each end.
constexpr double kByteS = 5e-9;         // Likewise.
constexpr double kNewMemoryS = 0.2e-6;  // For each particle.
constexpr double kShareOfQueries = 0.35;
constexpr Duration kLongestTurn = 50ms;  // A job's progress is reckoned at least this often.

// While a slow server computes, its loop now and then gets no turn. These are lengths at a tenth of full speed.
constexpr Duration kShortestStall = 400ms, kLongestStall = 900ms, kLongestOldStall = 4s;
constexpr Duration kStallEveryOnNewMemory = 2s, kStallEvery = 100s;

Duration from_seconds(double time_s) { return std::chrono::ceil<Duration>(std::chrono::duration<double>(time_s)); }

}  // namespace

Core::Core(Timeline& timeline) : timeline_(timeline), phase_(timeline.chance.between(0ms, kThrottlePeriod)) {}

double Core::measure(const Task& task) {
  const auto cpu_time_s = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  };
  const double before_s = cpu_time_s();
  task();
  return cpu_time_s() - before_s;
}

void Core::hold(double particles) {
  constexpr double kSlack = 1.1;
  if (particles <= kSlack * most_particles_) return;
  spend(kNewMemoryS * (particles - std::exchange(most_particles_, particles)));
  uses_new_memory_ = true;
}

// A packet holds up those of its own lane and of all less urgent ones.
Duration Core::carry(Lane lane, double bytes) {
  const double cpu_s = kPacketS + kByteS * bytes;
  const Duration time = from_seconds(cpu_s / speed);
  const Instant now = timeline_.now();
  used_s_ += cpu_s;
  upkeep.packets_s += cpu_s;
  network_time_ += time;
  const auto own = static_cast<size_t>(lane);
  for (size_t each = own; each < kLanes; ++each) lane_free_[each] = std::max(lane_free_[each], now) + time;
  return lane_free_[own] - now;
}

Duration Core::network_time_so_far() const {
  return network_time_ - std::max(lane_free_.back() - timeline_.now(), Duration{});
}

void Core::answer_queries(double cpu_s) {
  used_s_ += cpu_s;
  queries_until_ = std::max(queries_until_, timeline_.now()) + from_seconds(cpu_s / speed / kShareOfQueries);
}

Duration Core::time_until_running() const {
  const Instant now = timeline_.now();
  if (now < stalled_until_) return stalled_until_ - now;
  const Duration into_period = (now + phase_) % kThrottlePeriod;
  return seconds(into_period) < speed * seconds(kThrottlePeriod) ? Duration{} : kThrottlePeriod - into_period;
}

Duration Core::cpu_time() const { return from_seconds(used_s_); }

void Core::run(const Task& job, Task done, Timeline::Actor& actor) {
  constexpr double kShortestJobS = 50e-6;
  constexpr double kNoise = 0.15;
  current_ = this;
  job();
  current_ = nullptr;
  const double luck = 1 + kNoise * (2 * timeline_.chance.fraction() - 1);
  const double cpu_s = kShortestJobS + luck * slowness * std::exchange(owed_s_, 0);
  used_s_ += cpu_s;
  const auto end = [this, done = std::move(done), on_end = std::exchange(on_job_end, {})] {
    uses_new_memory_ = false;
    if (on_end) on_end();
    done();
  };
  work_off(cpu_s, end, actor);
}

void Core::work_off(double cpu_s, Task done, Timeline::Actor& actor) {
  constexpr double kNegligibleS = 1e-6;
  constexpr Duration kShortestTurn = 50us;
  if (cpu_s < kNegligibleS) return done();
  const double rate = speed * (timeline_.now() < queries_until_ ? 1 - kShareOfQueries : 1);
  const Duration behind_network = std::max(lane_free_.back() - timeline_.now(), Duration{});
  const Duration turn = std::clamp(behind_network + from_seconds(cpu_s / rate), kShortestTurn, kLongestTurn);
  maybe_stall(turn);
  auto next = [=, this, &actor, before = network_time_so_far(), done = std::move(done)]() mutable {
    const Duration own = std::max(turn - (network_time_so_far() - before), Duration{});
    work_off(cpu_s - rate * seconds(own), std::move(done), actor);
  };
  timeline_.after(turn, std::move(next), &actor);
}

void Core::maybe_stall(Duration span) {
  if (speed >= 1 || timeline_.now() < stalled_until_) return;
  if (!timeline_.chance.happens(seconds(span) / seconds(uses_new_memory_ ? kStallEveryOnNewMemory : kStallEvery)))
    return;
  const Duration longest = has_old_scheduler && uses_new_memory_ ? kLongestOldStall : kLongestStall;
  const double scale = (1 / speed - 1) / 9;
  stalled_until_ = timeline_.now() + from_seconds(scale * seconds(timeline_.chance.skewed(kShortestStall, longest)));
}

}  // namespace driftwell::sim
