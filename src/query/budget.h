// The share of a server's CPU that queries may take. They run at ordinary priority, so that they start at once even on
// one busy core, and are held to their share by a bucket of CPU seconds that refills at a fixed rate.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>

#include "proto/query_tasks.pb.h"
#include "query/watch.h"

namespace driftwell {

// Any thread.
class Budget {
 public:
  using Urgency = pb::QueryTask::Urgency;

  Budget(const ViewWatch& watch, unsigned threads, double cpu_share);

  // Runs `work`, which should be short, when it is this user's turn: small before large, and then whoever has used
  // least of late. Throws a 429 if the queue is too long or the deadline passes.
  void take_turn(const std::string& user, Urgency urgency, Instant deadline, const std::function<void()>& work);

  // Charges the CPU time that this thread has used since it was last charged.
  void charge(const std::string& user);
  // Charges for a packet sent or received, whose cost falls on other threads. Never waits.
  void charge_packet(size_t bytes);
  // All that has been charged, in CPU seconds.
  double spent();

 private:
  struct Waiter {
    const std::string& user;
    Urgency urgency;
    bool small;
    Instant since;
  };

  void begin_turn(const Waiter& waiter, Instant deadline);
  void end_turn(const std::string& user, bool small);
  void refill();
  void spend(double cost);
  bool may_start(const Waiter& waiter) const;
  double usage_of(const std::string& user) const;

  const ViewWatch& watch_;
  const unsigned threads_;
  const double rate_;      // CPU seconds a second.
  const double capacity_;  // CPU seconds.

  std::atomic<uint64_t> packets_ns_ = 0;  // Not yet taken from the balance.
  std::mutex mutex_;
  std::condition_variable changed_;
  double balance_;
  double spent_ = 0;
  Instant refilled_{};
  std::map<std::string, double> usage_;  // CPU seconds, fading.
  std::list<Waiter> waiters_;
  unsigned running_small_ = 0;
  unsigned running_large_ = 0;
};

// Keeps the parallel loops within `work` on this thread, where they are charged for, and off the compute threads.
void run_serially(const std::function<void()>& work);

}  // namespace driftwell
