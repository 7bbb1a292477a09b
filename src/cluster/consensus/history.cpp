#include "cluster/consensus/history.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "cluster/consensus/caps.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxStepNumber = uint64_t{1}
                                    << 48;  // No run gets that far, and sums of such numbers cannot overflow.
constexpr uint64_t kStepsWithCosts = 512;
constexpr size_t kMaxCommitBytes = 4096;  // An honest one takes under a thousand, with its costs.

// The commit of a kept step stays for good, and goes to every newcomer.
pb::Commit without_padding(pb::Commit commit) {
  commit.DiscardUnknownFields();
  commit.clear_costs();
  for (auto* vector : {commit.mutable_momentum(), commit.mutable_angular_momentum()}) {
    vector->Truncate(std::min(vector->size(), 3));
  }
  return pb::Commit(commit);  // Only a new copy gives the memory back.
}

}  // namespace

const pb::Commit& History::newest() const {
  DW_CHECK(!empty());
  return *chunks_.back()->back();
}

const pb::Commit* History::find(Step step) const {
  const auto chunk = std::partition_point(chunks_.begin(), chunks_.end(),
                                          [&](const auto& c) { return c->back()->step() < step.value; });
  if (chunk == chunks_.end()) return nullptr;
  const auto commit = std::ranges::partition_point(**chunk, [&](const auto& c) { return c->step() < step.value; });
  return (*commit)->step() == step.value ? commit->get() : nullptr;
}

std::vector<const pb::Commit*> History::since(Step step) const {
  std::vector<const pb::Commit*> commits;
  for (const auto& chunk : chunks_) {
    if (chunk->back()->step() < step.value) continue;
    for (const auto& commit : *chunk) {
      if (commit->step() >= step.value) commits.push_back(commit.get());
    }
  }
  return commits;
}

double History::typical_step_s() const {
  constexpr uint64_t kSteps = 20;
  std::vector<double> intervals;
  for (const pb::Commit* commit : since(end() - std::min(end().value, kSteps)))
    intervals.push_back(commit->interval_s());
  std::ranges::sort(intervals);
  return intervals.empty() ? 0 : intervals[intervals.size() / 2];
}

History History::before(Step step) const {
  History earlier;
  for (const auto& chunk : chunks_) {
    if (chunk->back()->step() < step.value) {
      earlier.chunks_.push_back(chunk);
      earlier.end_ = {chunk->back()->step() + 1};
      continue;
    }
    for (const auto& commit : *chunk) {
      if (commit->step() < step.value) earlier.push(commit);
    }
  }
  return earlier;
}

void History::add(pb::Commit commit, Step fixed_end) {
  if (commit.step() > kMaxStepNumber) return;
  if (commit.ByteSizeLong() > kMaxCommitBytes) commit = without_padding(std::move(commit));
  if (!empty()) {
    const pb::Tally& first = chunks_.front()->front()->tally();
    const bool is_first = commit.step() == chunks_.front()->front()->step();
    if (!is_first && (commit.tally().count() != first.count() || commit.tally().identity() != first.identity())) return;
  }
  const pb::Commit* known = find({commit.step()});
  if (known && known->epoch() < commit.epoch() && commit.step() >= fixed_end.value) {
    if (known->tally().state_low() != commit.tally().state_low()) *this = before({commit.step()});
  }
  if (commit.step() >= end().value) push(std::make_shared<const pb::Commit>(std::move(commit)));
}

void History::push(std::shared_ptr<const pb::Commit> commit) {
  Chunk last;
  if (!empty() && chunks_.back()->size() < caps.commits_in_a_chunk) {
    last = *chunks_.back();
    chunks_.pop_back();
  }
  end_ = {commit->step() + 1};
  last.push_back(std::move(commit));
  chunks_.push_back(std::make_shared<const Chunk>(std::move(last)));
}

void History::thin(const std::function<bool(uint64_t step)>& is_needed, bool keeps_costs) {
  if (empty()) return;
  const uint64_t first = chunks_.front()->front()->step();
  const uint64_t last = end().value;
  const uint64_t whole_from = last - std::min(last, caps.recent_commits);
  const uint64_t stride = std::bit_ceil(whole_from / caps.older_commits + 1);
  std::vector<std::shared_ptr<const Chunk>> thinned;
  std::shared_ptr<Chunk> open;
  for (const auto& chunk : chunks_) {
    for (auto commit : *chunk) {
      const uint64_t step = commit->step();
      // The second step has the first energies, against which all later ones are judged.
      if (step < whole_from && step % stride != 0 && step > first + 1 && !is_needed(step)) continue;
      if (commit->has_costs() && (step + kStepsWithCosts < last || !keeps_costs)) {
        auto bare = std::make_shared<pb::Commit>(*commit);
        bare->clear_costs();
        commit = std::move(bare);
      }
      if (!open || open->size() == caps.commits_in_a_chunk) thinned.push_back(open = std::make_shared<Chunk>());
      open->push_back(std::move(commit));
    }
  }
  chunks_ = std::move(thinned);
}

// The factors are for a history that was thinned when it was a little longer.
bool has_impossible_gap(const std::vector<Step>& committed) {
  if (committed.empty()) return false;
  const uint64_t newest = committed.back().value;
  const uint64_t longest_stride = 2 * std::bit_ceil(newest / caps.older_commits + 1);
  const auto is_too_wide = [&](Step before, Step after) {
    return after.value - before.value > (newest - after.value < caps.recent_commits / 2 ? 1 : longest_stride);
  };
  return std::ranges::adjacent_find(committed, is_too_wide) != committed.end();
}

const History& history_of(const Histories& histories, RunId run) {
  static const History kEmpty;
  const auto found = histories.find(run);
  return found == histories.end() ? kEmpty : found->second;
}

void keep_longer_histories(Commits& into, Commits from) {
  if (from.empty()) return;
  const auto ends_of = [](const Commits& commits) {
    std::map<RunId, std::pair<uint64_t, uint64_t>> ends;
    for (const pb::Commit& commit : commits) ends[commit.run()] = {commit.step() + 1, commit.epoch()};
    return ends;
  };
  auto ours = ends_of(into);
  auto theirs = ends_of(from);
  const auto is_superseded = [&](const pb::Commit& commit) { return theirs[commit.run()] > ours[commit.run()]; };
  into.erase(std::remove_if(into.begin(), into.end(), is_superseded), into.end());
  for (pb::Commit& commit : from) {
    if (is_superseded(commit)) *into.Add() = std::move(commit);
  }
}

}  // namespace driftwell
