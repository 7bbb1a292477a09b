#include "query/budget.h"

#include <tbb/task_arena.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <tuple>

#include "query/http.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr double kBurstSeconds = 1.5;  // For each thread. Enough to rebuild all of a server's slices from their bases.
constexpr double kReserve = 0.2;       // The part of the bucket that only small queries may use.
constexpr double kDeepestDebt = 0.1;   // Of the bucket, so that one dear query does not shut everyone out for long.
constexpr double kUsageFadesSeconds = 10;
constexpr double kSecondsPerByte = 3.5e-9;  // A one-core machine spends 0.45 s to send 64 MB and receive as much.
constexpr size_t kMostWaitingPerUser = 12;
constexpr size_t kMostWaiting = 64;
constexpr auto kSmallAfter = 2s;  // A large query that has waited this long goes with the small ones.
constexpr auto kRecheckEvery = 20ms;

double cpu_seconds_since_last_call() {
  thread_local double last = 0;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const double now = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  return now - std::exchange(last, now);
}

HttpError overloaded() { return {429, "queries have used up their share of the server; try again shortly"}; }

}  // namespace

Budget::Budget(const ViewWatch& watch, unsigned threads, double cpu_share)
    : watch_(watch),
      threads_(std::max(threads, 1U)),
      rate_(threads_ * cpu_share),
      capacity_(threads_ * kBurstSeconds),
      balance_(capacity_) {}

void Budget::take_turn(const std::string& user, Urgency urgency, Instant deadline, const std::function<void()>& work) {
  if (urgency == pb::QueryTask::UNMETERED) {
    work();
    cpu_seconds_since_last_call();
    return;
  }
  const bool small = urgency == pb::QueryTask::SMALL;
  begin_turn({user, small, watch_.now()}, urgency, deadline);
  try {
    work();
  } catch (...) {
    end_turn(user, small);
    throw;
  }
  end_turn(user, small);
}

void Budget::begin_turn(const Waiter& waiter, Urgency urgency, Instant deadline) {
  std::unique_lock lock(mutex_);
  refill();
  const auto of_this_user = [&](const Waiter& other) { return other.user == waiter.user; };
  const auto own = static_cast<size_t>(std::count_if(waiters_.begin(), waiters_.end(), of_this_user));
  const bool crowded = own >= kMostWaitingPerUser || (own > 0 && waiters_.size() >= kMostWaiting);
  if (crowded && urgency != pb::QueryTask::BULK && balance_ < kReserve * capacity_) throw overloaded();

  const auto place = waiters_.insert(waiters_.end(), waiter);
  bool started = false;
  while (!(started = may_start(*place)) && watch_.now() < deadline && !watch_.stopped()) {
    changed_.wait_for(lock, kRecheckEvery);
    refill();
  }
  waiters_.erase(place);
  changed_.notify_all();
  if (!started) throw overloaded();
  ++(waiter.small ? running_small_ : running_large_);
}

void Budget::end_turn(const std::string& user, bool small) {
  charge(user);
  const std::lock_guard lock(mutex_);
  --(small ? running_small_ : running_large_);
  changed_.notify_all();
}

void Budget::charge(const std::string& user, size_t bytes) {
  const double cost = cpu_seconds_since_last_call() + static_cast<double>(bytes) * kSecondsPerByte;
  const std::lock_guard lock(mutex_);
  refill();
  balance_ = std::max(balance_ - cost, -kDeepestDebt * capacity_);
  usage_[user] += cost;
}

void Budget::refill() {
  const double elapsed = seconds(watch_.now() - refilled_);
  refilled_ = watch_.now();
  balance_ = is_at_rest(*watch_.view()) ? capacity_ : std::min(capacity_, balance_ + elapsed * rate_);
  const double fading = std::exp(-elapsed / kUsageFadesSeconds);
  for (auto& [user, used] : usage_) used *= fading;
  std::erase_if(usage_, [](const auto& entry) { return entry.second < 1e-6; });
}

double Budget::usage_of(const std::string& user) const {
  const auto found = usage_.find(user);
  return found == usage_.end() ? 0 : found->second;
}

bool Budget::may_start(const Waiter& waiter) const {
  const Instant now = watch_.now();
  const auto is_urgent = [&](const Waiter& one) { return one.small || now > one.since + kSmallAfter; };
  // One more than the threads, since a turn may be waiting for the disk.
  const auto has_room = [&](const Waiter& one) { return (one.small ? running_small_ : running_large_) <= threads_; };
  const auto rank = [&](const Waiter& one) { return std::tuple(!is_urgent(one), usage_of(one.user), one.since); };
  if (!has_room(waiter) || balance_ <= (is_urgent(waiter) ? 0 : kReserve * capacity_)) return false;
  return std::none_of(waiters_.begin(), waiters_.end(),
                      [&](const Waiter& other) { return has_room(other) && rank(other) < rank(waiter); });
}

void run_serially(const std::function<void()>& work) { tbb::task_arena(1).execute(work); }

}  // namespace driftwell
