// Connects one request to the meter and to its caller's limits, for the server's thread and for the handler's.
#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "platform/http/caller_limits.h"
#include "platform/http/http_threads.h"
#include "platform/http/meter.h"

namespace driftwell {

// Measures the calling thread's CPU time.
class CpuStopwatch {
 public:
  CpuStopwatch() { lap(); }

  // The CPU seconds since the last lap.
  double lap();

 private:
  double cpu_seconds_ = 0;
};

// Drives a ClientMeter with the real clock. Used on the server's thread, except for `run_is_computing`.
class RunningMeter {
 public:
  RunningMeter(boost::asio::io_context& context, double cores, std::function<bool()> run_is_computing,
               std::function<bool()> step_is_late)
      : meter_(cores),
        run_is_computing_(std::move(run_is_computing)),
        step_is_late_(std::move(step_is_late)),
        timer_(context) {}

  bool run_is_computing() const { return run_is_computing_ && run_is_computing_(); }
  void enqueue(const std::string& account, ClientMeter::Waiter waiter);
  // Calls `start` at once, unless the step is late. While it is, one such waiter starts in each tick.
  void give_way_to_late_step(std::function<void()> start);
  void end_turn(const std::string& account);
  void charge(const std::string& account, double cpu_seconds, Expense expense = Expense::ordinary);
  size_t waiting(const std::string& account) const { return meter_.waiting(account); }
  bool is_lightly_used(const std::string& account, Expense expense) const {
    return meter_.is_lightly_used(account, expense);
  }
  // For the price of bytes, which each tick measures.
  void count_sent(uint64_t bytes) { bytes_sent_ += bytes; }
  void tick();
  // Lets the server's thread run out of work.
  void stop();

 private:
  // Returns the time.
  ClientMeter::Time look_at_run();
  bool step_is_late() const { return step_is_late_ && step_is_late_(); }
  void start_those_that_gave_way();
  void tick_later();

  ClientMeter meter_;
  const std::function<bool()> run_is_computing_;
  const std::function<bool()> step_is_late_;
  std::deque<std::function<void()>> giving_way_;
  boost::asio::steady_timer timer_;
  std::optional<CpuStopwatch> since_tick_;
  uint64_t bytes_sent_ = 0;  // In that time.
  bool tick_due_ = false;
  bool stopped_ = false;
};

// All methods may be called from any thread.
class MeteredRequest final : public RequestBudget {
 public:
  // Takes over a turn of `account`. An empty name means that the caller is not metered.
  MeteredRequest(RunningMeter& meter, std::shared_ptr<HttpInbox> inbox, std::shared_ptr<CallerLimits> limits,
                 Caller caller, std::string account, Expense expense);
  ~MeteredRequest() override;

  void reserve_answer(uint64_t bytes, const Cancellation& cancellation) override;
  void charge(double cpu_seconds) override { charge_as(expense_, cpu_seconds); }
  void end_turn() override;

  // For a stream's work. A download may use all the time in which the step waits for other servers.
  void charge_if_computing(double cpu_seconds) {
    charge_as(Expense::transfer, meter_.run_is_computing() ? cpu_seconds : 0);
  }
  // Counts the finished answer in place of what was reserved for it. Throws a 429 if it does not fit.
  CallerLimits::Reservation count_answer(uint64_t bytes);

 private:
  void charge_as(Expense expense, double cpu_seconds);

  RunningMeter& meter_;  // It outlives the handlers' threads, and the inbox drops work once it has gone.
  const std::shared_ptr<HttpInbox> inbox_;
  const std::shared_ptr<CallerLimits> limits_;
  const Caller caller_;
  const std::string account_;
  const Expense expense_;
  std::atomic<bool> has_turn_;
  std::mutex mutex_;
  CallerLimits::Reservation planned_answer_;
};

}  // namespace driftwell
