#include "tests/sim/runs.h"

#include <algorithm>

namespace driftwell::sim {

RunRecord& Runs::add(Job job) { return records_.emplace_back(std::move(job)); }

RunRecord* Runs::find(RunId id) {
  const auto found = std::ranges::find(records_, id, &RunRecord::id);
  return found == records_.end() ? nullptr : &*found;
}

bool Runs::is_wanted(const RunRecord& run, uint64_t step) const {
  const auto may_have_replaced_it = [&](const RunRecord& other) {
    // A replacement that is deleted at once may have advanced without any server showing it.
    return other.replaces == run.id() && (other.has_advanced() || !is_wanted(other));
  };
  const auto shares_the_step = [&](const RunRecord& other) {
    return other.job.run.parent() == run.id() && other.is_listed && step < other.first() && is_wanted(other, step);
  };
  return (!run.given_up && std::ranges::none_of(records_, may_have_replaced_it)) ||
         std::ranges::any_of(records_, shares_the_step);
}

std::vector<RunRecord*> Runs::ancestors_of(const RunRecord& run) {
  std::vector<RunRecord*> ancestors;
  for (RunRecord* next = find(run.job.run.parent()); next; next = find(next->job.run.parent()))
    ancestors.push_back(next);
  return ancestors;
}

}  // namespace driftwell::sim
