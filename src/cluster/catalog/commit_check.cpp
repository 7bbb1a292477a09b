#include "cluster/catalog/commit_check.h"

#include <fmt/format.h>

#include "cluster/catalog/runs.h"
#include "run/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// A step takes several round trips between machines and a synced write. The fastest that was measured took 50 times
// this.
constexpr Duration kShortestStep = std::chrono::microseconds(100);

// The highest step that the operator's orders allow, as far as this server can tell.
uint64_t last_allowed_step(const KnownHistory& known, const pb::ClusterConfig& config, const pb::Run& run) {
  if (!run.has_submission() || !run.has_last_step() || run.hidden()) return UINT64_MAX;
  if (!run.has_last_step_order() && !config.has_reenrolment()) return run.last_step();
  // An earlier order may have allowed more, and the steps that were under way when this one came are committed too.
  const pb::Run* old = find_run(known.committed, run.id());
  if (!known.age || !old || old->last_step_order().authorization() != run.last_step_order().authorization()) {
    return UINT64_MAX;
  }
  return std::max(run.last_step(), history_of(known.histories, run.id()).end().value + 2 * kRunAheadSteps);
}

}  // namespace

std::string check_commits(const KnownHistory& known, const pb::ClusterConfig& config, const Commits& commits) {
  std::map<RunId, uint64_t> ends;
  const pb::Run* run = nullptr;
  for (const pb::Commit& commit : commits) {
    if (!run || run->id() != commit.run())
      run = commit.run() == 0 ? &active_run(config) : find_run(config, commit.run());
    if (!run) continue;  // It is not kept.
    if (commit.step() > last_allowed_step(known, config, *run)) {
      return fmt::format("step {} lies beyond the last step of run {:?}", commit.step(), run->name());
    }
    // A first step that this server has is never replaced.
    if (commit.step() == run->first_step() && run->has_submission() && run->has_initial() &&
        history_of(known.histories, run->id()).empty() && from_wire(commit.tally()) != from_wire(run->initial())) {
      return fmt::format("the first step of run {:?} is not the one that was submitted", run->name());
    }
    // Old commits are thinned out, so a server that has been away gets a history with gaps.
    const uint64_t known_end = std::max(history_of(known.histories, run->id()).end().value, run->first_step());
    uint64_t& end = ends.try_emplace(run->id(), known_end).first->second;
    if (known.age && commit.step() > end && std::cmp_greater(commit.step() - known_end, *known.age / kShortestStep)) {
      return fmt::format("run {:?} cannot have reached step {} since this server last heard of it", run->name(),
                         commit.step());
    }
    end = std::max(end, commit.step() + 1);
  }
  return "";
}

}  // namespace driftwell
