#include "cluster/driver/fault_review.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/capacity.h"
#include "cluster/consensus/log_text.h"

namespace driftwell {

void FaultReview::take(const net::Path& path, const pb::FailureReport& failure_report) {
  const ServerId from = path.origin;
  if (!lead_.in_epoch() || Epoch{failure_report.epoch()} != lead_.number() || !lead_.participant(from)) return;
  spdlog::info("The failure report {} came from {}", quote_briefly(failure_report.ShortDebugString()),
               describe(lead_.config(), path));
  if (failure_report.stuck() == kStepIsSpoiled) audits_.take_spoiled_step();
  const Stint* stint = lead_.find_stint(failure_report.stint());
  if (stint && stint->coordinator->abandoned()) return;
  const std::string name = lead_.participant(from)->server().name();
  if (failure_report.has_off_grid() && stint) {
    const Step step{failure_report.step()};
    if (step > stint->coordinator->start().step) return stint->coordinator->fail_at(step, failure_report.off_grid());
    runs_.set_back(*stint, {Setback::Kind::final, failure_report.off_grid()});
  } else if (failure_report.has_no_room_for() && stint) {
    overflow(name, failure_report.no_room_for(), *stint);
  } else if (failure_report.has_overdue()) {
    if (!stint) return;
    lead_.epoch()
        ->stints.at(stint->coordinator->start().run)
        .stragglers.add(from, {failure_report.step()}, context_.now());
  } else if (failure_report.has_stuck()) {
    const Setback setback{failure_report.is_of_run() ? Setback::Kind::error : Setback::Kind::passing,
                          quote_briefly(failure_report.stuck()), name};
    if (stint) return runs_.set_back(*stint, setback);
    if (failure_report.stint() == 0) lead_.reopen(setback.text());
  }
}

void FaultReview::take(const net::Path& path, pb::Delays delays) {
  const ServerId from = path.origin;
  if (!lead_.in_epoch() || Epoch{delays.epoch()} != lead_.number() || !lead_.participant(from)) return;
  if (delays.blocked_ms() > 0) return review_block(from, delays);
  if (const Duration busy = std::chrono::milliseconds(delays.busy_ms()); busy > Duration{}) {
    return overwork_.take_report(from, busy, step_pace_.usual().value_or(busy), context_.now(),
                                 context_.suspicion_timeout);
  }
  if (delays.own_link_is_busy()) return slow_links_.take_busy_report(from, context_.now(), context_.suspicion_timeout);
  if (delays.own_link_is_slow()) {
    if (!slow_links_.take_report(from, lead_.participants().size(), context_.now(), context_.suspicion_timeout)) return;
    spdlog::warn("{} has a slow link, so it gets no slices for a while if the others can do without it",
                 lead_.participant(from)->server().name());
    return context_.event("server spared for its slow link");
  }
  const auto is_irrelevant = [&](ServerId id) { return id == from || !lead_.participant(id); };
  const auto is_no_evidence = [&](ServerId id) { return is_irrelevant(id) || lacks_cpu(id) || lacks_cpu(from); };
  auto& slow = *delays.mutable_slow();
  slow.erase(std::remove_if(slow.begin(), slow.end(), is_no_evidence), slow.end());
  auto& silent = *delays.mutable_silent();
  silent.erase(std::remove_if(silent.begin(), silent.end(), [&](auto& each) { return is_irrelevant(each.server()); }),
               silent.end());
  if (const auto verdict = health_.take_report(from, delays)) {
    lead_.reopen(fmt::format("{}, as reported by {}", verdict->why, describe(lead_.config(), path)),
                 verdict->suspected);
  }
}

// A server that has just lost much of its CPU time is slow to handle messages, until the balancer has relieved it.
bool FaultReview::lacks_cpu(ServerId server) const {
  const bool is_fresh = context_.now() - lead_.epoch()->opened < health::kEvidenceLasts * context_.suspicion_timeout;
  return overwork_.is_swamped(server, context_.now()) || (is_fresh && lead_.is_very_slow(server));
}

StepPace FaultReview::pace_of(const Stint& stint) const {
  return stint.number == 0U ? step_pace_.of_active_run() : step_pace_.of_side_run(stint.coordinator->start().run);
}

bool FaultReview::holds_for_a_pace_setter(const std::function<bool(const Stint&)>& holds) const {
  return std::ranges::any_of(lead_.epoch()->stints, [&](const auto& entry) {
    return lead_.sets_the_pace(entry.second) && holds(entry.second);
  });
}

// Whether a step that was computed in this epoch has been committed.
bool FaultReview::has_advanced() const {
  return holds_for_a_pace_setter([&](const Stint& stint) {
    const std::optional<Version> committed = lead_.replicator().committed_version(stint.coordinator->start().run);
    return committed && committed->epoch == lead_.number();
  });
}

bool FaultReview::would_fit_without(RunId run, std::set<ServerId> servers) const {
  servers.merge(workers_.draining_among(lead_.participants()));
  const uint64_t beside = run == lead_.epoch()->run
                              ? 0
                              : particles_of(lead_.config(), metadata_.histories(), *find_run(lead_.config(), run));
  return lack_of_memory(lead_.epoch()->recovery_point.particles_in_memory() + beside, lead_.participants(), servers)
      .empty();
}

void FaultReview::review_health() {
  const Instant now = context_.now();
  const auto has_stored = [&](const auto& entry) {
    return lead_.replicator().committed_version(entry.first).has_value();
  };
  if (lead_.replicator().committed_version() ||
      (!lead_.coordinator() && std::ranges::any_of(lead_.epoch()->stints, has_stored))) {
    has_relieved_in_vain_ = false;
    if (told_to_give_up_in_ != lead_.number()) told_to_give_up_in_.reset();
  }
  // A relief sends whole slices to new holders. If that holds up the pool as well, whole slices are slow on any link,
  // and each further relief would only begin them anew. Their delays are then held against nobody.
  const bool is_filling = holds_for_a_pace_setter([](const Stint& stint) { return stint.coordinator->is_filling(); });
  const bool is_excused = is_filling && now < fills_are_slow_until_;
  const auto fills_slowly = [&](const Stint& stint) {
    return stint.coordinator->is_filling() &&
           pace_of(stint).overdue(now) > times(health::kDelayWorthARecovery, context_.suspicion_timeout);
  };
  if (is_excused && holds_for_a_pace_setter(fills_slowly)) fills_are_slow_until_ = now + health::kSlowFillsRemembered;
  const auto can_spare = [&](const std::set<ServerId>& servers) {
    if (has_relieved_in_vain_ || slow_links_.are_many_slow(lead_.participants().size(), now)) {
      if (is_filling) fills_are_slow_until_ = now + health::kSlowFillsRemembered;
      return false;
    }
    // A new epoch takes back whomever the active run needs, but it does not ask what a side run needs.
    const auto is_side_run_in_need = [&](const Stint& stint) {
      return stint.number != 0U &&
             (!would_fit_without(stint.coordinator->start().run, servers) ||
              std::ranges::any_of(servers, [&](ServerId id) { return may_have_an_only_copy(id); }));
    };
    if (holds_for_a_pace_setter(is_side_run_in_need)) return false;
    // Those who were relieved before and are here all the same were needed for their slices. Until a step has been
    // committed without that need, a new epoch would only take them again.
    const auto was_needed = [&](ServerId id) { return lead_.participant(id) && !health_.eligibility().may_work(id); };
    return are_enough(lead_.config(), lead_.participants(), servers) &&
           (has_advanced() || std::none_of(servers.begin(), servers.end(), was_needed));
  };
  const bool is_late = holds_for_a_pace_setter([&](const Stint& stint) {
    const bool is_throttled = stint.number != 0U && stint.coordinator->quiet();
    return !is_throttled && pace_of(stint).is_kept_waiting(now, lead_.epoch()->opened, overwork_.delay(now));
  });
  if (const auto verdict =
          health_.tick(is_late, lead_.has_a_pace() && !is_excused ? can_spare : HealthMonitor::CanSpare(),
                       step_pace_.usual().value_or(Duration{}))) {
    has_relieved_in_vain_ = true;
    lead_.reopen(verdict->why, verdict->suspected);
  }
}

void FaultReview::review_stragglers() {
  for (auto& [run, stint] : lead_.epoch()->stints) {
    if (!stint.coordinator) continue;
    const size_t workers = stint.number == 0U ? lead_.participants().size() : stint.workers.size();
    const std::set<ServerId> slow = stint.stragglers.take(context_.now(), stint.coordinator->observed(), workers);
    if (slow.empty() || !lead_.sets_the_pace(stint)) continue;
    if (find_run(lead_.config(), run)->balance_mode() != static_cast<uint32_t>(BalanceMode::adaptive)) continue;
    context_.event("step taken from a straggler");
    lead_.epoch()->held_up = true;
    context_.executor.submit(
        Queue::plan, [planner = stint.planner, slow] { planner->slowed(slow); }, [] {});
    const auto first = lead_.participant(*slow.begin());
    const std::string who = slow.size() == 1 && first ? first->server().name() : "some servers";
    return runs_.set_back(stint, {Setback::Kind::passing, who + " turned very slow"});
  }
}

// Until a stint's start is committed, its slices may lack their second copies. A model's step 0 has none at first.
bool FaultReview::may_have_an_only_copy(ServerId server) const {
  return std::ranges::any_of(lead_.epoch()->stints, [&](const auto& entry) {
    const auto& [run, stint] = entry;
    if (lead_.replicator().committed_version(run)) return false;
    const bool makes_step_0 = stint.number == 0U && stint.coordinator && !lead_.epoch()->recovery_point.found;
    return makes_step_0 || stint.sole_holders.contains(server);
  });
}

// The runs whose steps under way have passed their usual time by `limit`, and may be waiting for this server.
std::vector<RunId> FaultReview::runs_held_up(ServerId server, Duration limit, bool may_guess_pace) const {
  const StepPace active = may_guess_pace ? step_pace_.of_active_run().or_provisional() : step_pace_.of_active_run();
  const Instant now = context_.now();
  std::vector<RunId> runs;
  for (const auto& [run, stint] : lead_.epoch()->stints) {
    const StepCoordinator* steps = stint.coordinator.get();
    const bool is_held_up = stint.number == 0U
                                ? lead_.steps_under_way() && active.overdue(now) - overwork_.delay(now, server) >= limit
                                : steps && find_run(lead_.config(), run) && !steps->failing() && !steps->quiet() &&
                                      pace_of(stint).overdue(now) >= limit;
    if (is_held_up) runs.push_back(run);
  }
  return runs;
}

// A server whose work is blocked is waited for as long as a silent one. If many are blocked, or the others cannot do
// without it, leaving it out would not help, and only its own far longer limit applies (health/progress_watch.h).
void FaultReview::review_block(ServerId server, const pb::Delays& report) {
  const Duration blocked = std::chrono::milliseconds(report.blocked_ms());
  const Instant now = context_.now();
  const Duration timeout = context_.suspicion_timeout;
  const Participants& participants = lead_.participants();
  last_blocked_[server] = now;
  std::erase_if(last_blocked_, [&](const auto& entry) {
    return now - entry.second > health::kEvidenceLasts * timeout || !lead_.participant(entry.first);
  });
  const Duration limit = server == context_.self ? health::kLeaderBlockedTimeouts * timeout : timeout;
  if (!lead_.is_running() || blocked < limit) return;
  // A provisional pace may be far too short, so it ends at most one epoch of a run.
  const RunId active = lead_.epoch()->run;
  const bool is_first_spin = last_spin_.first != active || last_spin_.second == lead_.number();
  const std::vector<RunId> held_up = runs_held_up(server, limit, report.is_spinning() && is_first_spin);
  if (held_up.empty()) return;
  if (last_blocked_.size() > std::max<size_t>(1, participants.size() / health::kRelievedUpToOneIn)) return;
  // If leaving out one server has not led to a stored step, leaving out the next will hardly do better.
  const bool was_in_vain = told_to_give_up_in_.value_or(lead_.number()) != lead_.number();
  if (was_in_vain || may_have_an_only_copy(server) || !are_enough(lead_.config(), participants, {server})) return;
  if (std::ranges::none_of(held_up, [&](RunId run) { return would_fit_without(run, {server}); })) return;
  context_.event("blocked server told to give up");
  told_to_give_up_in_ = lead_.number();
  if (report.is_spinning()) last_spin_ = {active, lead_.number()};
  pb::Datagram datagram;
  datagram.set_give_up(lead_.number().value);
  context_.notify(server, datagram);
}

void FaultReview::overflow(const std::string& server, uint64_t count, const Stint& stint) {
  context_.event("step given up for lack of memory");
  context_.executor.submit(
      Queue::plan, [planner = stint.planner] { planner->surprised(); }, [] {});
  runs_.set_back(stint,
                 {Setback::Kind::passing,
                  fmt::format("{} would get {} particles, which is more than it has memory for", server, count)});
}

}  // namespace driftwell
