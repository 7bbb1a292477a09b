#include "balance/estimate/speeds.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell::balance {
namespace {

double median(std::vector<double> values, double if_empty) {
  if (values.empty()) return if_empty;
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

double threads_of(const ServerTraits& server) { return std::max(server.threads, 1U); }

bool states_speed(const ServerTraits& server) { return std::isnormal(server.force_speed) && server.force_speed > 0; }

bool is_hopeless(const ServerTraits& server) { return server.cpu_share > 0 && server.cpu_share < kRestingSpeed; }

}  // namespace

double Speeds::noise_of(const Record& record) const { return std::max(pool_noise_, std::sqrt(record.variance)); }

double Speeds::forecast(const Record& record) const { return record.mean * std::exp(persistence_ * record.swing); }

bool Speeds::take_throttling(Record& record, double drop, double core_share) const {
  const double factor = std::max(drop, core_share / record.core_share);
  if (!(factor >= kAlarmingSpeed && factor < kThrottledSpeed)) return false;
  record.mean = forecast(record) * factor;
  record.swing = record.earlier_swing = 0;
  record.core_share = std::max(core_share, kMinCoreShare);
  record.samples = 1;
  record.outlier.reset();
  return true;
}

void Speeds::update(Record& record, double speed, bool disturbed) {
  const double expected = forecast(record);
  const double error = std::log(speed / expected);
  const double jump = std::max(disturbed ? -std::log(kAlarmingSpeed) : kMinJump, kJumpOverNoise * noise_of(record));
  const std::optional<double> outlier = std::exchange(record.outlier, std::nullopt);
  if (std::abs(error) > jump / 2) record.outlier = speed;

  const double last_error = std::log(outlier.value_or(expected) / expected);
  if (record.outlier && error * last_error > 0 && std::abs(error + last_error) > 2 * jump) {
    // If the two steps disagree, either may have been a stall, so take the milder one. The next step will tell.
    const double milder = std::abs(error) < std::abs(last_error) ? error : last_error;
    const bool agree = std::abs(error - last_error) < jump;
    record.mean = expected * std::exp(agree ? (error + last_error) / 2 : milder);
    record.swing = record.earlier_swing = 0;
    record.samples = 2;
    if (agree || milder == error) record.outlier.reset();
  } else if (!disturbed && speed > kAlarmingSpeed * record.mean) {
    const double clamped = std::clamp(error, -jump, jump);
    record.variance += kNoiseGain * (clamped * clamped - record.variance);
    record.samples = std::min(record.samples + 1, kSmoothedSteps);
    const double off_mean = std::log(expected / record.mean) + clamped;
    ++fit_.count;
    fit_.squares += record.earlier_swing * record.earlier_swing;
    fit_.products += record.earlier_swing * off_mean;

    // Believing a sudden slowdown costs a few loans if it is false, and far less than doubting it if it is true.
    const double alarm = std::pow(std::min(clamped, 0.0) / jump, 2);
    const double gain = std::max(1.0 / record.samples, kSwingGain + kAlarmGain * alarm);
    record.earlier_swing = record.swing;
    record.swing += gain * (off_mean - record.swing) - off_mean / record.samples;
    record.mean *= std::exp(off_mean / record.samples);
  }
}

void Speeds::observe(const std::vector<Sample>& samples) {
  ++steps_;
  for (double* sum : {&fit_.count, &fit_.squares, &fit_.products}) *sum *= 1 - 1.0 / kSmoothedSteps;
  // What slows all servers alike, such as a busy network, says nothing about how to share the work.
  std::vector<double> errors;
  for (const Sample& sample : samples) {
    const auto known = records_.find(sample.server);
    if (known == records_.end() || known->second.samples == 0) continue;
    errors.push_back(std::log(sample.work / sample.busy_s / speed(sample.server)));
  }
  const double common_error = median(errors, 0);
  for (double& error : errors) error = std::abs(error - common_error);
  // The spread of a normal distribution is 1.48 times its median error. Two servers are too few to measure it.
  if (errors.size() > 2) pool_noise_ += kPoolGain * (1.48 * median(errors, 0) - pool_noise_);

  for (const Sample& sample : samples) {
    const double speed = sample.work / sample.busy_s / std::exp(common_error);
    // The first step of a run is mostly spent on moving particles to their slices.
    const bool disturbed = steps_ == 1 || sample.moving_work > kDisturbedShare * sample.work;
    Record& record = records_[sample.server];
    if (record.samples > 0) {
      if (speed < kAlarmingSpeed * record.mean) record.stalled_until = steps_ + kStallSteps;
      const bool may_be_throttled = !disturbed && sample.cpu_s > 0 && speed >= kAlarmingSpeed * record.mean;
      if (!may_be_throttled || !take_throttling(record, speed / forecast(record), sample.cpu_s / sample.busy_s)) {
        update(record, speed, disturbed);
      }
    } else {
      record = {.mean = speed, .samples = disturbed ? 0 : 1, .cores = record.cores, .rests = record.rests};
    }
    record.cores = {record.cores[1], sample.cpu_s > 0 ? sample.cpu_s / sample.busy_s : HUGE_VAL};
    record.unmeasured_plans = 0;
    if (sample.cpu_s > 0) {
      const double share = std::clamp(sample.cpu_s / sample.busy_s, kMinCoreShare, 1.0);
      record.core_share += (share - record.core_share) / std::max(record.samples, 1);
    }
  }
  // The slope is lowered by two standard errors, so that pure noise is not followed.
  const double significant = fit_.products - 2 * pool_noise_ * std::sqrt(fit_.squares);
  persistence_ = significant > 0 ? std::min(significant / fit_.squares, 1.0) : 0;

  const double shift = std::exp(kPoolGain * common_error);
  for (auto& [server, record] : records_) {
    record.mean *= shift;
    if (record.outlier) *record.outlier *= shift;
  }
}

void Speeds::slowed(ServerId server, double factor) {
  const auto entry = records_.find(server);
  if (entry == records_.end() || !(factor > 0 && factor < 1)) return;
  Record& record = entry->second;
  record.outlier = std::min(forecast(record) * factor, record.outlier.value_or(HUGE_VAL));
  if (*record.outlier < kAlarmingSpeed * record.mean) record.stalled_until = steps_ + kStallSteps;
}

double Speeds::speed(ServerId server) const {
  const auto entry = records_.find(server);
  if (entry == records_.end()) return 0;
  const Record& record = entry->second;
  if (!record.outlier || *record.outlier >= kAlarmingSpeed * record.mean) return forecast(record);
  const bool is_retried = !record.rests && steps_ >= record.stalled_until;
  return std::max(*record.outlier, is_retried ? kRetrySpeed * record.mean : 0);
}

double Speeds::typical_thread_speed(const WorkerSet& worker_set) const {
  std::vector<double> thread_speeds;
  for (const ServerTraits& server : worker_set.servers) {
    if (speed(server.id) > 0) thread_speeds.push_back(speed(server.id) / threads_of(server));
  }
  return median(thread_speeds, kThreadSpeed);
}

void Speeds::adopt_stated_speeds(const WorkerSet& worker_set, const std::set<ServerId>& holders) {
  std::vector<double> stated;
  std::vector<double> scales;  // Of those with a whole core, as half of the pool may just have slowed down.
  for (const ServerTraits& server : worker_set.servers) {
    if (!states_speed(server)) continue;
    stated.push_back(server.force_speed / threads_of(server));
    if (server.cpu_share >= 1 && speed(server.id) > 0) scales.push_back(speed(server.id) / server.force_speed);
  }
  const double scale = median(scales, typical_thread_speed(worker_set) / median(stated, 1));
  for (const ServerTraits& server : worker_set.servers) {
    if (!states_speed(server)) continue;
    const auto [entry, is_new] =
        records_.try_emplace(server.id, Record{.mean = scale * server.force_speed, .samples = 1});
    Record& record = entry->second;
    // A probe uses one core, and so says little about several threads.
    const bool is_probed = server.threads <= 1 && server.cpu_share > 0;
    if (is_new) {
      if (is_probed) record.core_share = std::clamp(server.cpu_share, kMinCoreShare, 1.0);
      // The last leader may have given it work for a far higher speed.
      if (server.cpu_share > 0 && server.cpu_share < kStarvedShare && holders.contains(server.id))
        record.stalled_until = steps_ + 1;
      continue;
    }
    // A stated speed covers only a part of one step, so only a large drop counts, or one that the probe bears out.
    const double drop = scale * server.force_speed / record.mean;
    if (drop > std::max(std::exp(-kStatedDropOverNoise * pool_noise_), kRestingSpeed)) continue;
    if (is_probed && take_throttling(record, drop, server.cpu_share)) continue;
    if (drop < 2 * kAlarmingSpeed && !(is_probed && server.cpu_share >= kStarvedShare)) slowed(server.id, drop);
  }

  const double resting_speed = kRestingSpeed * typical_thread_speed(worker_set);
  for (const ServerTraits& server : worker_set.servers) {
    if (!states_speed(server) || speed(server.id) >= resting_speed * threads_of(server)) continue;
    if (is_hopeless(server) || !holders.contains(server.id)) records_.at(server.id).rests = true;
  }
}

void Speeds::review_rests(const WorkerSet& worker_set) {
  std::vector<const ServerTraits*> known;
  std::vector<double> shares;
  for (const ServerTraits& server : worker_set.servers) {
    if (!records_.contains(server.id)) continue;
    known.push_back(&server);
    shares.push_back(std::min(std::ranges::max(records_.at(server.id).cores) / threads_of(server), 1.0));
  }
  const double starved_share = kStarvedShare * median(shares, 1);
  const double resting_speed = kRestingSpeed * typical_thread_speed(worker_set);
  for (size_t i = 0; i < known.size(); ++i) {
    Record& record = records_.at(known[i]->id);
    const bool is_slow = speed(known[i]->id) < resting_speed * threads_of(*known[i]);
    const bool is_starved = shares[i] < starved_share;
    const uint64_t unmeasured_plans = record.unmeasured_plans++;
    if (!record.rests) {
      record.rests = is_slow && (is_starved || unmeasured_plans >= kMinRestSteps);
    } else if (unmeasured_plans == 0) {
      record.rests = is_slow || is_starved;
    }
  }
}

std::vector<SpeedEstimate> Speeds::estimates(const WorkerSet& worker_set) const {
  const double thread_speed = typical_thread_speed(worker_set);
  const uint64_t rest = std::clamp(kRestStepsPerServer * worker_set.servers.size(), kMinRestSteps, kMaxRestSteps);
  const bool trial = steps_ % (rest + kTrialSteps) >= rest;
  const bool tries_all = worker_set.servers.size() < kServersForRareTrials ||
                         (steps_ / (rest + kTrialSteps) + 1) % kTrialsPerHopelessTrial == 0;
  double spare_speed = 0;
  for (const ServerTraits& server : worker_set.servers) spare_speed += kMaxResting * speed(server.id);

  std::vector<SpeedEstimate> result;
  for (const ServerTraits& server : worker_set.servers) {
    const auto entry = records_.find(server.id);
    const Record record = entry == records_.end() ? Record{} : entry->second;
    const double typical = thread_speed * threads_of(server);
    const double guess = measured() ? kNewcomerSpeed * typical : typical;
    SpeedEstimate estimate{.speed = entry == records_.end() ? guess : speed(server.id), .noise = noise_of(record)};
    estimate.error = estimate.noise / std::sqrt(std::max(record.samples, 1));
    estimate.has_stalled = steps_ < record.stalled_until;
    estimate.wander = persistence_ * std::sqrt(fit_.squares / std::max(fit_.count, 1.0));
    estimate.is_very_slow = (record.rests || estimate.speed < kRestingSpeed * typical) && estimate.speed < spare_speed;
    if (record.rests && estimate.is_very_slow) {
      spare_speed -= estimate.speed;
      estimate.speed *= kTrialLoad;
      estimate.fitness = trial && (tries_all || !is_hopeless(server)) ? Fitness::on_trial : Fitness::resting;
    }
    // A step waits for the unluckiest server, so an unsteady one is rated below its mean.
    estimate.speed *= std::exp(-estimate.noise);
    estimate.lasting_speed = estimate.speed * std::exp(-persistence_ * record.swing);
    result.push_back(estimate);
  }
  return result;
}

}  // namespace driftwell::balance
