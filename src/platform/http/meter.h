// Limits how much CPU time each client of the HTTP server can take from the run.
//
// Every token has an account, and so has every network address, for what happens before a token is known. An account is
// a token bucket of CPU seconds. Work is charged after it is done, so the balance can be negative. Whatever is to be
// done for an account in debt waits in that account's queue, where it takes no thread and no CPU time. Only a few of an
// account's requests are worked on at once, which bounds both the debt and the memory that they take.
//
// One search for systems can cost what an account earns in a minute, and so can the sending of one long answer. So each
// of these has a bucket of its own, whose debt holds up only its like. The buckets share the account's income.
//
// Used on the server's thread. The caller passes the time in, and calls `tick` while `needs_ticks` says so.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

namespace driftwell {

enum class Expense { ordinary, search, transfer };

class ClientMeter {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Waiter {
    // A turn is the right to have a request worked on. Whoever is given one must call `end_turn`.
    bool needs_turn = false;
    std::function<void()> start;
    // If set, it is called in place of `start` after a long wait, with the seconds that the debt will last.
    std::function<void(double)> refuse;
    Expense expense = Expense::ordinary;
  };

  // The accounts that are in debt together earn `cores` CPU seconds a second, and none earns more than half of that.
  explicit ClientMeter(double cores) : cores_(cores) {}

  // Starts the waiter at once if it can.
  void enqueue(const std::string& name, Waiter waiter, Time now);
  void end_turn(const std::string& name, Time now);
  // Has no effect unless the run has been computing lately.
  void charge(const std::string& name, double cpu_seconds, Time now, Expense expense = Expense::ordinary);
  size_t waiting(const std::string& name) const;
  // Whether the account has at least half of what it can save up, which no flood leaves it.
  bool is_lightly_used(const std::string& name, Expense expense = Expense::ordinary) const;

  // Once the run has not been computing for a while, nothing can be taken from it, so all debts are dropped.
  void notice_computing(Time now) { last_computing_ = now; }
  void tick(Time now);
  bool needs_ticks() const { return debtors_ > 0 || has_waiters_; }

 private:
  struct Account {
    // All work has ordinary costs too, so it needs that bucket as well as its own.
    double balance_for(Expense expense) const { return std::min(balances[0], balances[static_cast<size_t>(expense)]); }
    double least_balance() const { return std::ranges::min(balances); }

    std::array<double, 3> balances{};  // By expense.
    Time refilled;
    size_t turns = 0;
    std::list<std::pair<Time, Waiter>> queue;  // With the time of arrival, oldest first.
  };

  bool is_run_idle(Time now) const;
  double rate() const;
  Account& open(const std::string& name, Time now);
  void refill(Account& account, Time now) const;
  void start_waiters(Account& account);
  void refuse_late_waiters(Account& account, Time now);

  const double cores_;
  std::map<std::string, Account> accounts_;  // `tick` drops those that are like new.
  size_t debtors_ = 0;                       // As counted by the last tick, and at least 1 if there is any.
  bool has_waiters_ = false;
  std::optional<Time> last_computing_;
};

}  // namespace driftwell
