#include "cluster/retention/room.h"

#include <algorithm>
#include <cmath>

namespace driftwell {
namespace {

using Hold = pb::Hold;

constexpr double kSlotsOfAChange = kChangeBytesPerParticle / kPackedBytesPerParticle;

uint64_t particles_in(const History& history) { return history.empty() ? 0 : history.newest().tally().count(); }

// A change holds each particle whole that has moved to another slice.
double slots_of_change(const pb::Commit& commit) {
  const auto particles = static_cast<double>(std::max<uint64_t>(commit.tally().count(), 1));
  return kSlotsOfAChange + std::min(static_cast<double>(commit.costs().migrants()) / particles, 1.0);
}

}  // namespace

bool does_a_run_advance(const RetentionInputs& inputs) {
  return std::ranges::any_of(inputs.config.runs(), [&](const pb::Run& run) {
    return !run.has_replay() && wants_steps(run, history_of(inputs.histories, run.id()));
  });
}

PoolRoom::PoolRoom(const pb::Retention& retention, const RetentionInputs& inputs)
    : retention_(retention), inputs_(inputs) {
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() == Hold::TRUSTED || is_clients_pin(hold)) lasting_.emplace(hold.run(), &hold);
  }
  for (const pb::Slots& slots : retention.slots()) {
    const uint64_t end = history_of(inputs.histories, slots.run()).end().value;
    const bool has_a_log = slots.has_oldest_recent() && !slots.has_end() && slots.oldest_recent() + 1 < end;
    const pb::Run* run = has_a_log ? find_run(inputs.config, slots.run()) : nullptr;
    if (run) recent_.emplace_back(run, log_bytes(run->id(), end - 1 - slots.oldest_recent()));
  }
  const Claims claims = count_claims(retention, inputs, {.with_stopped_runs = true});
  const auto usable = static_cast<double>(inputs.disks.usable_bytes);
  const double reserved = std::max(kLastingShare * usable - claims.lasting, 0.0);
  least_logs_ = claims.least_logs;
  left_now_ = kFullShare * usable - claims.lasting - claims.least_logs - claims.uploads;
  left_to_recompute_ = room_for_steps(inputs) - (claims.lasting - claims.replays) - claims.least_logs;
  left_for_good_ = left_now_ - std::min(reserved, claims.kept_to_come);
  if (claims.least_logs > 0) {
    constexpr double kLongerLogs = kStepsOfRoomToAdvance / (kMinStepsOfRoomToAdvance - 1) - 1;
    left_for_pins_ = left_for_good_ - kLongerLogs * claims.least_logs;
    return;
  }
  // An idle pool will be given another run before the pins have ended, and probably one like those that it has.
  uint64_t largest_step = 0;
  for (const pb::Run& run : inputs.config.runs()) {
    const uint64_t particles = particles_in(history_of(inputs.histories, run.id()));
    largest_step = std::max(largest_step, bytes_of_a_step(particles, copies_of(run)));
  }
  left_for_pins_ = left_now_ - reserved - kStepsOfRoomToAdvance * static_cast<double>(largest_step);
}

double PoolRoom::step_bytes(RunId id) const {
  const pb::Run* run = find_run(inputs_.config, id);
  return static_cast<double>(
      bytes_of_a_step(particles_in(history_of(inputs_.histories, id)), run ? copies_of(*run) : 0));
}

// The last few changes stand for all.
double PoolRoom::log_bytes(RunId run, uint64_t steps) const {
  constexpr uint64_t kSample = 8;
  const History& history = history_of(inputs_.histories, run);
  const std::vector<const pb::Commit*> commits = history.since(history.end() - std::min(history.end().value, kSample));
  double slots = 0;
  for (const pb::Commit* commit : commits) slots += slots_of_change(*commit) / static_cast<double>(commits.size());
  return static_cast<double>(steps) * slots * step_bytes(run);
}

// A client's pin lasts so long that the kept step under it may be thinned out.
bool PoolRoom::stays_anyway(const Hold& lease) const {
  const pb::Run* run = find_run(inputs_.config, lease.run());
  if (!run) return true;
  const History& history = history_of(inputs_.histories, run->id());
  const Step step{lease.first()};
  const bool stands_still = !wants_steps(*run, history) || (is_brief(lease) && inputs_.disks.full);
  if (stands_still && !run->has_replay() && step == newest_or_first(*run, history)) return true;
  const auto outlasts_it = [&](const Hold& other) {
    const bool is_sure =
        is_brief(lease) || (other.reason() == Hold::KEPT ? !may_advance(*run, history) : !is_clients_pin(other));
    return is_sure && other.reason() != Hold::RECENT && is_readable(other) && range_of(other).contains(step);
  };
  const auto [first, end] = lasting_.equal_range(run->id());
  return std::any_of(first, end, [&](const auto& entry) { return outlasts_it(*entry.second); }) ||
         std::ranges::any_of(holds_in_slots(retention_, *run), outlasts_it);
}

double PoolRoom::bytes_of(const Hold& lease) const {
  if (lease.last() <= lease.first()) return stays_anyway(lease) ? 0 : step_bytes(lease.run());
  return log_bytes(lease.run(), count_steps_of(range_of(lease), history_of(inputs_.histories, lease.run()).end()));
}

// A step that is returning counts with its replay.
double PoolRoom::taken(Rank rank, const HoldTest& test) const {
  std::set<std::tuple<RunId, uint64_t, uint64_t>> ranges;
  double bytes = 0;
  for (const Hold& hold : retention_.holds()) {
    if (rank_of(hold) != rank || state_of(hold) != Hold::STORED || (test && !test(hold))) continue;
    if (ranges.emplace(hold.run(), hold.first(), hold.last()).second) bytes += bytes_of(hold);
  }
  return bytes;
}

double PoolRoom::bytes_of_recent_steps(const std::function<bool(const pb::Run&)>& test) const {
  double sum = 0;
  for (const auto& [run, bytes] : recent_) sum += !test || test(*run) ? bytes : 0;
  return sum;
}

double PoolRoom::taken_for_a_while() const {
  double bytes = taken(Rank::pinned) + taken(Rank::served) + bytes_of_recent_steps();
  for (const Hold& hold : retention_.holds()) {
    if (is_upload(hold)) bytes += static_cast<double>(bytes_of_a_step(hold.particles(), kCheckpointCopies));
  }
  for (const pb::Run& run : inputs_.config.runs()) {
    if (!run.has_replay() || run.replay().stage() != pb::Replay::COMPUTING) continue;
    bytes += kStepsOfRoomForAReplay * step_bytes(run.replay().run());
  }
  return bytes;
}

// The disks may fill unevenly, or with spare copies, so their reports can lower it.
double PoolRoom::for_pins(RunId run) const {
  const DiskOutlook& disks = inputs_.disks;
  if (disks.crowded) return 0;
  const double free = (kReadersShare - disks.used_share) * static_cast<double>(disks.usable_bytes);
  const double room = std::min(left_for_pins_, taken_for_a_while() + free) - kClaimedStepsForLatest * step_bytes(run);
  return std::max(std::max(room, step_bytes(run)) - static_cast<double>(retention_.for_refused_run().bytes()), 0.0);
}

// Repair needs disks that are not crowded. And visited steps fill the fastest servers first, which must stay at work.
double PoolRoom::free_slots(RunId run) const {
  const DiskOutlook& disks = inputs_.disks;
  const auto usable = static_cast<double>(disks.usable_bytes);
  const double on_average = (kReadersShare - disks.mean_share()) * usable;
  const double on_fullest = room_for_steps(inputs_) - std::max(disks.fullest_share, disks.pooled_share()) * usable;
  return std::min(on_average / step_bytes(run), on_fullest / step_bytes(run) - kMinStepsOfRoomToAdvance);
}

size_t PoolRoom::slots_for_latest(RunId run) const {
  if (does_a_run_wait(inputs_)) return 0;
  // They leave all that a replay needs to begin, beside the servers' metadata.
  const double left = std::min(left_now_, left_to_recompute_ - kForStepsUnderWay * least_logs_);
  const double slots = (left - taken_by_pins()) / step_bytes(run) - kStepsOfRoomToRecompute;
  const size_t most = inputs_.disks.crowded ? kStepsForLatestToMove : kStepsForLatest;
  return slots < kStepsForLatestToMove ? 0 : static_cast<size_t>(std::min(slots, static_cast<double>(most)));
}

size_t PoolRoom::slots_for_a_token(RunId run) const {
  const double for_logs = does_a_run_advance(inputs_) ? kStepsOfRoomToAdvance - 1 : 0;
  return static_cast<size_t>(std::max(((left_now_ - taken_by_pins()) / step_bytes(run) - for_logs) / 2, 1.0));
}

// For the steps that nobody has asked for. A fast run takes all of this sooner than the disks report it.
double PoolRoom::spare_bytes(RunId run) const {
  const double margin = (kFullShare - kReadersShare) * static_cast<double>(inputs_.disks.usable_bytes);
  const double left = left_for_good_ - margin - taken_by_pins() - kClaimedStepsForLatest * step_bytes(run);
  return std::max(left, step_bytes(run));
}

double PoolRoom::slots_for_thinned_steps(RunId run) const {
  const double left = spare_bytes(run) - bytes_of_recent_steps() - taken(Rank::served, std::not_fn(is_requested));
  if (!inputs_.disks.tight) return left / step_bytes(run);
  // They lie where the kept steps do, which may have to include the smallest disk.
  const uint64_t usable = inputs_.disks.usable_bytes;
  const uint64_t particles = particles_in(history_of(inputs_.histories, run));
  const uint64_t reachable =
      inputs_.reachable_bytes ? inputs_.reachable_bytes(*find_run(inputs_.config, run), particles) : usable;
  const double out_of_reach = kReadersShare * static_cast<double>(usable - std::min(reachable, usable));
  return std::min((left - out_of_reach) / step_bytes(run), free_slots(run));
}

// What the limit leaves beside the settings of the submitter's runs, and the recent steps of its other runs.
double PoolRoom::left_to_submitter(const pb::Run& run) const {
  const auto limits = run.submitter().empty() ? std::nullopt : limits_of(inputs_.config, run.submitter());
  if (!limits) return HUGE_VAL;
  if (submitted_.empty()) submitted_ = runs_by_submitter(inputs_.config, inputs_.histories);
  const double of_others = bytes_of_recent_steps(
      [&](const pb::Run& other) { return other.id() != run.id() && other.submitter() == run.submitter(); });
  const double for_oldest = step_bytes(run.id());  // It needs a base of its own.
  return static_cast<double>(limits->disk_bytes()) - submitted_[run.submitter()].disk_bytes - of_others - for_oldest;
}

// Side runs share the room. On tight disks a longer log would have the stores write bases far more often. There, only a
// run that is so slow that all of its recent steps fit in the claim for `latest` keeps them, while `latest` does not.
Step PoolRoom::oldest_recent_step_that_fits(const pb::Run& run, Step oldest) const {
  const DiskOutlook& disks = inputs_.disks;
  const History& history = history_of(inputs_.histories, run.id());
  const Step newest = newest_or_first(run, history);
  if (oldest >= newest || disks.usable_bytes == 0) return oldest;
  const double step = step_bytes(run.id());
  const double of_others = bytes_of_recent_steps([&](const pb::Run& other) { return other.id() != run.id(); });
  double room = spare_bytes(run.id());
  if (disks.tight) {
    if (disks.crowded || disks.fullest_share > kReadersShare) return newest;
    const size_t slots = std::min(slots_for_latest(run.id()), kClaimedStepsForLatest);
    room = (static_cast<double>(slots) - 1) * step - taken(Rank::served);  // The oldest needs bases of its own.
    if (seconds(inputs_.timing.retention) * kSlotsOfAChange * step > room * history.typical_step_s()) return newest;
  }
  double slots = std::min(room - of_others, left_to_submitter(run)) / step;
  if (slots >= static_cast<double>(newest.value - oldest.value) * (kSlotsOfAChange + 1)) return oldest;
  Step first = newest;
  for (const pb::Commit* commit = nullptr; first > oldest && (commit = history.find(first)); first = first - 1) {
    if ((slots -= slots_of_change(*commit)) < 0) break;
  }
  return first;
}

bool PoolRoom::has_room_to_recompute(RunId run, double slots) const {
  const double free = (kFullShare - inputs_.disks.pooled_share()) * static_cast<double>(inputs_.disks.usable_bytes);
  return free / step_bytes(run) >= slots + (does_a_run_advance(inputs_) ? kForStepsUnderWay : 0);
}

// The reports include logs that the stores shorten only when a replay takes their room. So the plan counts too, unless
// the disks are fuller than such logs can explain.
bool PoolRoom::has_room_to_restore(RunId run) const {
  const double planned = (left_now_ - taken_for_a_while() + bytes_of_recent_steps()) / step_bytes(run);
  return !inputs_.disks.full && (has_room_to_recompute(run, kStepsOfRoomToRestore) ||
                                 (inputs_.disks.used_share <= kReadersShare && planned >= kStepsOfRoomToRestore));
}

}  // namespace driftwell
