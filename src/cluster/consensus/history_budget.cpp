#include "cluster/consensus/history_budget.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr Duration kLookEvery = std::chrono::seconds(30);
constexpr uint64_t kCommitsInATick = 20'000;  // A few milliseconds of the loop.

// In the journal. A commit takes about three times as much memory.
constexpr uint64_t kBytesOfACommit = 170;
constexpr uint64_t kMinBytes = 4 << 20;
// The journal is rewritten whole, and a server with an empty disk takes all of it in with one append.
constexpr uint64_t kMaxBytes = 64 << 20;
constexpr uint64_t kMemoryOverBytes = 32;

// No history has more commits, apart from those of its kept steps.
constexpr uint64_t kMaxSamples = 8192;
constexpr uint64_t kCostsOverCommit = 3;

// The old journal, what has been appended to it and the new one must fit in the disk's reserve together.
uint64_t commits_that_fit(const Context& context) {
  const uint64_t memory = context.options.self.memory_bytes();
  const uint64_t bytes =
      std::min(context.disk.space().reserve() / 4, memory > 0 ? memory / kMemoryOverBytes : kMaxBytes);
  return std::clamp(bytes, kMinBytes, kMaxBytes) / kBytesOfACommit;
}

// 0 if the histories fit as they are.
uint64_t samples_that_fit(const Histories& histories, uint64_t max_commits) {
  const auto commits_with = [&](uint64_t samples) {
    uint64_t commits = 0;
    for (const auto& entry : histories) commits += std::min<uint64_t>(entry.second.size(), samples);
    return commits;
  };
  uint64_t with_costs = 0;
  for (const auto& [run, history] : histories) {
    if (!history.empty() && history.newest().has_costs())
      with_costs += std::min<uint64_t>(history.size(), History::kStepsWithCosts);
  }
  if (commits_with(kMaxSamples) + kCostsOverCommit * with_costs <= max_commits) return 0;
  uint64_t samples = kMaxSamples;
  while (samples > History::kMinSamples && commits_with(samples) > max_commits) samples /= 2;
  return samples;
}

}  // namespace

void HistoryBudget::look_at(const Histories& histories) {
  next_look_ = context_.now() + kLookEvery;
  // It never shrinks, since another program may fill the disk for only a moment.
  max_commits_ = std::max(max_commits_, commits_that_fit(context_));
  samples_ = samples_that_fit(histories, max_commits_);
  std::erase_if(runs_, [&](const auto& entry) { return !histories.contains(entry.first); });
  for (const auto& [id, history] : histories) {
    OfRun& run = runs_[id];
    run.settled_end = std::exchange(run.seen_end, history.end());
  }
}

bool HistoryBudget::enforce(Histories& histories, const pb::ClusterConfig& config, const pb::Floor& floor) {
  if (context_.now() >= next_look_) look_at(histories);
  if (samples_ == 0) return false;
  const RunId active = active_run(config).id();
  uint64_t visited = 0;
  for (auto& [id, history] : histories) {
    OfRun& run = runs_[id];
    const Step end = std::min(run.settled_end, context_.options.end_of_digests(id));
    if (id == active || (end <= run.abridged_end && samples_ >= run.samples)) continue;
    const size_t size = history.size();
    history.abridge(rules_.needed_commits(config, floor, id), end, samples_);
    run.abridged_end = end;
    run.samples = samples_;
    dropped_ += size - history.size();
    // Finding what a run needs takes a pass over the list of runs.
    visited += size + histories.size() / 8;
    if (visited >= kCommitsInATick) return false;
  }
  samples_ = 0;
  if (dropped_ < max_commits_ / 2) return false;
  dropped_ = 0;
  return true;
}

}  // namespace driftwell
