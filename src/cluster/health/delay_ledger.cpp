#include "cluster/health/delay_ledger.h"

#include <algorithm>
#include <utility>

#include "cluster/consensus/timing.h"
#include "cluster/health/params.h"

namespace driftwell {
namespace {

constexpr double kNegligibleS = 0.005;

template <class Key>
void decay(std::map<Key, double>& weights, double factor) {
  for (auto& [key, weight] : weights) weight *= factor;
  std::erase_if(weights, [](const auto& entry) { return entry.second < kNegligibleS; });
}

}  // namespace

void DelayLedger::report(ServerId accuser, std::vector<ServerId> accused, Instant now, Duration suspicion_timeout) {
  // A new accusation has been true for a while before it is made.
  const std::vector<ServerId>& before = reports_[accuser].accused;
  for (const ServerId server : accused) {
    if (std::find(before.begin(), before.end(), server) != before.end()) continue;
    (steps_are_late_ ? costly_ : harmless_)[{accuser, server}] +=
        health::kReportDelayAfter * seconds(suspicion_timeout);
  }
  reports_[accuser] = {std::move(accused), now + times(2 * health::kReportEvery, suspicion_timeout)};
}

void DelayLedger::note_own_work(ServerId leader, Duration time) {
  leader_ = leader;
  own_work_ = time;
}

void DelayLedger::tick(Instant now, Duration suspicion_timeout, bool steps_are_late, const ServerPlaces& places,
                       Duration usual_step) {
  steps_are_late_ = steps_are_late;
  usual_step_ = usual_step;
  // If the leader itself has stood still, nobody is charged for that time.
  const Duration longest_tick = times(health::kReportEvery, suspicion_timeout);
  const Duration interval = now - std::exchange(ticked_, now);
  const double elapsed_s = seconds(std::min(interval, longest_tick));
  const double waited_s = std::clamp(seconds(interval - std::exchange(own_work_, {})), 0.0, elapsed_s);
  const double kept = 1 - elapsed_s / (health::kEvidenceLasts * seconds(std::max(suspicion_timeout, usual_step)));
  decay(harmless_, 1 - elapsed_s / (health::kHarmlessEvidenceLasts * seconds(suspicion_timeout)));
  decay(costly_, kept);
  decay(held_up_s_, kept);

  std::erase_if(reports_, [&](const auto& entry) { return now >= entry.second.expires; });
  std::map<Party, double> charges_s;
  for (const auto& [accuser, report] : reports_) {
    for (const ServerId accused : report.accused) {
      (steps_are_late ? costly_ : harmless_)[{accuser, accused}] += elapsed_s;
      const double cost_s = accuser == leader_ || accused == leader_ ? waited_s : elapsed_s;
      for (const ServerId server : {accuser, accused}) {
        if (!places.contains(server)) continue;
        for (const Party& party : {Party{.server = server}, Party{.lab = places.at(server).lab}})
          charges_s[party] = std::max(charges_s[party], cost_s);
      }
    }
  }
  if (!steps_are_late) return;
  for (const auto& [party, charge_s] : charges_s) held_up_s_[party] += charge_s;
}

Evidence DelayLedger::evidence() const {
  Evidence all = costly_;
  for (const auto& [accusation, weight] : harmless_) all[accusation] += weight;
  return all;
}

Evidence DelayLedger::standing() const {
  Evidence evidence;
  for (const auto& [accuser, report] : reports_) {
    for (const ServerId accused : report.accused) evidence[{accuser, accused}] = 1;
  }
  return evidence;
}

std::optional<Culprit> DelayLedger::worth_relieving(const ServerPlaces& places, ServerId leader,
                                                    Duration suspicion_timeout) const {
  const double limit_s = health::kDelayWorthARecovery * seconds(std::max(suspicion_timeout, usual_step_));
  const auto is_over_limit = [&](const auto& entry) { return entry.second > limit_s; };
  if (std::none_of(held_up_s_.begin(), held_up_s_.end(), is_over_limit)) return {};
  const std::optional<Culprit> culprit = blame(evidence(), places, leader);
  if (!culprit || !is_clearly_at_fault(*culprit, places)) return {};
  const auto held_up = held_up_s_.find(culprit->party);
  return held_up != held_up_s_.end() && is_over_limit(*held_up) ? culprit : std::nullopt;
}

}  // namespace driftwell
