#include "cluster/retention/inputs.h"

#include <algorithm>

namespace driftwell {

RunProgress RetentionInputs::of(const pb::Run& run) const {
  if (!is_side_run(run)) return {oldest_shown, recovery_step};
  return sides.contains(run.id()) ? sides.at(run.id()) : RunProgress{};
}

Step end_of_stored_steps(const RetentionInputs& inputs, const pb::Run& run) {
  const Step end = history_of(inputs.histories, run.id()).end();
  const std::optional<Step> whole = inputs.of(run).recovery_step;
  return run.has_suspended_at() || !whole ? end : std::min(end, *whole + 1);
}

uint64_t expiry_after(Duration term, const RetentionInputs& inputs) {
  constexpr int kCommitTime = 4;  // In units of the suspicion timeout.
  return inputs.clock_ms + milliseconds_in(term + kCommitTime * inputs.timing.suspicion);
}

}  // namespace driftwell
