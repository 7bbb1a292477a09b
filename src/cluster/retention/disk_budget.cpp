#include "cluster/retention/disk_budget.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cluster/consensus/quorum.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// A server's metadata log, its open log files, and the steps that a fast run writes before the leader hears that the
// disk is full. None of these shrinks with the run.
constexpr double kOverheadBytesOfAServer = 4e6;
constexpr double kMaxOverheadShare = 0.125;

uint64_t particles_in(const History& history) { return history.empty() ? 0 : history.newest().tally().count(); }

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

// What a run needs beyond the room to advance, so that a step that it has shown can be recomputed. A replay advances
// like any run. But if the run ends before its first log is full, the replay can wait for that, and use the log's room.
double bytes_to_recompute(const pb::Run& run, double step_bytes) {
  const bool ends_soon = run.has_last_step() && run.last_step() <= run.first_step() + kChangesInALog;
  return step_bytes * (ends_soon ? 2 * kStepsOfRoomToRecompute - kMinStepsOfRoomToAdvance : kMinStepsOfRoomToAdvance);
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

// Leaves out one run, or its upload. A kept step counts once it is reviewed.
Claims count_claims(const pb::Retention& retention, const RetentionInputs& inputs, RunId except = 0) {
  std::map<RunId, uint64_t> announced;
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() == Hold::INITIAL) announced[hold.run()] = hold.particles();
  }
  const auto particles_of = [&](RunId run) {
    const History& history = history_of(inputs.histories, run);
    return history.empty() ? announced[run] : particles_in(history);
  };

  Claims claims;
  for (const Hold& hold : retention.holds()) {
    if (hold.run() == except) continue;
    if (hold.reason() == Hold::UPLOAD) claims.uploads += bytes_of(hold.particles(), kCheckpointCopies);
    const pb::Run* run = hold.has_expires_ms() ? nullptr : find_run(inputs.config, hold.run());
    if (!run || particles_of(run->id()) == 0) continue;
    const Step end = std::min(history_of(inputs.histories, run->id()).end(), Step{hold.reviewed_end()});
    const auto steps = static_cast<double>(hold.reason() == Hold::KEPT ? count_steps_of(hold, end) : 1);
    const double bytes = steps * bytes_of(particles_of(run->id()), std::max(hold.copies(), copies_of(*run)));
    claims.lasting += bytes;
    if (run->has_replay() || (hold.reason() == Hold::BRANCH && is_replay(inputs.config, hold.branch()))) {
      claims.replays += bytes;
    }
  }
  double logs_beside = 0;
  for (const pb::Run& run : inputs.config.runs()) {
    if (run.id() == except || !may_advance(run, history_of(inputs.histories, run.id()))) continue;
    const double log = least_log_bytes(run, particles_of(run.id()));
    if (has_own_share(run)) {
      logs_beside += log;
    } else {
      claims.least_logs = std::max(claims.least_logs, log);
    }
    if (!run.has_replay() && is_long(run, inputs.timing) && !has_checkpoint(retention, run.id())) {
      claims.lasting += bytes_of_a_checkpoint(run, particles_of(run.id()));
    }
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

// What a step adds to the logs. It is the median of the last few, since some steps also write bases.
std::optional<double> measured_change_bytes(const History& history) {
  constexpr uint64_t kSteps = 20;
  std::vector<uint64_t> written;
  for (const pb::Commit* commit : history.since(history.end() - std::min(history.end().value, kSteps))) {
    const auto& bytes = commit->costs().bytes();
    if (const auto found = bytes.find("written"); found != bytes.end()) written.push_back(found->second);
  }
  if (written.size() < kSteps) return std::nullopt;
  std::ranges::sort(written);
  return static_cast<double>(written[written.size() / 2]);
}

double change_bytes(const pb::Run& run, const History& history) {
  return measured_change_bytes(history).value_or(kChangeBytesPerParticle * copies_of(run) *
                                                 static_cast<double>(particles_in(history)));
}

// The stride of the run's coming kept steps, or 0 if it keeps none.
uint64_t coming_stride(const pb::Retention& retention, RunId run) {
  uint64_t stride = 0;
  for (const Hold& hold : retention.holds()) {
    if (hold.run() != run || hold.reason() != Hold::KEPT || hold.has_last()) continue;
    if (stride == 0 || range_of(hold).stride < stride) stride = range_of(hold).stride;
  }
  return stride;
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

// Short steps are committed in bursts, so the median would be far too short. The longest few may include a fault.
double sustained_step_s(const History& history) {
  constexpr uint64_t kSteps = 40;
  constexpr size_t kMinSteps = 4;
  std::vector<double> intervals;
  for (const pb::Commit* commit : history.since(history.end() - std::min(history.end().value, kSteps))) {
    if (commit->interval_s() > 0) intervals.push_back(commit->interval_s());
  }
  if (intervals.size() < kMinSteps) return 0;
  std::ranges::sort(intervals);
  intervals.resize(intervals.size() - 1 - intervals.size() / kSteps);
  return std::reduce(intervals.begin(), intervals.end()) / static_cast<double>(intervals.size());
}

uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles) {
  // The run also needs room for its first step, and for one checkpoint.
  const Claims others = count_claims(retention, inputs, run.id());
  const double taken = 2 * bytes_of(particles, kCheckpointCopies) + others.lasting - others.replays;
  const double room = kLastingShare * static_cast<double>(inputs.disks.usable_bytes);
  auto budget = static_cast<uint64_t>(std::max(room - taken, 0.0));
  if (run.keep_bytes() > 0) budget = std::min(budget, run.keep_bytes());
  return std::clamp<uint64_t>(budget / bytes_of_a_step(particles, copies_of(run)), 1, kMaxKeptSteps);
}

double least_bytes_of_lasting_steps(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  const std::set<Step> steps = steps_held_for(
      retention, run.id(), {Hold::INITIAL, Hold::CHECKPOINT, Hold::KEPT, Hold::BRANCH, Hold::TRUSTED}, history.end());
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
                        uint64_t particles) {
  const Claims others = count_claims(retention, inputs, run.id());
  RoomForRun room{.needed = bytes_of(particles, copies_of_first_step(run)), .uploads = others.uploads};
  room.left = room_for_steps(inputs) - others.lasting - others.least_logs;
  if (run.has_last_step() && run.last_step() <= run.first_step()) return room;

  const double step = bytes_of(particles, copies_of(run));
  room.needed += step + least_log_bytes(run, particles);
  room.needed += bytes_to_recompute(run, step);
  if (!has_own_share(run)) room.left += std::min(others.least_logs, least_log_bytes(run, particles));
  if (is_long(run, inputs.timing)) room.needed += bytes_of_a_checkpoint(run, particles);
  if (run.keep_every() > 0) {
    const uint64_t asked_for =
        ((run.has_last_step() ? run.last_step() : UINT64_MAX) - run.first_step()) / run.keep_every();
    room.kept =
        step * static_cast<double>(std::min(asked_for, kept_steps_that_fit(retention, inputs, run, particles) - 1));
  }
  return room;
}

DiskBudget::DiskBudget(const pb::Retention& retention, const RetentionInputs& inputs)
    : retention_(retention),
      inputs_(inputs),
      for_pins_(forecast(Rank::pinned)),
      for_served_steps_(forecast(Rank::served)),
      taken_by_pins_(taken(Rank::pinned)),
      taken_by_served_steps_(taken(Rank::served)),
      recent_bytes_(bytes_of_recent_steps()) {}

double DiskBudget::step_bytes(RunId id) const {
  const pb::Run* run = find_run(inputs_.config, id);
  const uint64_t particles = particles_in(history_of(inputs_.histories, id));
  return static_cast<double>(bytes_of_a_step(particles, run ? copies_of(*run) : 0));
}

// How full the disks are swings with the logs. So beside a run that advances, the plan must have the room as well.
bool DiskBudget::has_room_to_recompute(RunId id) const {
  const DiskOutlook& disks = inputs_.disks;
  if (disks.pooled_share() > kCrowdedShare) return false;
  if (room_beside_shortest_logs() >= step_bytes(id)) return true;
  const double free = (kFullShare - disks.pooled_share()) * static_cast<double>(disks.usable_bytes);
  return free >= kStepsOfRoomToRecompute * step_bytes(id) &&
         (!does_a_run_advance(inputs_) ||
          for_served_steps_.utmost_room - taken_by_pins_ >= kMinStepsOfRoomToAdvance * step_bytes(id));
}

// The plan counts the most that each step may take, and may have lost its room for a replay with a server. But a store
// that is short of space keeps the logs short.
double DiskBudget::room_beside_shortest_logs() const {
  const Claims claims = count_claims(retention_, inputs_);
  const double bases = claims.lasting * kIndexedBytesPerParticle / kPackedBytesPerParticle;
  return room_for_steps(inputs_) - bases - claims.least_logs / 2 - claims.uploads - taken_by_readers();
}

// It leaves the room in which owed steps are recomputed.
double DiskBudget::room_for_latest(RunId run) const {
  const pb::Run& active = active_run(inputs_.config);
  if (inputs_.disks.full && wants_steps(active, history_of(inputs_.histories, active.id()))) return 0;
  const double step = step_bytes(run);
  const double room = for_served_steps_.utmost_room - taken_by_pins_ - kStepsOfRoomToRecompute * step;
  return room < kStepsForLatestToMove * step ? 0 : std::min(room, kStepsForLatest * step);
}

double DiskBudget::steps_within(const pb::Run& run, Duration time) const {
  const History& history = history_of(inputs_.histories, run.id());
  const double step_s = sustained_step_s(history);
  if (step_s <= 0 || !may_advance(run, history)) return 0;
  const uint64_t left = run.has_last_step() ? run.last_step() - history.newest().step() : UINT64_MAX;
  return std::min(seconds(time) / step_s, static_cast<double>(left));
}

DiskBudget::Forecast DiskBudget::forecast(Rank rank) const {
  const auto usable = static_cast<double>(inputs_.disks.usable_bytes);
  const Claims claims = count_claims(retention_, inputs_);
  double lasting = claims.lasting;
  double to_advance = 0;  // Of the runs that have the pool one after another.
  double to_advance_beside = 0;
  Forecast forecast;
  for (const pb::Run& run : inputs_.config.runs()) {
    const History& history = history_of(inputs_.histories, run.id());
    // A pin lasts so long that it may see any run have its turn.
    if (!may_advance(run, history) || (run.has_suspended_at() && rank != Rank::pinned)) continue;
    if (has_own_share(run)) {
      to_advance_beside += kStepsOfRoomToAdvance * step_bytes(run.id());
    } else {
      to_advance = std::max(to_advance, kStepsOfRoomToAdvance * step_bytes(run.id()));
    }
    const uint64_t stride = coming_stride(retention_, run.id());
    if (stride == 0) continue;
    if (rank == Rank::pinned && sustained_step_s(history) <= 0) lasting = INFINITY;

    const Duration time = rank == Rank::pinned ? kLongestPin : inputs_.timing.retention;
    const double coming = std::ceil(steps_within(run, time) / static_cast<double>(stride));
    const auto kept = static_cast<double>(count_kept_steps(retention_, run.id(), history.end()));
    const auto fit = static_cast<double>(kept_steps_that_fit(retention_, inputs_, run, particles_in(history)));
    const double added = std::clamp(fit - kept, 0.0, coming);
    lasting += added * step_bytes(run.id());
    forecast.dropped_steps[run.id()] = coming - added;
  }
  to_advance += to_advance_beside;
  // An idle pool will be given another run before the pins have ended, and probably one like those that it has.
  if (rank == Rank::pinned && to_advance == 0) {
    for (const pb::Run& run : inputs_.config.runs()) {
      to_advance = std::max(to_advance, kStepsOfRoomToAdvance * step_bytes(run.id()));
    }
    lasting = INFINITY;
  }
  lasting = std::max(claims.lasting, std::min(lasting, kLastingShare * usable));
  forecast.utmost_room = kFullShare * usable - lasting - claims.least_logs - claims.uploads;
  forecast.room = forecast.utmost_room - std::max(to_advance - claims.least_logs, 0.0);
  return forecast;
}

// What readers may take in all, by the disks' own reports. Served steps fill the fastest servers first, and the run
// would have to do without those.
double DiskBudget::measured_room(Rank rank) const {
  const DiskOutlook& disks = inputs_.disks;
  const double share = rank == Rank::served ? std::max(disks.used_share, disks.fullest_share) : disks.used_share;
  return taken_by_readers() + (kReadersShare - share) * static_cast<double>(disks.usable_bytes);
}

double DiskBudget::room(Rank rank, RunId run) const {
  const double step = step_bytes(run);
  const double for_readers = std::min(forecast_for(rank).room, measured_room(rank));
  if (rank == Rank::pinned) {
    const auto reserved = static_cast<double>(retention_.for_refused_run().bytes());
    return inputs_.disks.crowded ? 0 : std::max(std::max(for_readers - kMinServedSteps * step, step) - reserved, 0.0);
  }
  const pb::Run& active = active_run(inputs_.config);
  const bool run_waits = inputs_.disks.full && wants_steps(active, history_of(inputs_.histories, active.id()));
  const double least = std::min(room_for_latest(run), kMinServedSteps * step);
  return run_waits ? 0 : std::max(for_readers - taken_by_pins_ - recent_bytes_, least);
}

double DiskBudget::taken_by_uploads() const { return count_claims(retention_, inputs_).uploads; }

// The disks' reports have no part in this. They take room from served steps much sooner than from pins, and the few
// served steps that are always there would then keep the pins out for good.
bool DiskBudget::is_overdrawn(RunId run) const {
  const double planned = std::max(for_served_steps_.room - taken_by_pins_ - recent_bytes_, 0.0);
  return taken_by_served_steps_ > planned + room_for_latest(run) + kMinServedSteps * step_bytes(run);
}

std::set<Step> DiskBudget::steps_sure_to_stay(Rank rank, const pb::Run& run) const {
  const History& history = history_of(inputs_.histories, run.id());
  std::set<Step> steps = steps_held_for(retention_, run.id(), {Hold::INITIAL, Hold::TRUSTED}, history.end());
  const bool stands_still = !wants_steps(run, history) || (rank == Rank::served && inputs_.disks.full);
  // A replay's step stays only for its pins.
  if (stands_still && !run.has_replay()) steps.insert(newest_or_first(run, history));
  for (const Hold& hold : retention_.holds()) {
    if (rank == Rank::served && hold.run() == run.id() && is_clients_pin(hold)) steps.insert({hold.first()});
  }
  return steps;
}

double DiskBudget::taken(Rank rank, const HoldTest& test, bool may_be_logs) const {
  std::map<RunId, std::set<Step>> steps;
  for (const Hold& hold : retention_.holds()) {
    if (rank_of(hold) != rank || hold.reason() == Hold::RECENT || (test && !test(hold))) continue;
    const std::vector<Step> held = steps_of(hold, history_of(inputs_.histories, hold.run()).end());
    steps[hold.run()].insert(held.begin(), held.end());
  }

  const std::map<RunId, double>& dropped = forecast_for(rank).dropped_steps;
  double bytes = 0;
  for (const auto& [id, held] : steps) {
    const pb::Run* run = find_run(inputs_.config, id);
    if (!run) continue;
    const std::set<Step> sure = steps_sure_to_stay(rank, *run);
    const double bases = step_bytes(id);
    const double change =
        may_be_logs ? measured_change_bytes(history_of(inputs_.histories, id)).value_or(bases) : bases;
    double also_kept = 0;
    std::optional<Step> before;
    for (const Step step : held) {
      if (sure.contains(step)) continue;
      if (newest_kept_step(retention_, id, step + 1) == step) {
        ++also_kept;
        continue;
      }
      bytes += before ? std::min(static_cast<double>(step.value - before->value) * change, bases) : bases;
      before = step;
    }
    // A kept step takes room of its own only once it has been thinned out.
    bytes += std::min(also_kept, dropped.contains(id) ? dropped.at(id) : 0) * bases;
  }
  return bytes;
}

double DiskBudget::bytes_of_recent_steps() const {
  double bytes = 0;
  for (const Hold& hold : retention_.holds()) {
    const pb::Run* run = hold.reason() == Hold::RECENT ? find_run(inputs_.config, hold.run()) : nullptr;
    if (!run) continue;
    const History& history = history_of(inputs_.histories, run->id());
    const Step last = std::min(range_of(hold).last, newest_or_first(*run, history));
    if (last.value <= hold.first()) continue;
    bytes += static_cast<double>(last.value - hold.first()) * change_bytes(*run, history);
  }
  return bytes;
}

// The recent steps come first, then the notices. Brief pins get the rest, and always the room for a few steps.
double DiskBudget::room_for_unasked_promises(RunId run) const {
  return std::max(for_served_steps_.room - taken_by_pins_ - kMinServedSteps * step_bytes(run), step_bytes(run));
}

double DiskBudget::coming_recent_bytes(RunId id) const {
  const pb::Run& run = *find_run(inputs_.config, id);
  return steps_within(run, inputs_.timing.retention) * change_bytes(run, history_of(inputs_.histories, id));
}

// The pace of short steps varies much. So a promise that has been made outlasts a forecast that is somewhat too large,
// until half of the room is really used.
bool DiskBudget::has_room_for_recent_steps(RunId run) const {
  const bool are_promised = std::ranges::any_of(retention_.holds(), [&](const Hold& hold) {
    return hold.run() == run && hold.reason() == Hold::RECENT && !hold.has_expires_ms() && hold.notice_ms() > 0;
  });
  const double room = room_for_unasked_promises(run);
  constexpr double kToleratedForecast = 3;
  const double used = recent_bytes_ + kMinStepsOfRoomToAdvance * step_bytes(run);  // Ending it takes new bases.
  const double tolerance = are_promised && used <= room / 2 ? kToleratedForecast : 1;
  return !inputs_.disks.tight && coming_recent_bytes(run) <= tolerance * room;
}

bool DiskBudget::has_room_for_notice(RunId run) const {
  const std::map<RunId, double>& dropped = for_served_steps_.dropped_steps;
  if (!dropped.contains(run)) return true;
  const double for_recent_steps = has_room_for_recent_steps(run) ? coming_recent_bytes(run) : 0;
  return dropped.at(run) * step_bytes(run) <=
         std::max(room_for_unasked_promises(run) - for_recent_steps, step_bytes(run));
}

}  // namespace driftwell
