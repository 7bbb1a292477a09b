#include "cluster/retention/invariants.h"

#include <algorithm>

#include "cluster/retention/room.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// A lease on a replay passes to the run that first computed the step.
bool outlasts(const Hold& later, const Hold& lease, const pb::ClusterConfig& config) {
  if (!is_lease(later) || later.expires_ms() < lease.expires_ms()) return false;
  if (later.run() == lease.run() && later.first() <= lease.first() && range_of(later).last >= range_of(lease).last)
    return true;
  const pb::Run* run = is_evicted(later) ? find_run(config, lease.run()) : nullptr;
  return run && run->has_replay() && run->replay().run() == later.run() && range_of(later).contains({run->last_step()});
}

// A review keeps the order of the list, so most leases are found at once.
std::string check_leases(const pb::Retention& before, const pb::Retention& after, const RetentionInputs& inputs) {
  auto next = after.holds().begin();
  for (const Hold& lease : before.holds()) {
    if (!is_lease(lease) || lease.expires_ms() <= inputs.clock_ms) continue;
    const auto goes_on = [&](const Hold& later) {
      const bool keeps_rank = is_brief(lease) || (!is_brief(later) && later.owner() == lease.owner());
      return keeps_rank && outlasts(later, lease, inputs.config);
    };
    if (const auto found = std::find_if(next, after.holds().end(), goes_on); found != after.holds().end()) {
      next = found;
    } else if (std::none_of(after.holds().begin(), next, goes_on)) {
      return is_brief(lease) ? "a lease is cut short" : "a pin is given up";
    }
  }
  return "";
}

uint64_t oldest_promised(const pb::Slots& slots) {
  return slots.has_oldest_shown() ? std::min(slots.oldest_shown(), slots.oldest_recent()) : slots.oldest_recent();
}

}  // namespace

std::string broken_invariant(const pb::Retention& before, const pb::Retention& after, const RetentionInputs& inputs) {
  if (std::string broken = check_leases(before, after, inputs); !broken.empty()) return broken;
  const auto is_out_of_order = [](const pb::Slots& a, const pb::Slots& b) { return a.run() >= b.run(); };
  const bool can_find_slots = std::ranges::adjacent_find(before.slots(), is_out_of_order) == before.slots().end();
  for (const pb::Run& run : inputs.config.runs()) {
    if (!can_find_slots || run.has_replay() || !may_advance(run, history_of(inputs.histories, run.id()))) continue;
    const pb::Slots* earlier = find_slots(before, run.id());
    const pb::Slots* slots = find_slots(after, run.id());
    if (!slots || !slots->has_claim()) return "a run has no claim";
    if (run.has_suspended_at() || !earlier || !earlier->has_oldest_recent() || earlier->has_end()) continue;
    if (oldest_promised(*slots) > std::max(oldest_promised(*earlier), inputs.of(run).oldest_shown.value)) {
      return "a recent step is given up before its time";
    }
  }
  const auto can_be_evicted = [](const Hold& hold) { return is_brief(hold) && !is_evicted(hold); };
  return does_a_run_wait(inputs) && std::ranges::any_of(after.holds(), can_be_evicted) ? "a run waits for a reader"
                                                                                       : "";
}

}  // namespace driftwell
