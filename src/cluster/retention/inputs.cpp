#include "cluster/retention/inputs.h"

#include <algorithm>

namespace driftwell {

Step end_of_stored_steps(const RetentionInputs& inputs, const pb::Run& run) {
  const Step end = history_of(inputs.histories, run.id()).end();
  return run.has_suspended_at() || !inputs.recovery_step ? end : std::min(end, *inputs.recovery_step + 1);
}

uint64_t expiry_after(Duration term, const RetentionInputs& inputs) {
  constexpr int kCommitTime = 4;  // In units of the suspicion timeout.
  return inputs.clock_ms + milliseconds_in(term + kCommitTime * inputs.timing.suspicion);
}

}  // namespace driftwell
