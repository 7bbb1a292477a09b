#include "query/scheduler.h"

#include <tbb/task_arena.h>

#include <algorithm>

#include "query/params.h"

namespace driftwell {
namespace {

using namespace query_params;

constexpr std::array kClasses{WorkClass::small, WorkClass::wide, WorkClass::bulk, WorkClass::indexing};
constexpr std::array kQueueOfClass{Queue::small_queries, Queue::wide_queries, Queue::bulk_queries, Queue::indexing};

size_t index_of(WorkClass work_class) { return static_cast<size_t>(work_class); }

}  // namespace

QueryScheduler::QueryScheduler(Clock& clock, Executor& executor, unsigned threads, double share)
    : clock_(clock), executor_(executor), threads_(std::max(threads, 1U)), rate_(threads_ * share) {}

void QueryScheduler::submit(QueryWork work) {
  FairQueue& queue = queues_[index_of(work.work_class)];
  double& finish = queue.last_finish[work.user];
  finish = std::max(finish, queue.virtual_time) + work.estimated_seconds;
  const Instant now = clock_.now();
  queue.arrivals.insert(now);
  queue.waiting.emplace(finish, Waiting{std::move(work), now});
  dispatch();
}

Duration QueryScheduler::delay(WorkClass work_class) const {
  const FairQueue& queue = queues_[index_of(work_class)];
  return queue.arrivals.empty() ? Duration{} : clock_.now() - *queue.arrivals.begin();
}

void QueryScheduler::charge(WorkClass work_class, double cpu_seconds, uint64_t bytes) {
  const double cost = cpu_seconds + static_cast<double>(bytes) * kSecondsPerByteSent;
  spend(work_class, cost, executor_.is_busy(Queue::compute) ? 1 : 0);
}

void QueryScheduler::dispatch() {
  refill();
  bool is_held_back = false;
  for (const WorkClass work_class : kClasses) {
    FairQueue& queue = queues_[index_of(work_class)];
    while (!queue.running && !queue.waiting.empty()) {
      const auto& [finish, first] = *queue.waiting.begin();
      if (first.work.is_wanted && !first.work.is_wanted()) {
        queue.arrivals.erase(queue.arrivals.find(first.since));
        queue.waiting.erase(queue.waiting.begin());
      } else if (may_start(work_class) || !first.work.metered) {
        queue.virtual_time = finish;
        start(work_class, std::move(queue.waiting.extract(queue.waiting.begin()).mapped()));
      } else {
        is_held_back = true;
        break;
      }
    }
    if (queue.arrivals.empty()) queue.last_finish.clear();
  }
  if (!is_held_back || std::exchange(recheck_due_, true)) return;
  clock_.after(kRecheckEvery, lifetime_.guard([this] {
    recheck_due_ = false;
    dispatch();
  }));
}

bool QueryScheduler::may_start(WorkClass work_class) const {
  if (!executor_.is_busy(Queue::compute)) return true;
  if (work_class == WorkClass::small) return small_balance_ > 0;
  return balance_ > 0 && (work_class != WorkClass::bulk || bulk_balance_ > 0);
}

void QueryScheduler::start(WorkClass work_class, Waiting next) {
  queues_[index_of(work_class)].running = true;
  const auto cost = std::make_shared<double>();
  const auto job = [&clock = clock_, run = std::move(next.work.run), cost] {
    const Duration before = clock.thread_cpu_time();
    run_serially([&] { *cost = static_cast<double>(run()) * kSecondsPerByteSent; });
    *cost += seconds(clock.thread_cpu_time() - before);
  };
  const bool was_computing = executor_.is_busy(Queue::compute);
  const auto finish = [this, work_class, cost, was_computing, since = next.since, metered = next.work.metered,
                       done = std::move(next.work.done)] {
    FairQueue& queue = queues_[index_of(work_class)];
    queue.running = false;
    queue.arrivals.erase(queue.arrivals.find(since));
    const bool is_computing = executor_.is_busy(Queue::compute);
    if (metered) spend(work_class, *cost, (was_computing ? 0.5 : 0) + (is_computing ? 0.5 : 0));
    if (done) done();
    dispatch();
  };
  executor_.submit(kQueueOfClass[index_of(work_class)], job, lifetime_.guard(finish));
}

void QueryScheduler::refill() {
  const Instant now = clock_.now();
  const double earned = rate_ * seconds(now - std::exchange(refilled_, now));
  balance_ = std::min(balance_ + earned, threads_ * kWideBurstSeconds);
  small_balance_ = std::min(small_balance_ + earned, threads_ * kSmallBurstSeconds);
  bulk_balance_ = std::min(bulk_balance_ + earned * kBulkPartOfShare, threads_ * kWideBurstSeconds);
}

void QueryScheduler::spend(WorkClass work_class, double seconds, double share_from_run) {
  refill();
  cpu_seconds_ += seconds;
  seconds_from_run_ += seconds * share_from_run;
  balance_ -= seconds * share_from_run;
  if (work_class == WorkClass::small) small_balance_ -= seconds * share_from_run;
  if (work_class == WorkClass::bulk) bulk_balance_ -= seconds * share_from_run;
}

WorkClass class_of(pb::QueryTask::Urgency urgency) {
  if (urgency == pb::QueryTask::SMALL) return WorkClass::small;
  return urgency == pb::QueryTask::WIDE ? WorkClass::wide : WorkClass::bulk;
}

void run_serially(const Task& work) {
  thread_local tbb::task_arena this_thread_alone(1);
  this_thread_alone.execute(work);
}

}  // namespace driftwell
