#include "balance/speeds.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "balance/work.h"

namespace driftwell::balance {
namespace {

constexpr int kSmoothedSteps = 16;  // Noise of 12% either way leaves an error of about 1.3%.
constexpr uint64_t kStepsToAcquaint = 2;
// The weight of the newest step in other running means: of what many servers show at once, and of what one does.
constexpr double kPoolGain = 0.25;
constexpr double kNoiseGain = 0.05;
constexpr double kTrendGain = 0.25;

// Errors and noise are in the logarithm of speed.
constexpr double kFirstNoise = 0.1;             // Assumed until the pool has shown its own.
constexpr double kNoiseOverMedianError = 1.48;  // For a normal distribution.
constexpr double kTrendOverNoise = 1.4;         // 3.7 standard deviations of the trend that noise alone makes.
constexpr double kJumpOverNoise = 3;            // Two steps this far out on average are a new speed,
constexpr double kMinJump = 0.15;               // however steady the server has been.

constexpr double kAlarmingSpeed = 0.3;   // One step at less than this share of the usual speed is acted on.
constexpr double kHeededAccount = 0.6;   // A server's own account covers a fraction of one step, and is noisier.
constexpr double kDisturbedShare = 0.2;  // Of a step's work spent on moves, whose cost is known only roughly.

// Below this share of a typical thread's speed a server adds little, and every round has to wait for its answers.
constexpr double kBenchedSpeed = 0.25;
constexpr double kMaxBenched = 0.07;  // Of the pool's whole speed.
constexpr double kTrialLoad = 0.5;    // A benched server is tried on work that holds nobody up if it is still slow.
// With little work, a server's overheads make it look slow. So while it finishes this early, it is given more instead.
constexpr double kEarlyFinish = 0.35;
constexpr uint64_t kTrialSteps = 3;
constexpr uint64_t kFirstRest = 8;
constexpr uint64_t kLongestRest = 128;
// A trial delays the whole pool, and can win back only one server. So in a large pool trials are rare, and held
// together.
constexpr uint64_t kServersPerRestStep = 4;

double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

double threads_of(const ServerTraits& server) { return std::max(server.threads, 1U); }

}  // namespace

Speeds::Speeds() : pool_noise_(kFirstNoise) {}

bool Speeds::is_alarming(const Record& record) {
  return record.outlier && *record.outlier < kAlarmingSpeed * record.speed;
}

double Speeds::noise_of(const Record& record) const { return std::max(pool_noise_, std::sqrt(record.variance)); }

void Speeds::update(Record& record, double speed, bool disturbed) const {
  const double error = std::log(speed / record.speed);
  const double jump = std::max(disturbed ? -std::log(kAlarmingSpeed) : kMinJump, kJumpOverNoise * noise_of(record));
  const std::optional<double> outlier = std::exchange(record.outlier, std::nullopt);
  const bool odd = std::abs(error) > jump / 2;
  const double last_error = outlier ? std::log(*outlier / record.speed) : 0;
  if (odd && error * last_error > 0 && std::abs(error + last_error) > 2 * jump) {
    // If they disagree, the first may have begun at the old speed, or either may be a stall. The next step will tell.
    const bool agree = std::abs(std::log(speed / *outlier)) < jump;
    const bool goes_further = std::abs(error) > std::abs(last_error);
    record.speed = agree ? std::sqrt(speed * *outlier) : goes_further ? *outlier : speed;
    if (!agree && goes_further) record.outlier = speed;
    record.steps = 2;
    record.trend = 0;
    return;
  }
  if (odd) record.outlier = speed;
  // A step of many moves can neither confirm nor deny a small change.
  if (!odd && disturbed && outlier && *outlier >= kAlarmingSpeed * record.speed) record.outlier = outlier;
  if (disturbed || speed < kAlarmingSpeed * record.speed) return;
  const double tamed = std::clamp(error, -jump, jump);
  // Noise is what differs from the last few errors. What they have in common is a speed that is creeping away.
  record.variance += kNoiseGain * ((tamed - record.trend) * (tamed - record.trend) - record.variance);
  record.trend += kTrendGain * (tamed - record.trend);
  const bool creeping = std::abs(record.trend) > kTrendOverNoise * noise_of(record);
  record.steps = std::min(record.steps + 1, creeping ? kSmoothedSteps / 4 : kSmoothedSteps);
  record.speed *= std::exp(tamed / record.steps);
}

void Speeds::observe(const std::vector<Account>& accounts) {
  ++step_;
  // What slows all servers alike, such as a busy network, says nothing about how to share the work.
  std::vector<double> ratios;
  std::vector<double> times;
  for (const Account& account : accounts) {
    times.push_back(account.busy_s);
    if (const double known = speed(account.server); known > 0) ratios.push_back(account.work / account.busy_s / known);
  }
  const double typical_busy_s = median(times);
  const double pace = ratios.empty() ? 1 : median(ratios);
  for (double& ratio : ratios) ratio = std::abs(std::log(ratio / pace));
  // With two servers, a change in one could not be told from noise in both.
  if (ratios.size() > 2) pool_noise_ += kPoolGain * (kNoiseOverMedianError * median(ratios) - pool_noise_);

  for (const Account& account : accounts) {
    const double speed = account.work / account.busy_s / pace;
    const bool disturbed = account.moving > kDisturbedShare * account.work;
    if (disturbed && !records_.contains(account.server)) continue;
    const auto [entry, is_new] = records_.try_emplace(account.server, Record{.speed = speed, .steps = 1});
    if (!is_new) update(entry->second, speed, disturbed);
    entry->second.last_seen = step_;
    entry->second.had_time = account.busy_s < kEarlyFinish * typical_busy_s;
  }
  const double shift = std::pow(pace, kPoolGain);
  for (auto& [server, record] : records_) {
    record.speed *= shift;
    if (record.outlier) *record.outlier *= shift;
    // Relieved of all its slices, it can no longer confirm or deny its one slow step.
    if (record.last_seen + 1 >= step_) continue;
    if (is_alarming(record)) {
      record.speed = *record.outlier;
      record.steps = 2;
      record.had_time = false;
    }
    record.outlier.reset();
  }
}

void Speeds::slowed(ServerId server, double factor) {
  const auto entry = records_.find(server);
  if (entry == records_.end() || !(factor > 0 && factor < 1)) return;
  entry->second.outlier = std::min(entry->second.speed * factor, entry->second.outlier.value_or(HUGE_VAL));
  entry->second.last_seen = step_;
}

double Speeds::typical_thread_speed(const WorkerSet& worker_set) const {
  std::vector<double> thread_speeds;
  for (const ServerTraits& server : worker_set.servers) {
    if (const double known = speed(server.id); known > 0) thread_speeds.push_back(known / threads_of(server));
  }
  return thread_speeds.empty() ? kThreadSpeed : median(thread_speeds);
}

void Speeds::hear(const WorkerSet& worker_set) {
  const auto has_account = [](const ServerTraits& server) {
    return std::isnormal(server.force_speed) && server.force_speed > 0;
  };
  std::vector<double> accounts;
  for (const ServerTraits& server : worker_set.servers) {
    if (has_account(server)) accounts.push_back(server.force_speed / threads_of(server));
  }
  if (accounts.empty()) return;
  const double typical_thread = typical_thread_speed(worker_set), scale = typical_thread / median(accounts);
  for (const ServerTraits& server : worker_set.servers) {
    if (!has_account(server)) continue;
    const double told = scale * server.force_speed;
    if (const double known = speed(server.id); known == 0) {
      // Nobody is benched on the evidence of one step.
      const bool slow = told < kBenchedSpeed * typical_thread * threads_of(server);
      records_[server.id] = {.speed = told, .steps = slow ? 2 : 1, .last_seen = step_};
    } else if (told < kHeededAccount * known) {
      slowed(server.id, told / known);
    }
  }
}

bool Speeds::acquainted() const { return step_ >= kStepsToAcquaint; }

double Speeds::speed(ServerId server) const {
  const auto entry = records_.find(server);
  return entry == records_.end() ? 0 : entry->second.speed;
}

// A slow server rests, is tried on a little work, and rests twice as long if it is still slow.
void Speeds::review_bench(const WorkerSet& worker_set, double typical_thread) {
  const uint64_t period = std::clamp<uint64_t>(worker_set.servers.size() / kServersPerRestStep, 1, kLongestRest);
  double allowance = 0;
  for (const ServerTraits& server : worker_set.servers) allowance += kMaxBenched * speed(server.id);
  for (const ServerTraits& server : worker_set.servers) {
    const auto entry = records_.find(server.id);
    if (entry == records_.end() || entry->second.steps < 2) continue;
    Record& record = entry->second;
    if (record.speed >= kBenchedSpeed * typical_thread * threads_of(server) || record.speed > allowance) {
      record.benched_until = record.next_rest = 0;
      continue;
    }
    allowance -= record.speed;
    if (record.had_time) continue;
    const bool improving = record.outlier > record.speed;
    if (record.next_rest == 0 || (record.last_seen > record.benched_until + kTrialSteps && !improving)) {
      const uint64_t rest = std::max(record.next_rest, kFirstRest);
      record.benched_until = (step_ + rest + period - 1) / period * period;
      record.next_rest = std::min(2 * rest, kLongestRest);
    }
  }
}

std::vector<Rating> Speeds::rate(const WorkerSet& worker_set) {
  const double typical_thread = typical_thread_speed(worker_set);
  review_bench(worker_set, typical_thread);

  std::vector<Rating> ratings;
  for (const ServerTraits& server : worker_set.servers) {
    const auto entry = records_.find(server.id);
    const Record guess{.speed = typical_thread * threads_of(server), .steps = 1};
    const Record& record = entry == records_.end() ? guess : entry->second;
    // A step waits for the unluckiest server, so an unsteady one is rated below its mean.
    const double noise = noise_of(record);
    const double caution = std::exp(-noise) * (record.next_rest > 0 ? kTrialLoad : 1);

    ratings.push_back({.speed = caution * record.speed,
                       .speed_now = caution * (is_alarming(record) ? *record.outlier : record.speed),
                       .noise = noise,
                       .doubt = 2 * noise / std::sqrt(record.steps),
                       .benched = step_ < record.benched_until});
  }
  return ratings;
}

}  // namespace driftwell::balance
