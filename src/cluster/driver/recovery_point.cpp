#include "cluster/driver/recovery_point.h"

#include <fmt/format.h>

#include <cmath>

#include "cluster/catalog/capacity.h"
#include "cluster/catalog/guests.h"
#include "cluster/repair/store_worker.h"
#include "cluster/retention/storage_params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// Setting up a model takes a while, so it is the last resort.
uint64_t count_of(const pb::ClusterConfig& config, const pb::Run& run, const History& history) {
  if (!history.empty()) return from_wire(history.newest().tally()).count;
  const uint64_t announced = particles_of(config, {}, run);
  return announced > 0 || run.model().empty() ? announced : particles_of_model(run.model());
}

// The absent holders of the slices that nobody present has, or if the plan does not tell, everyone who is absent.
std::vector<std::string> missed_servers(const pb::ClusterConfig& config, Step step, const Participants& present,
                                        const Plan& previous) {
  std::set<SliceId> held;
  for (const auto& entry : present) {
    for (const pb::SliceInfo& info : entry.second.slices()) {
      if (info.version().step() == step.value) held.insert(info.slice());
    }
  }
  std::set<ServerId> holders;
  for (const SlicePlan& slice : previous.slices) {
    if (held.contains(slice.id)) continue;
    holders.insert(slice.owner);
    holders.insert(slice.backups.begin(), slice.backups.end());
  }
  std::vector<std::string> missed;
  std::vector<std::string> absent;
  for (const pb::MemberEntry& member : config.members()) {
    const ServerId id = id_of(member.server());
    if (present.contains(id)) continue;
    absent.push_back(member.server().name());
    if (holders.contains(id)) missed.push_back(member.server().name());
  }
  return missed.empty() ? absent : missed;
}

// What the steps after `from` took the first time, or `most`. The last of them is not worth an epoch of waiting.
Duration time_to_recompute(const History& history, Step from, Duration most) {
  double sum_s = 0;
  for (Step step = from + 1; step + 1 < history.end(); step = step + 1) {
    const pb::Commit* commit = history.find(step);
    if (!commit || !((sum_s += std::abs(commit->interval_s())) < seconds(most))) return most;
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(sum_s));
}

}  // namespace

RecoveryPoint choose_recovery_point(const pb::ClusterConfig& config, const pb::Run& run, const History& history,
                                    const Participants& present, const std::set<ServerId>& draining,
                                    const Plan& previous, Duration waited, Duration longest_wait) {
  RecoveryPoint recovery_point;
  if (run.id() == 0) return recovery_point;

  for (const pb::MemberEntry& member : config.members()) {
    if (member.failed_audit().empty() || !present.contains(id_of(member.server()))) continue;
    recovery_point.blocked_reason.why = fmt::format(
        "{0} has failed an audit and cannot be barred: {1}. Stop it, remove it, or mend it and give `driftwell pardon "
        "{0}`",
        member.server().name(), member.failed_audit());
    return recovery_point;
  }

  const Step newest = newest_or_first(run, history);
  if (permanent_machines(present).size() < 2) {
    recovery_point.blocked_reason = {"a step must be stored on two machines, and only one is here",
                                     missed_servers(config, newest, present, {})};
    return recovery_point;
  }

  std::set<std::string> machines_with_room;
  std::vector<std::string> full;
  for (const auto& entry : present) {
    if (entry.second.disk().refuses_writes()) {
      full.push_back(entry.second.server().name());
    } else if (!entry.second.server().is_guest()) {
      machines_with_room.insert(entry.second.server().machine());
    }
  }
  if (machines_with_room.size() < 2) {
    recovery_point.blocked_reason = {"a step must be stored on two machines, and too many disks are full",
                                     std::move(full)};
    return recovery_point;
  }
  recovery_point.particles = count_of(config, run, history);
  if (std::string lack = lack_of_memory(recovery_point.particles, present, draining); !lack.empty()) {
    recovery_point.lacks_memory = true;
    recovery_point.blocked_reason = {std::move(lack), missed_servers(config, newest, present, {})};
    return recovery_point;
  }

  recovery_point.found = newest_whole_version(run, history, present, Holders::with_room);
  const Step from = recovery_point.found ? recovery_point.found->version.step : Step{};
  const bool possible = recovery_point.found || !run.model().empty();
  if (possible && from == newest) {
    recovery_point.steps = true;
    return recovery_point;
  }

  std::vector<std::string> missed = missed_servers(config, newest, present, previous);
  std::string lack = fmt::format("no server that is here holds some slices of step {}", newest.value);
  Duration wait = time_to_recompute(history, from, longest_wait);
  if (const auto stored = newest_whole_version(run, history, present); stored && stored->version.step == newest) {
    // Nothing is lost, and recomputing would need more of the room that is lacking.
    lack = fmt::format("some slices of step {} are only on disks that are full", newest.value);
    wait = kWaitsBeforeRestoring * longest_wait;
    if (!possible || waited < wait) {
      if (possible) recovery_point.replays_after = wait;
      recovery_point.blocked_reason = {lack + ", so the run waits for room", std::move(full)};
      return recovery_point;
    }
  }
  if (!possible) {
    recovery_point.blocked_reason = {
        fmt::format("{}, nor all of any earlier step: {}", lack,
                    missed.empty() ? "the run is lost" : "it is lost unless their holders return"),
        std::move(missed)};
  } else if (waited >= wait || missed.empty()) {
    recovery_point.steps = recovery_point.replays = true;
    recovery_point.blocked_reason = {fmt::format("{}, so it is being recomputed from step {}", lack, from.value),
                                     std::move(missed)};
  } else {
    recovery_point.replays_after = wait;
    recovery_point.blocked_reason = {
        fmt::format("{}; unless their holders return soon, it is recomputed from step {}", lack, from.value),
        std::move(missed)};
  }
  return recovery_point;
}

void adopt_finished_steps(RecoveryPoint& recovery_point, const pb::Run& run, History history,
                          const std::vector<pb::Commit>& finished, const Participants& present) {
  if (finished.empty() || !recovery_point.steps || recovery_point.replays || !recovery_point.found) return;
  if (run.has_doubt() && finished.front().step() <= run.doubt().last_step()) return;
  for (const pb::Commit& commit : finished) history.add(commit);
  std::map<Step, WholeVersion> whole = whole_versions(run, history, present, Holders::with_room);
  const auto is_on_two_machines = [&](const FoundSlice& slice) {
    std::set<std::string> machines;
    for (const ServerId holder : slice.holders) machines.insert(present.at(holder).server().machine());
    const auto is_lent = [&](ServerId holder) { return present.at(holder).server().is_guest(); };
    if (std::ranges::all_of(slice.holders, is_lent)) return false;
    return machines.size() >= 2;
  };
  for (const pb::Commit& commit : finished) {
    if (!whole.contains({commit.step()})) return;
    recovery_point.found = std::move(whole.at({commit.step()}));
    recovery_point.adopted.push_back(*history.find({commit.step()}));
    if (!std::ranges::all_of(recovery_point.found->slices, is_on_two_machines)) return;
  }
}

}  // namespace driftwell
