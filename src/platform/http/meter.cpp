#include "platform/http/meter.h"

#include <algorithm>
#include <utility>

#include "platform/http/params.h"

namespace driftwell {

using namespace http_params;

void ClientMeter::enqueue(const std::string& name, Waiter waiter, Time now) {
  Account& account = open(name, now);
  account.queue.emplace_back(now, std::move(waiter));
  start_waiters(account);
  has_waiters_ = has_waiters_ || !account.queue.empty();
}

void ClientMeter::end_turn(const std::string& name, Time now) {
  Account& account = open(name, now);
  --account.turns;
  start_waiters(account);
}

void ClientMeter::charge(const std::string& name, double cpu_seconds, Time now, Expense expense) {
  if (is_run_idle(now)) return;
  Account& account = open(name, now);
  account.balances[static_cast<size_t>(expense)] -= cpu_seconds;
  if (account.least_balance() < 0) debtors_ = std::max<size_t>(debtors_, 1);
}

size_t ClientMeter::waiting(const std::string& name) const {
  const auto found = accounts_.find(name);
  return found == accounts_.end() ? 0 : found->second.queue.size();
}

bool ClientMeter::is_lightly_used(const std::string& name, Expense expense) const {
  const auto found = accounts_.find(name);
  return found == accounts_.end() || found->second.balance_for(expense) >= kBurstSeconds / 2;
}

void ClientMeter::tick(Time now) {
  for (auto& [name, account] : accounts_) {
    refill(account, now);
    if (is_run_idle(now)) {
      for (double& balance : account.balances) balance = std::max(balance, 0.0);
    }
    start_waiters(account);
    refuse_late_waiters(account, now);
  }
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.least_balance() >= kBurstSeconds && entry.second.turns == 0 && entry.second.queue.empty();
  });
  debtors_ = std::ranges::count_if(accounts_, [](const auto& entry) { return entry.second.least_balance() < 0; });
  has_waiters_ = std::ranges::any_of(accounts_, [](const auto& entry) { return !entry.second.queue.empty(); });
}

bool ClientMeter::is_run_idle(Time now) const { return !last_computing_ || now - *last_computing_ > kRunIsIdleAfter; }

double ClientMeter::rate() const {
  return std::max(cores_, kMinCores) / static_cast<double>(std::max<size_t>(debtors_, 2));
}

ClientMeter::Account& ClientMeter::open(const std::string& name, Time now) {
  const auto [entry, is_new] = accounts_.try_emplace(name);
  if (is_new) entry->second = {.balances = {kBurstSeconds, kBurstSeconds, kBurstSeconds}, .refilled = now};
  refill(entry->second, now);
  return entry->second;
}

void ClientMeter::refill(Account& account, Time now) const {
  if (now <= account.refilled) return;
  const std::chrono::duration<double> elapsed = now - account.refilled;
  // The buckets get equal parts, and what does not fit into one goes to the emptier ones.
  std::array fullest_first{&account.balances[0], &account.balances[1], &account.balances[2]};
  std::ranges::sort(fullest_first, [](const double* a, const double* b) { return *a > *b; });
  double income = rate() * elapsed.count();
  double buckets_left = fullest_first.size();
  for (double* balance : fullest_first) {
    const double filled = std::min(*balance + income / buckets_left--, kBurstSeconds);
    income -= filled - std::exchange(*balance, filled);
  }
  account.refilled = now;
}

// A waiter may use the meter when it starts, so the queue is searched afresh each time.
void ClientMeter::start_waiters(Account& account) {
  const auto may_start = [&](const auto& entry) {
    return account.balance_for(entry.second.expense) >= 0 && (!entry.second.needs_turn || account.turns < kMaxTurns);
  };
  while (account.balance_for(Expense::ordinary) >= 0) {
    const auto next = std::ranges::find_if(account.queue, may_start);
    if (next == account.queue.end()) return;
    const Waiter waiter = std::move(next->second);
    account.queue.erase(next);
    if (waiter.needs_turn) ++account.turns;
    waiter.start();
  }
}

void ClientMeter::refuse_late_waiters(Account& account, Time now) {
  const auto is_late = [&](const auto& entry) { return entry.second.refuse && now - entry.first >= kMaxWait; };
  while (true) {
    const auto late = std::ranges::find_if(account.queue, is_late);
    if (late == account.queue.end()) return;
    const Waiter waiter = std::move(late->second);
    account.queue.erase(late);
    waiter.refuse(std::max(-account.balance_for(waiter.expense), 0.0) / rate());
  }
}

}  // namespace driftwell
