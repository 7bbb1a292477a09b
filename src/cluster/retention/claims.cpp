#include "cluster/retention/claims.h"

#include <algorithm>

#include "cluster/consensus/quorum.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

double bytes_of(uint64_t particles, uint32_t copies) { return static_cast<double>(bytes_of_a_step(particles, copies)); }

// Zero for a replay that has not begun.
uint64_t known_particles(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  if (!history.empty()) return history.newest().tally().count();
  const pb::Slots* slots = find_slots(retention, run.id());
  return slots ? slots->particles() : 0;
}

bool has_own_share(const pb::Run& run) { return is_side_run(run) && !run.has_replay(); }

// Whether the run is long enough to need a checkpoint, however fast its steps are.
bool is_long(const pb::Run& run, const Timing& timing) {
  return !run.has_last_step() || run.last_step() >= run.first_step() + timing.checkpoint_every_steps;
}

// Whether it ends before its first log is full.
bool ends_soon(const pb::Run& run) {
  return run.has_last_step() && run.last_step() <= run.first_step() + kChangesInALog;
}

bool has_steps_left(const pb::Run& run, const History& history) {
  return !is_deleted(run) && (!run.has_last_step() || history.end().value <= run.last_step());
}

bool has_checkpoint(const pb::Retention& retention, RunId run) {
  return std::ranges::any_of(retention.holds(),
                             [&](const Hold& hold) { return hold.run() == run && hold.reason() == Hold::CHECKPOINT; });
}

uint64_t bytes_of_a_checkpoint(const pb::Run& run, uint64_t particles) {
  return bytes_of_a_step(particles, std::max(copies_of(run), kCheckpointCopies));
}

// What the newest step needs beyond its bases, if the run is to advance at all.
double least_log_bytes(uint64_t newest_bytes) {
  return (kMinStepsOfRoomToAdvance - 1) * static_cast<double>(newest_bytes);
}

double bytes_for_readers(const pb::Claim& claim) {
  return static_cast<double>(claim.latest_bytes()) + static_cast<double>(claim.replay_bytes());
}

// How many of the steps after its first and up to `last` the run's schedule asks for.
uint64_t scheduled_steps(const pb::Run& run, uint64_t last) {
  if (run.keep_every() == 0) return 0;
  return std::max(last, run.first_step()) / run.keep_every() - run.first_step() / run.keep_every();
}

bool is_replay(const pb::ClusterConfig& config, RunId id) {
  const pb::Run* run = find_run(config, id);
  return run != nullptr && run->has_replay();
}

}  // namespace

uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies) {
  return (particles + 1) * kPackedBytesPerParticle * std::max(copies, 2U);
}

double room_for_steps(const RetentionInputs& inputs) {
  const auto usable = static_cast<double>(inputs.disks.usable_bytes);
  const double overhead =
      std::min(kOverheadBytesOfAServer * static_cast<double>(count_voting(inputs.config)), kMaxOverheadShare * usable);
  return kFullShare * usable - overhead;
}

pb::Claim claim_of(const pb::Run& run, uint64_t particles, const Timing& timing) {
  pb::Claim claim;
  claim.set_first_bytes(bytes_of_a_step(particles, copies_of_first_step(run)));
  if (run.has_last_step() && run.last_step() <= run.first_step()) return claim;
  const uint64_t step = bytes_of_a_step(particles, copies_of(run));
  claim.set_newest_bytes(step);
  if (run.has_replay()) return claim;
  if (is_long(run, timing)) claim.set_checkpoint_bytes(bytes_of_a_checkpoint(run, particles));
  // A replay advances like any run. But that of a short run can wait for its end, and use the room of its log.
  claim.set_replay_bytes(ends_soon(run) ? step / 2 : 2 * step);
  claim.set_latest_bytes(ends_soon(run) ? 0 : kClaimedStepsForLatest * step);
  claim.set_kept_steps(scheduled_steps(run, run.has_last_step() ? run.last_step() : UINT64_MAX));
  return claim;
}

bool may_advance(const pb::Run& run, const History& history) {
  return run.state() == pb::Run::PAUSED ? has_steps_left(run, history) : wants_steps(run, history);
}

bool holds_claim(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  if (may_advance(run, history)) return true;
  const pb::Slots* slots = has_steps_left(run, history) ? find_slots(retention, run.id()) : nullptr;
  return slots && slots->has_claim();
}

void review_claims(pb::Retention& retention, const RetentionInputs& inputs) {
  for (const pb::Run& run : inputs.config.runs()) {
    if (run.has_replay() || !may_advance(run, history_of(inputs.histories, run.id()))) continue;
    const uint64_t particles = known_particles(retention, inputs, run);
    *slots_of(retention, run).mutable_claim() = claim_of(run, particles, inputs.timing);
  }
}

Claims count_claims(const pb::Retention& retention, const RetentionInputs& inputs, const ClaimsToCount& which) {
  Claims claims;
  const auto count_hold = [&](const pb::Run& run, const Hold& hold, uint64_t steps) {
    const uint64_t particles = known_particles(retention, inputs, run);
    if (particles == 0) return;
    const double bytes = static_cast<double>(steps) * bytes_of(particles, std::max(hold.copies(), copies_of(run)));
    claims.lasting += bytes;
    if (run.has_replay() || (hold.reason() == Hold::BRANCH && is_replay(inputs.config, hold.branch()))) {
      claims.replays += bytes;
    }
  };
  for (const Hold& hold : retention.holds()) {
    if (hold.run() == which.except || (which.only && hold.run() != which.only->id())) continue;
    if (is_upload(hold)) claims.uploads += bytes_of(hold.particles(), kCheckpointCopies);
    const pb::Run* run = hold.has_expires_ms() ? nullptr : find_run(inputs.config, hold.run());
    if (run) count_hold(*run, hold, 1);
  }
  double logs_beside = 0;
  const auto count_run = [&](const pb::Run& run) {
    if (run.id() == which.except) return;
    const History& history = history_of(inputs.histories, run.id());
    const pb::Slots* slots = find_slots(retention, run.id());
    const Step end = slots ? std::min(history.end(), Step{slots->reviewed_end()}) : history.end();
    for (const Hold& hold : holds_in_slots(retention, run)) {
      count_hold(run, hold, hold.reason() == Hold::KEPT ? count_steps_of(range_of(hold), end) : 1);
    }
    if (!(which.with_stopped_runs ? holds_claim(retention, inputs, run) : may_advance(run, history))) return;
    const pb::Claim claim = slots && slots->has_claim()
                                ? slots->claim()
                                : claim_of(run, known_particles(retention, inputs, run), inputs.timing);
    const double log = least_log_bytes(claim.newest_bytes());
    logs_beside += has_own_share(run) ? log : 0;
    claims.least_logs = std::max(claims.least_logs, has_own_share(run) ? 0 : log);
    if (claim.checkpoint_bytes() > 0 && !has_checkpoint(retention, run.id()))
      claims.lasting += static_cast<double>(claim.checkpoint_bytes());
    if (run.id() != which.stopped) claims.readers = std::max(claims.readers, bytes_for_readers(claim));
    const uint64_t made = std::min(scheduled_steps(run, newest_or_first(run, history).value), claim.kept_steps());
    claims.kept_to_come += static_cast<double>(claim.kept_steps() - made) * static_cast<double>(claim.newest_bytes());
  };
  if (which.only) {
    count_run(*which.only);
  } else {
    std::ranges::for_each(inputs.config.runs(), count_run);
  }
  claims.least_logs += logs_beside;
  return claims;
}

RoomForRun room_for_run(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                        uint64_t particles, ClaimsToCount others_to_count) {
  others_to_count.except = run.id();
  const Claims others = count_claims(retention, inputs, others_to_count);
  const pb::Claim claim = claim_of(run, particles, inputs.timing);
  const auto step = static_cast<double>(claim.newest_bytes());
  const double log = least_log_bytes(claim.newest_bytes());
  const double taken = others.lasting + others.least_logs - (has_own_share(run) ? 0 : std::min(others.least_logs, log));
  const double own = static_cast<double>(claim.first_bytes() + claim.checkpoint_bytes()) + step + log;

  // The run and the shortest replay must also fit, beside the other runs, on the disks that a lost machine leaves.
  const auto replay = static_cast<double>(claim.replay_bytes());
  const double at_risk = ends_soon(run) ? 0 : inputs.disks.share_at_risk;
  const double to_bear_a_loss =
      (own + std::min(replay, kStepsOfRoomToRecompute * step) + at_risk * taken) / (1 - at_risk);
  RoomForRun room{.needed = std::max(own + bytes_for_readers(claim), to_bear_a_loss), .uploads = others.uploads};
  room.for_latest = room.needed - std::max(own + replay, to_bear_a_loss);
  room.left = room_for_steps(inputs) - taken - std::max(others.readers - bytes_for_readers(claim), 0.0);
  if (claim.kept_steps() > 0) {
    const uint64_t fit = kept_steps_that_fit(retention, inputs, run, particles);
    room.kept = step * static_cast<double>(std::min(claim.kept_steps(), fit - 1));
  }
  return room;
}

double lasting_claims(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run* only) {
  const Claims claims = count_claims(retention, inputs, {.only = only});
  return claims.lasting - claims.replays;
}

uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles) {
  const Claims others = count_claims(retention, inputs, {.except = run.id()});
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
         static_cast<double>(known_particles(retention, inputs, run) + 1) * std::max(copies_of(run), 2U);
}

bool has_room_for_checkpoint(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (is_long(run, inputs.timing) || has_checkpoint(retention, run.id())) return true;
  const uint64_t particles = known_particles(retention, inputs, run);
  const double free = (kFullShare - inputs.disks.used_share) * static_cast<double>(inputs.disks.usable_bytes);
  const double log = least_log_bytes(bytes_of_a_step(particles, copies_of(run)));
  return static_cast<double>(bytes_of_a_checkpoint(run, particles)) + log <= free;
}

}  // namespace driftwell
