#include "cluster/consensus/commit_backlog.h"

#include "cluster/consensus/disputes.h"
#include "cluster/consensus/history_tails.h"

namespace driftwell {
namespace {

// Far more than history_budget.h leaves. Only the commits of millions of kept steps can take more, and the other
// servers then have several times as much in their memory.
constexpr uint64_t kBytesInAnyMemory = 512 << 20;
constexpr uint64_t kMemoryOverBytes = 4;

uint64_t end_in(const MetadataLog::HistoryEnds& ends, RunId run) { return ends.contains(run) ? ends.at(run) : 0; }

}  // namespace

uint64_t count_lacking(const MetadataLog& metadata, const MetadataLog::HistoryEnds& ends) {
  uint64_t count = 0;
  for (const pb::Run& run : metadata.config()->runs()) {
    const uint64_t end = metadata.history(run.id()).end().value;
    count += end - std::min(end, std::max(run.first_step(), end_in(ends, run.id())));
  }
  return count;
}

bool lacks_commits(const Context& context, const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t pieces) {
  return count_lacking(metadata, status.history_ends()) > pieces * context.options.commits_in_a_piece;
}

pb::BacklogPiece next_piece(const Histories& histories, const MetadataLog::HistoryEnds& ends, uint64_t commits) {
  pb::BacklogPiece piece;
  for (const auto& [run, history] : histories) {
    const uint64_t end = end_in(ends, run);
    if (commits == 0 || history.end().value <= end) continue;
    (*piece.mutable_history_ends())[run] = end;
    for (const pb::Commit* commit : history.since(overlap_before({end}))) {
      *piece.add_commits() = *commit;
      if (commit->step() >= end && --commits == 0) break;
    }
  }
  return piece;
}

void CommitBacklog::reset(ServerId source) {
  source_ = source;
  Commits().Swap(&commits_);
  ends_.clear();
  tails_.clear();
  bytes_ = 0;
}

bool CommitBacklog::add(pb::BacklogPiece piece) {
  const MetadataLog::HistoryEnds ends = history_ends();
  const auto follows_on = [&](const pb::Commit& commit) {
    return piece.history_ends().contains(commit.run()) &&
           piece.history_ends().at(commit.run()) <= end_in(ends, commit.run());
  };
  const auto is_new = [&](const pb::Commit& commit) { return commit.step() >= end_in(ends, commit.run()); };
  if (!std::ranges::all_of(piece.commits(), follows_on) || std::ranges::none_of(piece.commits(), is_new)) return false;
  if (bytes_ + piece.ByteSizeLong() > std::max(kBytesInAnyMemory, memory_bytes_ / kMemoryOverBytes)) return false;
  bytes_ += piece.ByteSizeLong();
  std::map<RunId, std::vector<const pb::Commit*>> by_run;
  for (const pb::Commit& commit : piece.commits()) by_run[commit.run()].push_back(&commit);
  for (const auto& [run, commits] : by_run) tails_[run] = tail_checksum(run, commits);
  for (pb::Commit& commit : *piece.mutable_commits()) {
    ends_[commit.run()] = std::max(ends_[commit.run()], commit.step() + 1);
    *commits_.Add() = std::move(commit);
  }
  return true;
}

MetadataLog::HistoryEnds CommitBacklog::history_ends() const {
  MetadataLog::HistoryEnds ends = metadata_.history_ends();
  for (const auto& [run, end] : ends_) ends[run] = std::max(ends[run], end);
  return ends;
}

uint64_t CommitBacklog::tail_of(RunId run) const {
  return tails_.contains(run) ? tails_.at(run) : tail_checksum(run, metadata_.history(run));
}

void CommitBacklog::put_before(Commits& commits) {
  if (!commits_.empty()) {
    commits_.MergeFrom(commits);
    commits.Swap(&commits_);
  }
  reset();
}

}  // namespace driftwell
