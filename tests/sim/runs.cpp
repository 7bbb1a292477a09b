#include "tests/sim/runs.h"

#include <algorithm>

namespace driftwell::sim {

RunRecord& Runs::add(Job job) { return records_.emplace_back(std::move(job)); }

RunRecord* Runs::find(RunId id) {
  const auto found = std::ranges::find(records_, id, &RunRecord::id);
  return found == records_.end() ? nullptr : &*found;
}

bool Runs::is_wanted(const RunRecord& run, uint64_t step) const {
  if (run.given_up) return false;
  return std::ranges::all_of(records_, [&](const RunRecord& other) {
    if (other.replaces != run.id()) return true;
    // A replacement that is deleted at once may have started without any server showing it.
    if (!other.has_started() && is_wanted(other)) return true;
    return other.job.run.parent() == run.id() && step < other.first() && is_wanted(other, step);
  });
}

}  // namespace driftwell::sim
