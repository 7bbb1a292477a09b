#include "cluster/consensus/history.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"
#include "cluster/consensus/caps.h"
#include "cluster/consensus/disputes.h"

namespace driftwell {
namespace {

constexpr uint64_t kMinRecentSteps = 24;  // They tell the pace, and include all that can be in dispute.
static_assert(kMinRecentSteps >= 2 * kMaxUnshownCommits);
constexpr uint64_t kMaxStepNumber = uint64_t{1}
                                    << 48;  // No run gets that far, and sums of such numbers cannot overflow.
constexpr size_t kMaxCommitBytes = 4096;    // An honest one takes under a thousand, with its costs.

// The commit of a kept step stays for good, and goes to every newcomer.
pb::Commit without_padding(pb::Commit commit) {
  commit.DiscardUnknownFields();
  commit.clear_costs();
  for (auto* vector : {commit.mutable_momentum(), commit.mutable_angular_momentum()}) {
    vector->Truncate(std::min(vector->size(), 3));
  }
  return pb::Commit(commit);  // Only a new copy gives the memory back.
}

uint64_t stride_for(uint64_t steps, uint64_t samples) { return std::bit_ceil(steps / samples + 1); }

// The factors are for a history that was thinned when it was a little longer.
std::vector<Step> missing_steps(const std::vector<Step>& committed, uint64_t recent, uint64_t samples) {
  std::vector<Step> missing;
  for (size_t i = 1; i < committed.size(); ++i) {
    const uint64_t newest = committed.back().value;
    const uint64_t after = committed[i].value;
    const uint64_t stride = newest - after < recent / 2 ? 1 : 2 * stride_for(newest, samples);
    if (after - committed[i - 1].value > stride) missing.push_back({(after - 1) / stride * stride});
  }
  return missing;
}

}  // namespace

size_t History::size() const {
  return empty() ? 0 : (chunks_.size() - 1) * caps.commits_in_a_chunk + chunks_.back()->size();
}

// Steps rise, so the commits that are followed by no gap come last.
Step History::whole_from() const {
  size_t low = 0;
  for (size_t high = size(); low < high;) {
    const size_t middle = (low + high) / 2;
    const uint64_t step = (*chunks_[middle / caps.commits_in_a_chunk])[middle % caps.commits_in_a_chunk]->step();
    if (end_.value - step == size() - middle) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return end() - (size() - low);
}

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
  const auto is_earlier = [&](const auto& commit) { return commit->step() < step.value; };
  const auto ends_earlier = [&](const auto& chunk) { return is_earlier(chunk->back()); };
  for (auto chunk = std::ranges::partition_point(chunks_, ends_earlier); chunk != chunks_.end(); ++chunk) {
    for (auto commit = std::ranges::partition_point(**chunk, is_earlier); commit != (*chunk)->end(); ++commit)
      commits.push_back(commit->get());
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

void History::thin(const StepFilter& is_needed, bool keeps_costs) {
  const uint64_t last = end().value;
  const uint64_t recent = last - std::min(last, caps.recent_commits);
  const uint64_t stride = stride_for(recent, caps.older_commits);
  keep([&](uint64_t step) { return step >= recent || step % stride == 0 || is_needed(step); },
       end() - std::min(last, keeps_costs ? kStepsWithCosts : 0));
}

void History::abridge(const StepFilter& is_needed, Step end, uint64_t samples) {
  DW_CHECK(samples >= kMinSamples);
  if (empty()) return;
  end = std::min(end, end_ - std::min(end_.value, kMinRecentSteps));
  const uint64_t stride = size() <= samples ? 1 : stride_for(end_.value - chunks_.front()->front()->step(), samples);
  keep([&](uint64_t step) { return step >= end.value || step % stride == 0 || is_needed(step); }, end);
}

void History::keep(const StepFilter& stays, Step costs_from) {
  if (empty()) return;
  const uint64_t first = chunks_.front()->front()->step();
  std::vector<std::shared_ptr<const Chunk>> thinned;
  std::shared_ptr<Chunk> open;
  for (const auto& chunk : chunks_) {
    for (auto commit : *chunk) {
      const uint64_t step = commit->step();
      // The second step has the first energies, against which all later ones are judged.
      if (step > first + 1 && !stays(step)) continue;
      if (commit->has_costs() && step < costs_from.value)
        commit = std::make_shared<pb::Commit>(without_padding(*commit));
      if (!open || open->size() == caps.commits_in_a_chunk) thinned.push_back(open = std::make_shared<Chunk>());
      open->push_back(std::move(commit));
    }
  }
  chunks_ = std::move(thinned);
}

std::vector<Step> steps_missing_from(const std::vector<Step>& committed) {
  return missing_steps(committed, caps.recent_commits, caps.older_commits);
}

bool has_impossible_gap(const std::vector<Step>& committed) {
  return !missing_steps(committed, kMinRecentSteps, History::kMinSamples).empty();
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
