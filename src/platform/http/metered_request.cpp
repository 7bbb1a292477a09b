#include "platform/http/metered_request.h"

#include <ctime>
#include <utility>

#include "env/byte_price.h"

namespace driftwell {

using SteadyClock = std::chrono::steady_clock;

void RunningMeter::enqueue(const std::string& account, ClientMeter::Waiter waiter) {
  meter_.enqueue(account, std::move(waiter), SteadyClock::now());
  tick_later();
}

void RunningMeter::give_way_to_late_step(std::function<void()> start) {
  if (!step_is_late()) return start();
  giving_way_.push_back(std::move(start));
  tick_later();
}

void RunningMeter::start_those_that_gave_way() {
  for (size_t count = step_is_late() ? std::min<size_t>(giving_way_.size(), 1) : giving_way_.size(); count > 0;
       --count) {
    const std::function<void()> start = std::move(giving_way_.front());
    giving_way_.pop_front();
    start();
  }
}

void RunningMeter::end_turn(const std::string& account) { meter_.end_turn(account, SteadyClock::now()); }

void RunningMeter::charge(const std::string& account, double cpu_seconds, Expense expense) {
  if (account.empty() || cpu_seconds == 0) return;
  meter_.charge(account, cpu_seconds, look_at_run(), expense);
  tick_later();
}

void RunningMeter::tick() {
  if (since_tick_) BytePrice::of_process().measured(bytes_sent_, since_tick_->lap());
  since_tick_.emplace();
  bytes_sent_ = 0;
  meter_.tick(look_at_run());
  tick_later();
}

void RunningMeter::stop() {
  stopped_ = true;
  timer_.cancel();
}

ClientMeter::Time RunningMeter::look_at_run() {
  const ClientMeter::Time now = SteadyClock::now();
  if (run_is_computing()) meter_.notice_computing(now);
  return now;
}

void RunningMeter::tick_later() {
  if (stopped_ || (!meter_.needs_ticks() && giving_way_.empty()) || std::exchange(tick_due_, true)) return;
  timer_.expires_after(http_params::kMeterTickEvery);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    tick_due_ = false;
    if (cancelled) return;
    if (!giving_way_.empty()) start_those_that_gave_way();
    tick();
  });
}

double CpuStopwatch::lap() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const double now = static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  return now - std::exchange(cpu_seconds_, now);
}

MeteredRequest::MeteredRequest(RunningMeter& meter, std::shared_ptr<HttpInbox> inbox,
                               std::shared_ptr<CallerLimits> limits, Caller caller, std::string account,
                               Expense expense)
    : meter_(meter),
      inbox_(std::move(inbox)),
      limits_(std::move(limits)),
      caller_(std::move(caller)),
      account_(std::move(account)),
      expense_(expense),
      has_turn_(!account_.empty()) {}

MeteredRequest::~MeteredRequest() { end_turn(); }

void MeteredRequest::reserve_answer(uint64_t bytes, const Cancellation& cancellation) {
  const auto keep = [this](CallerLimits::Reservation reservation) {
    const std::lock_guard lock(mutex_);
    planned_answer_ = std::move(reservation);
  };
  keep(nullptr);  // A query that starts again must not wait for its own first attempt.
  keep(limits_->plan_answer(caller_, bytes, cancellation));
}

void MeteredRequest::end_turn() {
  if (has_turn_.exchange(false)) inbox_->post([&meter = meter_, account = account_] { meter.end_turn(account); });
}

void MeteredRequest::charge_as(Expense expense, double cpu_seconds) {
  if (account_.empty() || cpu_seconds == 0) return;
  inbox_->post(
      [&meter = meter_, account = account_, cpu_seconds, expense] { meter.charge(account, cpu_seconds, expense); });
}

CallerLimits::Reservation MeteredRequest::count_answer(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const CallerLimits::Reservation planned = std::move(planned_answer_);
  return limits_->reserve_answer(caller_, bytes, planned != nullptr);
}

}  // namespace driftwell
