#include "cluster/consensus/finished_steps.h"

#include <algorithm>

#include "cluster/consensus/disputes.h"

namespace driftwell {

void FinishedSteps::add(const pb::Commit& commit) {
  std::erase_if(commits_,
                [&](const pb::Commit& old) { return old.run() != commit.run() || old.step() == commit.step(); });
  commits_.push_back(commit);
  if (commits_.size() > kMaxFinishedSteps) commits_.pop_front();
}

std::vector<pb::Commit> FinishedSteps::after(const pb::Run& run, const History& history) const {
  std::vector<pb::Commit> steps;
  if (history.empty()) return steps;
  const pb::Tally& known = history.newest().tally();
  for (uint64_t step = history.end().value; !run.has_last_step() || step <= run.last_step(); ++step) {
    const auto found = std::ranges::find(commits_, step, &pb::Commit::step);
    if (found == commits_.end() || found->run() != run.id()) break;
    if (found->tally().count() != known.count() || found->tally().identity() != known.identity()) break;
    steps.push_back(*found);
  }
  return steps;
}

}  // namespace driftwell
