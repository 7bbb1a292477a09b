#include "query/latest.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr double kHoldSecondsPerParticle = 3e-6;  // About a hundred times the cost of bringing one up to date.
constexpr double kLongestHoldSeconds = 6;         // With the prefetcher on top, well within the promised 10 s.
constexpr double kHoldAtRestSeconds = 0.25;
constexpr uint64_t kPaceSteps = 8;

// The quickest of the last few steps, since an early end is the one that matters.
double seconds_to_last_step(const PoolView& view) {
  const uint64_t newest = view.history().newest().step();
  double pace = kLongestHoldSeconds;
  for (const pb::Commit* commit : view.history().since(Step{newest - std::min(newest, kPaceSteps)})) {
    pace = std::min(pace, commit->step() == 0 ? 0 : commit->interval_s());
  }
  return pace * static_cast<double>(view.run().last_step() - newest - 1);
}

}  // namespace

Duration hold_for(const PoolView& view) {
  double hold =
      is_small(view) ? 0 : std::min(particles_per_server(view) * kHoldSecondsPerParticle, kLongestHoldSeconds);
  if (is_at_rest(view)) {
    hold = std::max(hold, kHoldAtRestSeconds);
  } else if (view.run().has_last_step()) {
    hold = std::min(hold, seconds_to_last_step(view) / 2);  // So that the last step is the latest as soon as it comes.
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(hold));
}

Duration hold_from_wire(uint64_t hold_us) {
  return Duration(std::min(hold_us, static_cast<uint64_t>(kLongestHoldSeconds * std::micro::den)));
}

pb::PartialResult::Vote LatestVoter::vote(const pb::Version& proposed, const pb::Inventory::Proposal& proposal,
                                          Instant now) {
  const std::lock_guard lock(mutex_);
  if (proposed.run() != run_) {
    run_ = proposed.run();
    step_ = 0;
    held_until_ = {};
  }
  const bool held = now < held_until_ && held_for_ != proposal.proposer();
  if (!held && proposed.step() > step_) {
    step_ = proposed.step();
    held_until_ = {};
  }
  if (proposed.step() == step_ && proposal.hold_us() > 0) {
    held_until_ = std::max(held_until_, now + hold_from_wire(proposal.hold_us()));
    held_for_ = held ? 0 : proposal.proposer();
  }
  pb::PartialResult::Vote vote;
  vote.set_step(step_);
  vote.set_held(held);
  return vote;
}

}  // namespace driftwell
