#include "cluster/retention/room.h"

#include <algorithm>
#include <cmath>

#include "cluster/consensus/quorum.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// A server's metadata log, its open log files, and the steps that a fast run writes before the leader hears that the
// disk is full. None of these shrinks with the run.
constexpr double kOverheadBytesOfAServer = 4e6;
constexpr double kMaxOverheadShare = 0.125;
constexpr double kForStepsUnderWay = 0.25;  // Of a step.

uint64_t particles_in(const History& history) { return history.empty() ? 0 : history.newest().tally().count(); }

// The share of the particles that have lately changed slices in a step. A change holds each of those whole.
double churn_of(const History& history) {
  constexpr uint64_t kSteps = 8;
  double migrants = 0;
  double particles = 0;
  for (const pb::Commit* commit : history.since(history.end() - std::min(history.end().value, kSteps))) {
    migrants += static_cast<double>(commit->costs().migrants());
    particles += static_cast<double>(commit->tally().count());
  }
  return std::min(migrants / std::max(particles, 1.0), 1.0);
}

// Whether the run advances, or will when it has its turn or is resumed.
bool may_advance(const pb::Run& run, const History& history) {
  if (run.state() != pb::Run::PAUSED) return wants_steps(run, history);
  return !is_deleted(run) && (!run.has_last_step() || history.end().value <= run.last_step());
}

bool has_own_share(const pb::Run& run) { return is_side_run(run) && !run.has_replay(); }

// Whether the run is long enough to need a checkpoint, however fast its steps are.
bool is_long(const pb::Run& run, const Timing& timing) {
  return !run.has_last_step() || run.last_step() >= run.first_step() + timing.checkpoint_every_steps;
}

bool has_checkpoint(const pb::Retention& retention, RunId run) {
  return std::ranges::any_of(retention.holds(),
                             [&](const Hold& hold) { return hold.run() == run && hold.reason() == Hold::CHECKPOINT; });
}

double bytes_of(uint64_t particles, uint32_t copies) { return static_cast<double>(bytes_of_a_step(particles, copies)); }

double bytes_of_a_checkpoint(const pb::Run& run, uint64_t particles) {
  return bytes_of(particles, std::max(copies_of(run), kCheckpointCopies));
}

// What the newest step needs beyond its bases, if the run is to advance at all.
double least_log_bytes(const pb::Run& run, uint64_t particles) {
  return (kMinStepsOfRoomToAdvance - 1) * bytes_of(particles, copies_of(run));
}

bool ends_soon(const pb::Run& run) {
  return run.has_last_step() && run.last_step() <= run.first_step() + kChangesInALog;
}

// What a run needs beyond the room to advance, so that a step that it has shown can be recomputed. A replay advances
// like any run. But if the run ends before its first log is full, the replay can wait for that, and use the log's room.
double bytes_to_recompute(const pb::Run& run, double step_bytes) {
  return step_bytes *
         (ends_soon(run) ? 2 * kStepsOfRoomToRecompute - kMinStepsOfRoomToAdvance : kMinStepsOfRoomToAdvance);
}

// The same if the replay and the run both keep their logs as short as they can.
double least_bytes_to_recompute(const pb::Run& run, double step_bytes) {
  return std::min(bytes_to_recompute(run, step_bytes), kStepsOfRoomToRecompute * step_bytes);
}

// With the waypoints from which that replay starts. The runs share this room.
double bytes_for_shown_steps(const pb::Run& run, double step_bytes) {
  return bytes_to_recompute(run, step_bytes) + (ends_soon(run) ? 0 : kReservedWaypoints * step_bytes);
}

bool is_replay(const pb::ClusterConfig& config, RunId id) {
  const pb::Run* run = find_run(config, id);
  return run != nullptr && run->has_replay();
}

// All that the runs and the uploads take, or are sure to take. Every decision about room starts from this one count.
struct Claims {
  // First, newest and kept steps and checkpoints, also of the runs that have not begun.
  double lasting = 0;
  double replays = 0;     // The part of that which replays hold. It ranks below the kept steps.
  double least_logs = 0;  // Of the runs that have a share of the pool, and of the largest other that may advance.
  double uploads = 0;
};

// Leaves out one run, or its upload, or all runs but one. A kept step counts once it is reviewed.
Claims count_claims(const pb::Retention& retention, const RetentionInputs& inputs, RunId except = 0,
                    const pb::Run* only = nullptr) {
  const auto particles_of = [&](const pb::Run& run) {
    const History& history = history_of(inputs.histories, run.id());
    const pb::Slots* slots = history.empty() ? find_slots(retention, run.id()) : nullptr;
    return slots ? slots->particles() : particles_in(history);
  };
  Claims claims;
  const auto claim = [&](const pb::Run& run, const Hold& hold, uint64_t steps) {
    const uint64_t particles = particles_of(run);
    if (particles == 0) return;
    const double bytes = static_cast<double>(steps) * bytes_of(particles, std::max(hold.copies(), copies_of(run)));
    claims.lasting += bytes;
    if (run.has_replay() || (hold.reason() == Hold::BRANCH && is_replay(inputs.config, hold.branch()))) {
      claims.replays += bytes;
    }
  };
  for (const Hold& hold : retention.holds()) {
    if (hold.run() == except || (only && hold.run() != only->id())) continue;
    if (hold.reason() == Hold::UPLOAD) claims.uploads += bytes_of(hold.particles(), kCheckpointCopies);
    const pb::Run* run = hold.has_expires_ms() ? nullptr : find_run(inputs.config, hold.run());
    if (run) claim(*run, hold, 1);
  }
  double logs_beside = 0;
  const auto count_run = [&](const pb::Run& run) {
    if (run.id() == except) return;
    const History& history = history_of(inputs.histories, run.id());
    const pb::Slots* slots = find_slots(retention, run.id());
    const Step end = slots ? std::min(history.end(), Step{slots->reviewed_end()}) : history.end();
    for (const Hold& hold : holds_in_slots(retention, run)) {
      claim(run, hold, hold.reason() == Hold::KEPT ? count_steps_of(range_of(hold), end) : 1);
    }
    if (!may_advance(run, history)) return;
    const double log = least_log_bytes(run, particles_of(run));
    if (has_own_share(run)) {
      logs_beside += log;
    } else {
      claims.least_logs = std::max(claims.least_logs, log);
    }
    if (!run.has_replay() && is_long(run, inputs.timing) && !has_checkpoint(retention, run.id())) {
      claims.lasting += bytes_of_a_checkpoint(run, particles_of(run));
    }
  };
  if (only) {
    count_run(*only);
  } else {
    std::ranges::for_each(inputs.config.runs(), count_run);
  }
  claims.least_logs += logs_beside;
  return claims;
}

double room_for_steps(const RetentionInputs& inputs) {
  const auto usable = static_cast<double>(inputs.disks.usable_bytes);
  const double overhead =
      std::min(kOverheadBytesOfAServer * static_cast<double>(count_voting(inputs.config)), kMaxOverheadShare * usable);
  return kFullShare * usable - overhead;
}

double reserved_for_shown_steps(const RetentionInputs& inputs, const std::set<RunId>& except) {
  double most = 0;
  for (const pb::Run& run : inputs.config.runs()) {
    if (run.hidden() || except.contains(run.id()) || !may_advance(run, history_of(inputs.histories, run.id())))
      continue;
    const double step = bytes_of(particles_of(inputs.config, inputs.histories, run), copies_of(run));
    most = std::max(most, bytes_for_shown_steps(run, step));
  }
  return most;
}

// How many steps after `from` the run's schedule asks for.
uint64_t kept_steps_to_come(const pb::Run& run, uint64_t from) {
  const uint64_t last = run.has_last_step() ? std::max(run.last_step(), from) : UINT64_MAX;
  return run.keep_every() == 0 ? 0 : last / run.keep_every() - from / run.keep_every();
}

}  // namespace

uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies) {
  return (particles + 1) * kPackedBytesPerParticle * std::max(copies, 2U);
}

bool does_a_run_advance(const RetentionInputs& inputs) {
  return std::ranges::any_of(inputs.config.runs(), [&](const pb::Run& run) {
    return !run.has_replay() && wants_steps(run, history_of(inputs.histories, run.id()));
  });
}

double lasting_claims(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run* only) {
  const Claims claims = count_claims(retention, inputs, 0, only);
  return claims.lasting - claims.replays;
}

uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles) {
  const Claims others = count_claims(retention, inputs, run.id());
  return kept_steps_that_fit_beside(others.lasting - others.replays, inputs, run, particles);
}

uint64_t kept_steps_that_fit_beside(double claims_of_others, const RetentionInputs& inputs, const pb::Run& run,
                                    uint64_t particles) {
  // The run also needs room for its first step, and for one checkpoint.
  const double taken = 2 * bytes_of(particles, kCheckpointCopies) + claims_of_others;
  const uint64_t usable = inputs.reachable_bytes ? inputs.reachable_bytes(run, particles) : inputs.disks.usable_bytes;
  const double room = kLastingShare * static_cast<double>(usable);
  auto budget = static_cast<uint64_t>(std::max(room - taken, 0.0));
  if (run.keep_bytes() > 0) budget = std::min(budget, run.keep_bytes());
  uint64_t most = kMaxKeptSteps;
  for (const pb::MemberEntry& member : inputs.config.members()) {
    const uint64_t memory = member.server().is_guest() ? 0 : member.server().memory_bytes();
    if (memory > 0) most = std::clamp(memory / kMemoryBytesForAKeptStep, kKeptStepsInAnyMemory, most);
  }
  return std::clamp<uint64_t>(budget / bytes_of_a_step(particles, copies_of(run)), 1, most);
}

double least_bytes_of_lasting_steps(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  const std::set<Step> steps =
      steps_held_for(wanted(retention, run), {Hold::INITIAL, Hold::CHECKPOINT, Hold::KEPT, Hold::BRANCH, Hold::TRUSTED},
                     history.end());
  const auto follows_another = [&](Step step) { return step != Step{} && steps.contains(step - 1); };
  const auto changes = static_cast<double>(std::ranges::count_if(steps, follows_another));
  const double bases = static_cast<double>(steps.size()) - changes;
  return (bases * kMinPackedBytesPerParticle + changes * kChangeBytesPerParticle) *
         static_cast<double>(particles_in(history) + 1) * std::max(copies_of(run), 2U);
}

bool has_room_for_checkpoint(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (is_long(run, inputs.timing) || has_checkpoint(retention, run.id())) return true;
  const uint64_t particles = particles_in(history_of(inputs.histories, run.id()));
  const double free = (kFullShare - inputs.disks.used_share) * static_cast<double>(inputs.disks.usable_bytes);
  return bytes_of_a_checkpoint(run, particles) + least_log_bytes(run, particles) <= free;
}

RoomForRun room_for_run(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                        uint64_t particles, RunId stopped) {
  const Claims others = count_claims(retention, inputs, run.id());
  RoomForRun room{.needed = bytes_of(particles, copies_of_first_step(run)), .uploads = others.uploads};
  room.left = room_for_steps(inputs) - others.lasting - others.least_logs;
  const bool advances = !run.has_last_step() || run.last_step() > run.first_step();
  const double step = bytes_of(particles, copies_of(run));
  const double for_shown_steps = advances ? bytes_for_shown_steps(run, step) : 0;
  const double taken = room_for_steps(inputs) - room.left;
  room.left -= std::max(reserved_for_shown_steps(inputs, {run.id(), stopped}) - for_shown_steps, 0.0);
  if (!advances) return room;

  room.needed += step + least_log_bytes(run, particles);
  const double shared_log = has_own_share(run) ? 0 : std::min(others.least_logs, least_log_bytes(run, particles));
  room.left += shared_log;
  if (is_long(run, inputs.timing)) room.needed += bytes_of_a_checkpoint(run, particles);
  // The least that it needs must also fit, beside the other runs, on the disks that the loss of a machine leaves.
  const double least = room.needed + least_bytes_to_recompute(run, step);
  const double at_risk = ends_soon(run) ? 0 : inputs.disks.share_at_risk;
  const double to_bear_a_loss = (least + at_risk * (taken - shared_log)) / (1 - at_risk);
  const double without_waypoints = std::max(room.needed + bytes_to_recompute(run, step), to_bear_a_loss);
  room.needed = std::max(room.needed + for_shown_steps, to_bear_a_loss);
  room.for_waypoints = room.needed - without_waypoints;
  if (run.keep_every() > 0) {
    const uint64_t asked_for = kept_steps_to_come(run, run.first_step());
    room.kept =
        step * static_cast<double>(std::min(asked_for, kept_steps_that_fit(retention, inputs, run, particles) - 1));
  }
  return room;
}

PoolRoom::PoolRoom(const pb::Retention& retention, const RetentionInputs& inputs)
    : retention_(retention), inputs_(inputs) {
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() == Hold::TRUSTED) trusted_.emplace(hold.run(), &hold);
  }
  const auto is_a_log = [](const Hold& hold) {
    return hold.reason() == Hold::RECENT && range_of(hold).last.value > hold.first();
  };
  std::ranges::copy_if(retention.holds(), std::back_inserter(recent_), is_a_log);
  for (const pb::Slots& slots : retention.slots()) {
    const pb::Run* run = find_run(inputs.config, slots.run());
    if (run) std::ranges::copy_if(holds_in_slots(retention, *run), std::back_inserter(recent_), is_a_log);
  }
  const Claims claims = count_claims(retention, inputs);
  double to_keep = 0;
  double largest_step = 0;
  for (const pb::Run& run : inputs.config.runs()) {
    const History& history = history_of(inputs.histories, run.id());
    const double step = bytes_of(particles_in(history), copies_of(run));
    largest_step = std::max(largest_step, step);
    if (!may_advance(run, history)) continue;
    to_keep += step * static_cast<double>(kept_steps_to_come(run, newest_or_first(run, history).value));
  }
  const auto usable = static_cast<double>(inputs.disks.usable_bytes);
  const double reserved = std::max(kLastingShare * usable - claims.lasting, 0.0);
  left_now_ = kFullShare * usable - claims.lasting - claims.least_logs - claims.uploads;
  least_logs_ = claims.least_logs;
  uploads_ = claims.uploads;
  left_to_recompute_ = room_for_steps(inputs) - (claims.lasting - claims.replays) - claims.least_logs;
  left_for_good_ = left_now_ - std::min(reserved, to_keep);
  // An idle pool will be given another run before the pins have ended, and probably one like those that it has.
  constexpr double kLongerLogs = kStepsOfRoomToAdvance / (kMinStepsOfRoomToAdvance - 1) - 1;
  left_for_pins_ = claims.least_logs > 0 ? left_for_good_ - kLongerLogs * claims.least_logs
                                         : left_now_ - reserved - kStepsOfRoomToAdvance * largest_step;
}

double PoolRoom::step_bytes(RunId id) const {
  const pb::Run* run = find_run(inputs_.config, id);
  return bytes_of(particles_in(history_of(inputs_.histories, id)), run ? copies_of(*run) : 0);
}

// The disks may fill unevenly, or with spare copies, so their reports can lower it.
double PoolRoom::for_pins(RunId run) const {
  const DiskOutlook& disks = inputs_.disks;
  if (disks.crowded) return 0;
  const double free = (kReadersShare - disks.used_share) * static_cast<double>(disks.usable_bytes);
  const double room = std::min(left_for_pins_, taken_for_a_while() + free) - kMinServedSteps * step_bytes(run);
  return std::max(std::max(room, step_bytes(run)) - static_cast<double>(retention_.for_refused_run().bytes()), 0.0);
}

bool PoolRoom::is_overdrawn(RunId run) const {
  const double promised = bytes_of_recent_steps(&Hold::has_expires_ms);
  return promised + taken_by_pins() > std::max(left_for_good_, kMinServedSteps * step_bytes(run));
}

double PoolRoom::taken_for_a_while() const {
  double bytes = taken_by_pins() + taken(Rank::served) + bytes_of_recent_steps({});
  for (const Hold& hold : retention_.holds()) {
    if (is_upload(hold)) bytes += bytes_of(hold.particles(), kCheckpointCopies);
  }
  for (const pb::Run& run : inputs_.config.runs()) {
    if (!run.has_replay() || run.replay().stage() != pb::Replay::COMPUTING) continue;
    bytes += kStepsOfRoomForAReplay * step_bytes(run.replay().run());
  }
  return bytes;
}

// A client's pin lasts so long that the kept step under it may be thinned out.
PoolRoom::HeldRun& PoolRoom::held_run(RunId id) const {
  const auto [entry, is_new] = held_runs_.try_emplace(id);
  HeldRun& held = entry->second;
  if (is_new) held.run = find_run(inputs_.config, id);
  if (!is_new || !held.run) return held;
  const History& history = history_of(inputs_.histories, id);
  held.step_bytes = step_bytes(id);
  held.newest = newest_or_first(*held.run, history);
  held.wants_steps = wants_steps(*held.run, history);
  for (const Hold& hold : holds_in_slots(retention_, *held.run)) {
    if (hold.reason() == Hold::RECENT || !is_readable(hold)) continue;
    const bool may_be_thinned = hold.reason() == Hold::KEPT && may_advance(*held.run, history);
    (may_be_thinned ? held.for_a_visit : held.for_good).push_back(range_of(hold));
  }
  for (auto [trusted, end] = trusted_.equal_range(id); trusted != end; ++trusted)
    held.for_good.push_back(range_of(*trusted->second));
  return held;
}

bool PoolRoom::is_pinned(HeldRun& held, Step step) const {
  if (!held.pinned) {
    held.pinned.emplace();
    for (const Hold& hold : retention_.holds()) {
      if (hold.run() == held.run->id() && is_clients_pin(hold)) held.pinned->insert(hold.first());
    }
  }
  return held.pinned->contains(step.value);
}

bool PoolRoom::stays_anyway(const Hold& hold) const {
  HeldRun& held = held_run(hold.run());
  if (!held.run) return true;
  const Step step{hold.first()};
  const bool stands_still = !held.wants_steps || (is_brief(hold) && inputs_.disks.full);
  if (stands_still && !held.run->has_replay() && step == held.newest) return true;
  const auto has_it = [&](const StepRange& range) { return range.contains(step); };
  if (std::ranges::any_of(held.for_good, has_it)) return true;
  return is_brief(hold) && (std::ranges::any_of(held.for_a_visit, has_it) || is_pinned(held, step));
}

double PoolRoom::taken_by_pins(const HoldTest& test) const {
  if (test) return taken(Rank::pinned, test);
  if (!taken_by_all_pins_) taken_by_all_pins_ = taken(Rank::pinned);
  return *taken_by_all_pins_;
}

double PoolRoom::taken(Rank rank, const HoldTest& test) const {
  absl::flat_hash_set<std::pair<RunId, uint64_t>> steps;
  double bytes = 0;
  for (const Hold& hold : retention_.holds()) {
    if (rank_of(hold) != rank || hold.reason() == Hold::RECENT || (test && !test(hold))) continue;
    if (!stays_anyway(hold) && steps.emplace(hold.run(), hold.first()).second) bytes += held_run(hold.run()).step_bytes;
  }
  return bytes;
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
  if (inputs_.disks.full && does_a_run_advance(inputs_)) return 0;
  // They leave all that a replay needs to begin, beside the servers' metadata.
  const double left = std::min(left_now_, left_to_recompute_ - kForStepsUnderWay * least_logs_);
  const double slots = (left - taken_by_pins()) / step_bytes(run) - kStepsOfRoomToRecompute;
  return slots < kStepsForLatestToMove ? 0 : static_cast<size_t>(std::min<double>(slots, kStepsForLatest));
}

size_t PoolRoom::slots_for_a_token(RunId run) const {
  const double for_logs = does_a_run_advance(inputs_) ? kStepsOfRoomToAdvance - 1 : 0;
  return static_cast<size_t>(std::max(((left_now_ - taken_by_pins()) / step_bytes(run) - for_logs) / 2, 1.0));
}

double PoolRoom::steps_until_full(RunId run) const {
  return (kFullShare - inputs_.disks.pooled_share()) * static_cast<double>(inputs_.disks.usable_bytes) /
         step_bytes(run);
}

bool PoolRoom::has_room_to_recompute(RunId run) const {
  return steps_until_full(run) >= kStepsOfRoomToRecompute + (does_a_run_advance(inputs_) ? kForStepsUnderWay : 0);
}

// The reports include logs that the stores shorten only when a replay takes their room. So the plan counts too, unless
// the disks are fuller than such logs can explain. The recent steps that nobody was promised go then too.
bool PoolRoom::has_room_for_owed_step(RunId run) const {
  const double unpromised = bytes_of_recent_steps(
      [&](const Hold& hold) { return hold.run() == run && hold.notice_ms() == 0 && !hold.has_expires_ms(); });
  const double planned = (left_now_ - taken_for_a_while() + unpromised) / step_bytes(run);
  if (must_runs_make_way(run)) {
    const double with_runs_at_rest = planned + least_logs_ / step_bytes(run) - kForStepsUnderWay;
    return steps_until_full(run) >= 1 || (!inputs_.disks.crowded && with_runs_at_rest >= 1);
  }
  return has_room_to_recompute(run) ||
         (inputs_.disks.used_share <= kReadersShare && planned >= kStepsOfRoomToRecompute);
}

bool PoolRoom::must_runs_make_way(RunId id) const {
  const pb::Run* run = find_run(inputs_.config, id);
  return run && does_a_run_advance(inputs_) && left_to_recompute_ < least_bytes_to_recompute(*run, step_bytes(id)) &&
         steps_until_full(id) < kStepsOfRoomToRecompute + kForStepsUnderWay;
}

// The plan decides, since the reports include logs that the stores shorten only when something takes their room. It
// counts the disks of absent members, and a whole step for each that is visited, so the reports may also allow more.
double PoolRoom::slots_for_waypoints(RunId run) const {
  const DiskOutlook& disks = inputs_.disks;
  if (disks.full) return 0;
  double one_of_each_run = step_bytes(run);
  double for_replays = 0;
  for (const pb::Slots& slots : retention_.slots()) {
    const pb::Run* other = find_run(inputs_.config, slots.run());
    if (!other || other->id() == run || other->has_suspended_at()) continue;
    if (other->has_replay()) {
      for_replays += (slots.lacks_first_step() ? kMinStepsOfRoomToAdvance : kStepsOfRoomForAReplay) *
                     step_bytes(other->replay().run());
    } else if (slots.recent_lack_notice()) {
      one_of_each_run += step_bytes(other->id());
    }
  }
  const double present =
      std::min(disks.servers / std::max(static_cast<double>(count_voting(inputs_.config)), 1.0), 1.0);
  const double absent = disks.servers == 0 ? 0 : (1 - present) * room_for_steps(inputs_);
  const double for_readers =
      taken_by_pins() + taken(Rank::served, std::not_fn(is_waypoint)) +
      bytes_of_recent_steps([&](const Hold& hold) { return hold.run() != run || hold.has_expires_ms(); });
  const double planned = left_to_recompute_ - absent - uploads_ - for_readers -
                         std::max(for_replays, kMinStepsOfRoomToAdvance * step_bytes(run));
  const double reported =
      taken(Rank::served, is_waypoint) + (free_slots(run) - kMinStepsOfRoomToAdvance) * step_bytes(run);
  const double within_limit =
      left_to_submitter(*find_run(inputs_.config, run)) -
      bytes_of_recent_steps([&](const Hold& hold) { return hold.run() == run && hold.has_expires_ms(); });
  const double slots = std::min(std::max(planned, reported) / one_of_each_run, within_limit / step_bytes(run));
  return std::clamp(slots, 0.0, kMaxWaypoints);
}

// The oldest of them needs bases of its own.
bool PoolRoom::do_recent_steps_fit_as_waypoints(const pb::Run& run) const {
  const double step_s = history_of(inputs_.histories, run.id()).typical_step_s();
  if (!(step_s > 0)) return false;
  const double steps =
      std::max(static_cast<double>(count_recent_steps(run)), seconds(inputs_.timing.retention) / step_s);
  const double slots = 1 + steps * log_bytes(run, 1) / step_bytes(run.id());
  return slots <= kReservedWaypoints && slots <= slots_for_waypoints(run.id());
}

double PoolRoom::log_bytes(const pb::Run& run, uint64_t steps) const {
  const double churn = churn_of(history_of(inputs_.histories, run.id()));
  return static_cast<double>(steps) * (kChangeBytesPerParticle / kPackedBytesPerParticle + churn) *
         step_bytes(run.id());
}

double PoolRoom::bytes_of_recent_steps(const HoldTest& test) const {
  double bytes = 0;
  for (const Hold& hold : recent_) {
    if (test && !test(hold)) continue;
    const pb::Run* run = find_run(inputs_.config, hold.run());
    const uint64_t steps = count_steps_of(range_of(hold), history_of(inputs_.histories, hold.run()).end());
    if (run && steps > 0) bytes += log_bytes(*run, steps - 1);
  }
  return bytes;
}

// They are either held or owed. A new leader may not know yet how old they are.
uint64_t PoolRoom::count_recent_steps(const pb::Run& run) const {
  const uint64_t newest = newest_or_first(run, history_of(inputs_.histories, run.id())).value;
  const pb::Slots* slots = find_slots(retention_, run.id());
  uint64_t first = slots ? std::min(newest, slots->oldest_recent()) : newest;
  for (const auto* list : {&retention_.holds(), &retention_.owed()}) {
    for (const Hold& hold : *list) {
      if (hold.run() == run.id() && hold.reason() == Hold::RECENT) first = std::min(first, hold.first());
    }
  }
  return newest - std::clamp(inputs_.of(run).oldest_owed.value, first, newest);
}

// A fast run takes all of this at once, and may add all of its kept steps before these promises end.
double PoolRoom::for_unasked_promises(RunId run) const {
  const double margin = (kFullShare - kReadersShare) * static_cast<double>(inputs_.disks.usable_bytes);
  return std::max(left_for_good_ - margin - taken_by_pins() - kMinServedSteps * step_bytes(run), step_bytes(run));
}

// What the limit leaves beside the settings of the submitter's runs, and the recent steps of its other runs.
double PoolRoom::left_to_submitter(const pb::Run& run) const {
  const auto limits = run.submitter().empty() ? std::nullopt : limits_of(inputs_.config, run.submitter());
  if (!limits) return HUGE_VAL;
  if (submitted_.empty()) submitted_ = runs_by_submitter(inputs_.config, inputs_.histories);
  const double of_others = bytes_of_recent_steps([&](const Hold& hold) {
    const pb::Run* other = find_run(inputs_.config, hold.run());
    return other && other->id() != run.id() && other->submitter() == run.submitter();
  });
  const double for_oldest = step_bytes(run.id());  // It needs a base of its own.
  return static_cast<double>(limits->disk_bytes()) - submitted_[run.submitter()].disk_bytes - of_others - for_oldest;
}

// Side runs share the room, so what the others hold counts too. Steps that are promised in vain keep their room for
// Timing::retention. So a run gets a third of it at once, and the rest as its recent steps grow older.
bool PoolRoom::has_room_for_recent_steps(const pb::Run& run) const {
  if (inputs_.disks.tight) return false;
  const double of_others = bytes_of_recent_steps([&](const Hold& hold) { return hold.run() != run.id(); });
  const double room = std::min(for_unasked_promises(run.id()) - of_others, left_to_submitter(run));
  const History& history = history_of(inputs_.histories, run.id());
  const uint64_t steps = count_recent_steps(run);
  const uint64_t to_come = run.last_step() - std::min(run.last_step(), history.end().value);
  const bool fits_to_its_end = run.has_last_step() && log_bytes(run, steps) + log_bytes(run, to_come) <= room;
  const double age = static_cast<double>(steps) * history.typical_step_s() / seconds(inputs_.timing.retention);
  return log_bytes(run, steps) <= room * (fits_to_its_end ? 1 : std::min(age + 1.0 / 3, 1.0));
}

bool PoolRoom::has_room_for_notice(const pb::Run& run) const {
  if (run.has_suspended_at() || run.keep_every() == 0) return true;
  uint64_t stride = UINT64_MAX;
  for (const StepRange& kept : kept_ranges(retention_, run)) {
    if (kept.last == Step{UINT64_MAX}) stride = kept.stride;
  }
  const uint64_t added = count_recent_steps(run) / stride;
  double left = for_unasked_promises(run.id()) - bytes_of_recent_steps({});
  if (added > 1 && inputs_.disks.tight && inputs_.reachable_bytes) {  // They lie where the kept steps do.
    const uint64_t reachable = inputs_.reachable_bytes(run, particles_in(history_of(inputs_.histories, run.id())));
    left -= kReadersShare *
            static_cast<double>(inputs_.disks.usable_bytes - std::min(reachable, inputs_.disks.usable_bytes));
  }
  return added <= 1 || static_cast<double>(added) * step_bytes(run.id()) <= left;
}

}  // namespace driftwell
