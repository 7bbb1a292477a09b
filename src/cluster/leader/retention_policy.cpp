#include "cluster/leader/retention_policy.h"

#include <algorithm>

#include "cluster/state/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

uint64_t milliseconds_in(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

template <class Retention>
auto holds_of(Retention& retention, RunId run, Hold::Reason reason) {
  std::vector<std::conditional_t<std::is_const_v<Retention>, const Hold*, Hold*>> found;
  for (int i = 0; i < retention.holds_size(); ++i) {
    if (retention.holds(i).run() != run || retention.holds(i).reason() != reason) continue;
    if constexpr (std::is_const_v<Retention>) {
      found.push_back(&retention.holds(i));
    } else {
      found.push_back(retention.mutable_holds(i));
    }
  }
  return found;
}

bool covers(const pb::Retention& retention, RunId run, Step step) {
  return std::ranges::any_of(retention.holds(), [&](const Hold& hold) {
    return hold.run() == run && is_readable(hold) && range_of(hold).contains(step);
  });
}

// While there is room, a step stays for Timing::retention after the next one is shown, so that servers can name any
// new step to a client without asking the leader. When disks get tight, the steps that were promised so far get a hold
// of their own that runs out, and from then on only the newest step stays.
void review_recent_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::RECENT);
  const auto moving = std::ranges::find_if(holds, [](const Hold* hold) { return !hold->has_expires_ms(); });
  if (moving == holds.end()) return;
  Hold& window = **moving;
  const bool is_active = !run.has_suspended_at();
  const Step newest = newest_or_first(run, history_of(inputs.histories, run.id()));

  if (run.has_replay()) return window.set_first(newest.value);  // No client can ask for its earlier steps.
  if (window.notice_ms() > 0 && (is_active ? inputs.disks.tight : window.first() < newest.value)) {
    Hold& promised = *retention.add_holds() = window;
    if (is_active) promised.set_first(std::max(window.first(), std::min(inputs.oldest_owed, newest).value));
    promised.set_last(newest.value);
    promised.set_expires_ms(inputs.clock_ms + window.notice_ms());
    window.clear_notice_ms();
  }
  const Step first = window.notice_ms() > 0 && is_active ? inputs.oldest_owed : newest;
  window.set_first(std::max(window.first(), std::min(first, newest).value));
  // Waiting for the earlier promises to run out keeps the list short when disks hover about the limit.
  const bool has_promises = std::ranges::count(holds_of(retention, run.id(), Hold::RECENT), true,
                                               [](const Hold* hold) { return hold->has_expires_ms(); }) > 0;
  if (!is_active || (!inputs.disks.tight && !has_promises))
    window.set_notice_ms(milliseconds_in(inputs.timing.retention));
  is_active ? window.clear_last() : window.set_last(newest.value);
}

void review_recovery(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  if (!inputs.recovery_step) return;
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id() && hold.reason() == Hold::RECOVERY; });
  if (*inputs.recovery_step >= newest_or_first(run, history_of(inputs.histories, run.id()))) return;
  Hold& hold = *retention.add_holds() = hold_on_step(Hold::RECOVERY, run.id(), *inputs.recovery_step, 0);
  hold.clear_last();
}

// A new checkpoint is begun when the last is old. The last goes only when the new one has all of its copies.
void review_checkpoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  uint64_t last_complete = run.first_step();
  bool under_way = false;
  for (const Hold* hold : holds_of(retention, run.id(), Hold::CHECKPOINT)) {
    if (hold->complete()) last_complete = std::max(last_complete, hold->first());
    under_way |= !hold->complete();
  }
  erase_holds(retention, [&](const Hold& hold) {
    return hold.run() == run.id() && hold.reason() == Hold::CHECKPOINT && hold.first() < last_complete;
  });

  const History& history = history_of(inputs.histories, run.id());
  if (under_way || history.empty() || inputs.recovery_step < Step{history.newest().step()} || inputs.disks.crowded)
    return;
  const std::vector<const pb::Commit*> since = history.since({last_complete + 1});
  double work_s = 0;
  for (const pb::Commit* commit : since) work_s += commit->interval_s();
  if (work_s < seconds(inputs.timing.checkpoint_every) && since.size() < inputs.timing.checkpoint_every_steps) return;
  *retention.add_holds() =
      hold_on_step(Hold::CHECKPOINT, run.id(), {history.newest().step()}, std::max(copies_of(run), kCheckpointCopies));
}

std::set<Step> kept_steps(const pb::Retention& retention, RunId run, Step end) {
  std::set<Step> steps;
  for (const Hold* hold : holds_of(retention, run, Hold::KEPT)) {
    for (const Step step : steps_of(*hold, end)) steps.insert(step);
  }
  return steps;
}

// Drops one kept step. At first one hold covers every k-th step. Then one covers every 2k-th, and another every k-th
// from some step on, whose start moves forward. When it has passed the newest step, k doubles and this begins again.
void drop_one_kept_step(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, Step end) {
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::KEPT);
  Hold& fine = **std::ranges::min_element(holds, {}, &Hold::stride);
  // Each change of the run's schedule has left a stretch of steps with holds of its own.
  const auto is_of_stretch = [last = range_of(fine).last](const Hold* hold) { return range_of(*hold).last == last; };
  if (std::ranges::count_if(holds, is_of_stretch) == 1) (*retention.add_holds() = fine).set_stride(2 * fine.stride());
  const std::vector<Step> steps = steps_of(fine, end);
  const auto odd = std::ranges::find_if(steps, [&](Step step) { return step.value % (2 * fine.stride()) != 0; });
  if (odd == steps.end()) {
    return erase_holds(retention, [&, stride = fine.stride()](const Hold& hold) {
      return hold.run() == run.id() && hold.reason() == Hold::KEPT && hold.stride() == stride && is_of_stretch(&hold);
    });
  }
  fine.set_first(odd->value + 1);
  // A client may just have been told of it.
  Hold& notice = *retention.add_holds() = hold_on_step(Hold::PIN, run.id(), *odd, copies_of(run));
  notice.set_expires_ms(inputs.clock_ms + fine.notice_ms());
}

// An old step goes only to make room for a new one, so disks that something else fills for a while cost few steps.
void review_kept_steps(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  const std::vector<Hold*> holds = holds_of(retention, run.id(), Hold::KEPT);
  if (holds.empty() || history.empty()) return;
  const Step end = history.end();
  const size_t kept = kept_steps(retention, run.id(), end).size();
  const size_t reviewed = kept_steps(retention, run.id(), {holds[0]->reviewed_end()}).size();
  size_t allowed =
      inputs.disks.crowded ? 0 : kept_steps_that_fit(retention, inputs, run, history.newest().tally().count());
  allowed = std::max({allowed, reviewed, size_t{1}});
  if (inputs.disks.stuck) allowed = std::max<size_t>(kept * 3 / 4, 1);

  constexpr int kMaxTries = 2 * kMaxKeptSteps;
  for (int i = 0; i < kMaxTries && kept_steps(retention, run.id(), end).size() > allowed; ++i) {
    drop_one_kept_step(retention, inputs, run, end);
  }
  for (Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) {
    if (kept > reviewed) hold->set_reviewed_end(end.value);
  }
}

// What one step of the run takes on all disks together.
uint64_t bytes_of_a_step(uint64_t particles, uint32_t copies) {
  return (particles + 1) * kPackedBytesPerParticle * std::max(copies, 2U);
}

}  // namespace

uint64_t expiry_after(Duration term, const RetentionInputs& inputs) {
  constexpr int kCommitTime = 4;  // In units of the suspicion timeout.
  return inputs.clock_ms + milliseconds_in(term + kCommitTime * inputs.timing.suspicion);
}

void review_holds(pb::Retention& retention, const RetentionInputs& inputs) {
  erase_holds(retention,
              [&](const Hold& hold) { return hold.has_expires_ms() && hold.expires_ms() <= inputs.clock_ms; });
  for (Hold& hold : *retention.mutable_holds()) {
    if (hold.reason() == Hold::KEPT || hold.reason() == Hold::INITIAL) {
      hold.set_notice_ms(milliseconds_in(inputs.timing.retention));
    }
  }
  for (const pb::Run& run : inputs.config.runs()) {
    review_recent_steps(retention, inputs, run);
    if (run.has_suspended_at()) continue;
    review_recovery(retention, inputs, run);
    review_checkpoints(retention, inputs, run);
    review_kept_steps(retention, inputs, run);
  }
}

std::string add_pin(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                    const pb::Command::Pin& pin) {
  const Step step{pin.step()};
  const History& history = history_of(inputs.histories, run.id());
  if (step >= history.end()) return fmt::format("step {} is not committed yet", step.value);
  if (!covers(retention, run.id(), step)) return fmt::format("step {} is no longer kept", step.value);
  if (std::chrono::seconds(pin.seconds()) > kLongestPin)
    return fmt::format("a pin lasts at most {} s", kLongestPin.count());
  const uint64_t expires_ms = expiry_after(std::chrono::seconds(pin.seconds()), inputs);

  // Clients' pins and the pool's own brief ones are counted apart, so that neither kind can crowd out the other.
  std::set<uint64_t> pinned;
  uint64_t owned = 0;
  for (Hold* hold : holds_of(retention, run.id(), Hold::PIN)) {
    if (hold->owner() == pin.owner() && hold->first() == step.value) {
      hold->set_expires_ms(std::max(hold->expires_ms(), expires_ms));
      return "";
    }
    if (hold->owner().empty() == pin.owner().empty()) pinned.insert(hold->first());
    owned += hold->owner() == pin.owner();
  }
  const uint64_t particles = std::max<uint64_t>(history.newest().tally().count(), 1);
  const uint64_t most = std::clamp(kMaxPinnedParticles / particles, kMaxPinsOfALargeRun, kMaxPinsOfASmallRun);
  if (!pin.owner().empty() && owned >= kMaxPinsOfAnOwner) {
    return fmt::format("this token has pinned {} steps, which is the most; release one first", owned);
  }
  if (!pinned.contains(step.value)) {
    if (pinned.size() >= most) return fmt::format("{} steps are pinned already, which is the most", most);
    // Queries must be able to go on to a newer step for as long as the run itself has room.
    const bool lacks_room =
        pin.owner().empty() && pinned.size() < kPinsOnCrowdedDisks ? inputs.disks.full : inputs.disks.crowded;
    const bool needs_room = !kept_steps(retention, run.id(), history.end()).contains(step) && step + 1 < history.end();
    if (needs_room && lacks_room) return "the pool's disks have no room for another pinned step";
  }
  Hold& hold = *retention.add_holds() = hold_on_step(Hold::PIN, run.id(), step, copies_of(run));
  hold.set_owner(pin.owner());
  if (!pin.owner().empty()) hold.set_notice_ms(milliseconds_in(inputs.timing.retention));
  hold.set_expires_ms(expires_ms);
  return "";
}

void remove_pins(pb::Retention& retention, const RetentionInputs& inputs, RunId run, const pb::Command::Unpin& unpin) {
  if (unpin.owner().empty()) return;  // The pool's own pins stand for promises to many clients.
  for (Hold& hold : *retention.mutable_holds()) {
    if (hold.reason() != Hold::PIN || hold.owner() != unpin.owner()) continue;
    if (unpin.has_step() && (hold.run() != run || hold.first() != unpin.step())) continue;
    hold.set_reason(Hold::UNPINNED);
    hold.set_expires_ms(std::min(hold.expires_ms(), inputs.clock_ms + hold.notice_ms()));
    hold.clear_owner();
  }
  // Only the hold that lasts longest stays for each step, so that pinning and unpinning cannot swell the list.
  std::map<std::pair<RunId, uint64_t>, uint64_t> last_expiry;
  for (const Hold& hold : retention.holds()) {
    if (hold.reason() != Hold::UNPINNED) continue;
    uint64_t& expiry = last_expiry[{hold.run(), hold.first()}];
    expiry = std::max(expiry, hold.expires_ms());
  }
  erase_holds(retention, [&](const Hold& hold) {
    if (hold.reason() != Hold::UNPINNED) return false;
    const auto last = last_expiry.find({hold.run(), hold.first()});
    if (last == last_expiry.end() || hold.expires_ms() < last->second) return true;
    last_expiry.erase(last);
    return false;
  });
}

void expect_upload(pb::Retention& retention, const RetentionInputs& inputs, RunId run) {
  const auto is_upload = [](const Hold& hold) { return hold.reason() == Hold::UPLOAD; };
  erase_holds(retention, [&](const Hold& hold) { return is_upload(hold) && hold.run() == run; });
  auto surplus = std::ranges::count_if(retention.holds(), is_upload) + 1 - kMaxUploads;
  erase_holds(retention, [&](const Hold& hold) { return is_upload(hold) && surplus-- > 0; });
  Hold& hold = *retention.add_holds();
  hold.set_reason(Hold::UPLOAD);
  hold.set_run(run);
  hold.set_expires_ms(expiry_after(kLongestUpload, inputs));
}

uint64_t kept_steps_that_fit(const pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                             uint64_t particles) {
  // The run also needs room for its first step, and for one checkpoint.
  uint64_t taken = 2 * bytes_of_a_step(particles, kCheckpointCopies);
  for (const Hold& hold : retention.holds()) {
    const History& history = history_of(inputs.histories, hold.run());
    if (hold.run() == run.id() || hold.has_expires_ms() || history.empty()) continue;
    const uint64_t steps = hold.reason() == Hold::KEPT ? steps_of(hold, history.end()).size() : 1;
    taken += steps * bytes_of_a_step(history.newest().tally().count(), hold.copies());
  }
  const auto room = static_cast<uint64_t>(kLastingShare * static_cast<double>(inputs.disks.usable_bytes));
  uint64_t budget = room - std::min(room, taken);
  if (run.keep_bytes() > 0) budget = std::min(budget, run.keep_bytes());
  const uint64_t most = std::min(kMaxKeptSteps, kMaxServerStepsKept / std::max(inputs.config.members_size(), 1));
  return std::clamp<uint64_t>(budget / bytes_of_a_step(particles, copies_of(run)), 1, most);
}

std::string describe_thinning(const pb::Retention& retention, const pb::Run& run) {
  uint64_t stride = 0;
  for (const Hold* hold : holds_of(retention, run.id(), Hold::KEPT)) {
    if (!hold->has_last()) stride = std::max(stride, hold->stride());
  }
  if (stride <= run.keep_every()) return "";
  return fmt::format(
      "The kept steps of run {} outgrew their disk space, and are being thinned out evenly: one step in {} is sure to "
      "stay, and not one in {}",
      run.name(), stride, run.keep_every());
}

}  // namespace driftwell
