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
constexpr double kDeepestDebt = 0.1;  // Of the bucket, so that one expensive query does not shut everyone out for long.
constexpr double kSmallRunFactor = 4;  // A small run leaves the CPU idle for much of each step.
// The leader of a large pool merges every wide answer, and is given little to compute. Among 600 real machines, 20
// queries a second took about 1.4 times the usual share of it.
constexpr double kServersPerLeadersShare = 200;
constexpr double kMaxLeadersShares = 3;
constexpr double kUsageFadesSeconds = 10;
// For each end. TLS and the kernel were seen to take about 0.3 ms a packet and 10 ms a MB on one-core machines.
constexpr uint64_t kPacketNs = 200'000, kByteNs = 7;
// When the bucket is low. A longer queue would only add to the wait, and to the probes of those who wait.
constexpr size_t kMaxWaitingPerUser = 3;
constexpr size_t kMaxWaiting = 16;
constexpr auto kSmallAfter = 1s;             // A large query that has waited this long goes with the small ones.
constexpr auto kLongestWaitInDebt = 1700ms;  // Long enough to pay off the deepest debt, unless others add to it.
constexpr auto kRecheckEvery = 20ms;

double cpu_seconds_since_last_call() {
  thread_local double last = 0;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const double now = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  return now - std::exchange(last, now);
}

double shares_in(const PoolView& view) {
  if (is_small(view)) return kSmallRunFactor;
  if (view.leader != view.self) return 1;
  return std::min(1 + view.config->members_size() / kServersPerLeadersShare, kMaxLeadersShares);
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
  const bool small = urgency == pb::QueryTask::SMALL || urgency == pb::QueryTask::ADMITTED;
  begin_turn({user, urgency, small, watch_.now()}, deadline);
  try {
    work();
  } catch (...) {
    end_turn(user, small);
    throw;
  }
  end_turn(user, small);
}

void Budget::begin_turn(const Waiter& waiter, Instant deadline) {
  std::unique_lock lock(mutex_);
  refill();
  const auto of_this_user = [&](const Waiter& other) { return other.user == waiter.user; };
  const auto own = static_cast<size_t>(std::count_if(waiters_.begin(), waiters_.end(), of_this_user));
  const bool crowded = own >= kMaxWaitingPerUser || (own > 0 && waiters_.size() >= kMaxWaiting);
  const bool refusable = waiter.urgency == pb::QueryTask::SMALL || waiter.urgency == pb::QueryTask::LARGE;
  if (crowded && refusable && balance_ < kReserve * capacity_) throw overloaded();

  const auto place = waiters_.insert(waiters_.end(), waiter);
  bool started = false;
  while (!(started = may_start(*place)) && watch_.now() < deadline && !watch_.stopped()) {
    changed_.wait_for(lock, kRecheckEvery);
    refill();
    if (refusable && balance_ <= 0 && watch_.now() > waiter.since + kLongestWaitInDebt) break;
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

void Budget::charge(const std::string& user) {
  const double cost = cpu_seconds_since_last_call();
  const std::lock_guard lock(mutex_);
  refill();
  spend(cost);
  usage_[user] += cost;
}

void Budget::charge_packet(size_t bytes) { packets_ns_ += kPacketNs + kByteNs * bytes; }

double Budget::spent() {
  const std::lock_guard lock(mutex_);
  refill();
  return spent_;
}

void Budget::spend(double cost) {
  balance_ = std::max(balance_ - cost, -kDeepestDebt * capacity_);
  spent_ += cost;
}

void Budget::refill() {
  const double elapsed = seconds(watch_.now() - refilled_);
  refilled_ = watch_.now();
  spend(static_cast<double>(packets_ns_.exchange(0)) * 1e-9);
  const ViewPtr view = watch_.view();
  balance_ = is_at_rest(*view) ? capacity_ : std::min(capacity_, balance_ + elapsed * rate_ * shares_in(*view));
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
  const auto is_able = [&](const Waiter& one) {
    return has_room(one) &&
           (one.urgency == pb::QueryTask::ADMITTED || balance_ > (is_urgent(one) ? 0 : kReserve * capacity_));
  };
  return is_able(waiter) && std::none_of(waiters_.begin(), waiters_.end(), [&](const Waiter& other) {
           return is_able(other) && rank(other) < rank(waiter);
         });
}

void run_serially(const std::function<void()>& work) { tbb::task_arena(1).execute(work); }

}  // namespace driftwell
