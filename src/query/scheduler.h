// Decides when each piece of query work runs on this server.
//
// Time in which the step waits for other servers is free, and queries may have all of it. While the step computes,
// they get a fixed share of the CPU, with what they send counted in. Small work has its own queue and its own savings,
// so it passes wide work. Bulk work may use only a part of the share. Within a queue, users take turns by estimated
// cost (self-clocked fair queueing, Golestani 1994). Nothing is ever refused here: a query has been admitted once, by
// the server that took it from the client.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <set>
#include <string>

#include "env/lifetime.h"
#include "env/runtime.h"
#include "proto/query_tasks.pb.h"

namespace driftwell {

enum class WorkClass { small, wide, bulk, indexing };
WorkClass class_of(pb::QueryTask::Urgency urgency);

struct QueryWork {
  WorkClass work_class = WorkClass::wide;
  std::string user;
  double estimated_seconds = 0;
  bool metered = true;
  // Asked on the loop just before the work would start. If it says no, neither `run` nor `done` is called.
  std::function<bool()> is_wanted;
  // Runs off the loop, and must not throw. Returns how many bytes the network will have to carry because of it.
  std::function<uint64_t()> run;
  Task done;  // Runs on the loop.
};

// Used on the loop.
class QueryScheduler {
 public:
  // While the step computes, queries get `share` of the `threads`.
  QueryScheduler(Clock& clock, Executor& executor, unsigned threads, double share);

  void submit(QueryWork work);
  // For how long the oldest unfinished work of that class has been here.
  Duration delay(WorkClass work_class) const;
  // Counts what a query has cost outside these queues: CPU time, and bytes that were sent.
  void charge(WorkClass work_class, double cpu_seconds, uint64_t bytes);

  struct Usage {
    double cpu_seconds = 0;
    double seconds_from_run = 0;  // The part that was spent while the step was computing.
  };
  // Since the server started. Any thread.
  Usage usage() const { return {cpu_seconds_, seconds_from_run_}; }

 private:
  struct Waiting {
    QueryWork work;
    Instant since{};
  };
  struct FairQueue {
    std::multimap<double, Waiting> waiting;  // By the virtual time at which each would finish.
    std::multiset<Instant> arrivals;         // Of the waiting and the running work.
    std::map<std::string, double> last_finish;
    double virtual_time = 0;
    bool running = false;
  };

  void dispatch();
  void start(WorkClass work_class, Waiting next);
  bool may_start(WorkClass work_class) const;
  void refill();
  void spend(WorkClass work_class, double seconds, double share_from_run);

  Clock& clock_;
  Executor& executor_;
  const double threads_;
  const double rate_;  // CPU seconds a second.
  std::array<FairQueue, 4> queues_;

  // Token buckets, in CPU seconds. All work is charged to the first, but small work waits only for its own, and bulk
  // work for both. Work is charged after it has run, so they can be negative, and no debt is forgiven.
  double balance_ = 0;
  double small_balance_ = 0;
  double bulk_balance_ = 0;
  Instant refilled_{};
  bool recheck_due_ = false;

  std::atomic<double> cpu_seconds_ = 0;
  std::atomic<double> seconds_from_run_ = 0;
  Lifetime lifetime_;
};

// Keeps the parallel loops within `work` on this thread, where they are charged for, and off the compute threads.
void run_serially(const Task& work);

}  // namespace driftwell
