#include "cluster/retention/waypoints.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "cluster/retention/pins.h"
#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// No step is farther from a stored one than half of this, even if it lies before the oldest of the waypoints.
double seconds_between(double waypoints) {
  const double covered_s = seconds(kTimeThatWaypointsCover);
  return std::clamp(covered_s / (waypoints - 0.5), seconds(kTimeBetweenWaypoints), covered_s);
}

uint64_t steps_since_a_stored_one(const pb::Retention& retention, const pb::Run& run, const History& history) {
  std::vector<StepRange> stored{{Step{run.first_step()}, Step{run.first_step()}}};
  for (const Hold& hold : wanted(retention, run)) {
    if (hold.has_last() || hold.reason() == Hold::KEPT) stored.push_back(range_of(hold));
  }
  const Step newest = history.end() - 1;
  return newest.value - newest_kept_step(stored, history.end()).value_or(newest).value;
}

// A status may have listed such a step as stored, so it is owed for as long as its hold would have lasted.
void give_up_oldest(pb::Retention& retention, RunId run, double to_keep) {
  const auto is_its_waypoint = [&](const Hold& hold) { return hold.run() == run && is_waypoint(hold); };
  while (static_cast<double>(std::ranges::count_if(retention.holds(), is_its_waypoint)) > to_keep) {
    const auto oldest = std::ranges::find_if(retention.holds(), is_its_waypoint);
    owe_until(retention, run, {oldest->first()}, oldest->expires_ms());
    retention.mutable_holds()->erase(oldest);
  }
}

}  // namespace

void review_waypoints(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run) {
  const History& history = history_of(inputs.histories, run.id());
  if (run.hidden() || history.empty() || !slots_of(retention, run).recent_lack_notice()) return;
  const double since_s =
      static_cast<double>(steps_since_a_stored_one(retention, run, history)) * history.typical_step_s();
  // Counting the room reads all of the pool's runs.
  if (since_s < seconds(kTimeBetweenWaypoints) && holds_of(retention, run.id(), Hold::UNPINNED).empty()) return;
  const double slots = std::floor(PoolRoom(retention, inputs).slots_for_waypoints(run.id()));
  const bool is_due = since_s >= seconds_between(slots);
  const bool leaves_one = is_due && slots >= 1 && !inputs.disks.crowded && inputs.disks.fullest_share <= kCrowdedShare;
  give_up_oldest(retention, run.id(), leaves_one ? slots - 1 : slots);
  if (!leaves_one) return;
  Hold& waypoint = *retention.add_holds() = hold_on_step(Hold::UNPINNED, run.id(), history.end() - 1, 0);
  waypoint.set_expires_ms(expiry_after(std::min<Duration>(kOwedAfterARequest, inputs.timing.retention), inputs));
}

}  // namespace driftwell
