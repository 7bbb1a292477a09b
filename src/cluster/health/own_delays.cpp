#include "cluster/health/own_delays.h"

#include "cluster/health/params.h"

namespace driftwell {

void OwnDelays::tick(const VoterState::Following& following, double busy_s) {
  report_slow_link(following);
  report_block(following);
  report_overwork(following, busy_s);
}

void OwnDelays::report_slow_link(const VoterState::Following& following) {
  const CongestionWatch::Sample sample{.is_congested = context_.net.overlay.is_congested(),
                                       .is_held_back = context_.net.overlay.is_held_back(),
                                       .steps_are_late = step_pace_.is_late(context_.now())};
  const bool is_due = congestion_watch_.observe(sample, context_.now(), step_pace_.usual().value_or(Duration{}),
                                                context_.suspicion_timeout);
  const bool is_busy = congestion_watch_.was_lately_congested(context_.now()) && context_.now() >= next_link_report_;
  if (!(is_due || is_busy) || !following.has_plan) return;
  next_link_report_ = context_.now() + context_.suspicion_timeout / 2;
  pb::Datagram datagram;
  datagram.mutable_delays()->set_epoch(following.epoch.value);
  datagram.mutable_delays()->set_own_link_is_slow(is_due);
  datagram.mutable_delays()->set_own_link_is_busy(!is_due);
  context_.notify(following.leader, datagram);
}

// Only the leader knows whether the steps wait for this server alone, and whether the others can do without it.
void OwnDelays::report_block(const VoterState::Following& following) {
  const Duration computed = progress_watch_.longest_spin();
  const std::optional<Duration> usual =
      step_pace_.is_set_by_side_runs() ? step_pace_.usual() : step_pace_.of_active_run().or_provisional().usual();
  const bool is_spinning = usual && computed > *usual + context_.options.timing.suspicion / 2;
  const Duration spun = is_spinning ? computed : Duration{};
  const Duration blocked = std::max(progress_watch_.longest_block(), spun);
  if (blocked < times(health::kReportDelayAfter, context_.suspicion_timeout)) return;
  if (!following.has_plan || context_.now() < next_block_report_) return;
  next_block_report_ = context_.now() + times(health::kReportBlockEvery, context_.suspicion_timeout);
  pb::Datagram datagram;
  datagram.mutable_delays()->set_epoch(following.epoch.value);
  datagram.mutable_delays()->set_blocked_ms(static_cast<uint32_t>(blocked / std::chrono::milliseconds(1)));
  datagram.mutable_delays()->set_is_spinning(blocked == spun);
  context_.notify(following.leader, datagram);
}

void OwnDelays::report_overwork(const VoterState::Following& following, double busy_s) {
  const Duration busy = times(busy_s, std::chrono::seconds(1));
  const Duration report_every = times(health::kReportEvery, context_.suspicion_timeout);
  if (!step_pace_.usual() || busy < *step_pace_.usual() + report_every) return;
  if (!following.has_plan || context_.now() < next_overwork_report_) return;
  next_overwork_report_ = context_.now() + report_every;
  pb::Datagram datagram;
  datagram.mutable_delays()->set_epoch(following.epoch.value);
  datagram.mutable_delays()->set_busy_ms(static_cast<uint32_t>(busy / std::chrono::milliseconds(1)));
  context_.notify(following.leader, datagram);
}

}  // namespace driftwell
