#include "cluster/consensus/commit_backlog.h"

#include "cluster/consensus/disputes.h"
#include "cluster/consensus/history_tails.h"

namespace driftwell {
namespace {

// Far more than history_budget.h leaves. Only the commits of millions of kept steps can take more, and the other
// servers then have several times as much in their memory.
constexpr uint64_t kBytesInAnyMemory = 512 << 20;
constexpr uint64_t kMemoryOverBytes = 4;
constexpr uint64_t kCommitsLikeARun = 4;  // By their bytes. A run comes with its signed submission.

uint64_t end_in(const MetadataLog::HistoryEnds& ends, RunId run) { return ends.contains(run) ? ends.at(run) : 0; }

// Runs may change faster than they are fetched, so no server has to fetch more blocks than there are.
std::map<uint64_t, const RunEntries*> blocks_to_fetch(const MetadataLog& metadata, const pb::NodeStatus& status) {
  std::map<uint64_t, const RunEntries*> blocks = runs_by_block(metadata.config());
  if (status.fetched_run_blocks() >= blocks.size()) return {};
  for (const uint64_t block : status.run_blocks()) blocks.erase(block);
  return blocks;
}

uint64_t weight_of_lacking_runs(const MetadataLog& metadata, const pb::NodeStatus& status) {
  uint64_t runs = 0;
  for (const auto& entry : blocks_to_fetch(metadata, status)) runs += entry.second->size();
  return kCommitsLikeARun * runs;
}

pb::BacklogPiece piece_of_runs(const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t commits) {
  pb::BacklogPiece piece;
  uint64_t weight = 0;
  for (const auto& [checksum, runs] : blocks_to_fetch(metadata, status)) {
    if (weight >= commits) break;
    pb::BacklogPiece::RunBlock& block = *piece.add_run_blocks();
    block.set_checksum(checksum);
    *block.mutable_runs() = *runs;
    weight += kCommitsLikeARun * runs->size();
  }
  return piece;
}

}  // namespace

uint64_t count_lacking(const MetadataLog& metadata, const MetadataLog::HistoryEnds& ends) {
  uint64_t count = 0;
  for (const pb::Run& run : metadata.config()->runs()) {
    const uint64_t end = metadata.history(run.id()).end().value;
    count += end - std::min(end, std::max(run.first_step(), end_in(ends, run.id())));
  }
  return count;
}

uint64_t count_lacking(const MetadataLog& metadata, const pb::NodeStatus& status) {
  return count_lacking(metadata, status.history_ends()) + weight_of_lacking_runs(metadata, status);
}

bool lacks_pieces(const Context& context, const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t pieces) {
  const uint64_t most = pieces * context.options.commits_in_a_piece;
  return count_lacking(metadata, status.history_ends()) > most || weight_of_lacking_runs(metadata, status) > most;
}

pb::BacklogPiece next_piece(const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t commits) {
  const MetadataLog::HistoryEnds& ends = status.history_ends();
  if (count_lacking(metadata, ends) <= commits) return piece_of_runs(metadata, status, commits);
  pb::BacklogPiece piece;
  for (const auto& [run, history] : metadata.histories()) {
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
  run_blocks_.clear();
  bytes_ = 0;
}

bool CommitBacklog::add(pb::BacklogPiece piece) {
  const MetadataLog::HistoryEnds ends = history_ends();
  const auto follows_on = [&](const pb::Commit& commit) {
    return piece.history_ends().contains(commit.run()) &&
           piece.history_ends().at(commit.run()) <= end_in(ends, commit.run());
  };
  const auto is_new = [&](const pb::Commit& commit) { return commit.step() >= end_in(ends, commit.run()); };
  const auto is_known = [&](const auto& block) { return run_blocks_.contains(block.checksum()); };
  if (!std::ranges::all_of(piece.commits(), follows_on)) return false;
  if (std::ranges::none_of(piece.commits(), is_new) && std::ranges::all_of(piece.run_blocks(), is_known)) return false;
  if (bytes_ + piece.ByteSizeLong() > std::max(kBytesInAnyMemory, memory_bytes_ / kMemoryOverBytes)) return false;
  bytes_ += piece.ByteSizeLong();
  for (auto& block : *piece.mutable_run_blocks()) run_blocks_[block.checksum()].Swap(block.mutable_runs());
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

void CommitBacklog::describe(pb::NodeStatus& status) const {
  *status.mutable_history_ends() = history_ends();
  std::set<uint64_t> blocks = blocks_of(metadata_.config());
  for (const auto& entry : run_blocks_) blocks.insert(entry.first);
  status.mutable_run_blocks()->Add(blocks.begin(), blocks.end());
  status.set_fetched_run_blocks(static_cast<uint32_t>(run_blocks_.size()));
}

void CommitBacklog::fill_in(pb::ClusterConfig& config) {
  if (run_blocks_.empty()) return;
  RunEntries given;
  given.Swap(config.mutable_runs());
  for (pb::Run& entry : given) {
    const auto block = entry.has_block() ? run_blocks_.find(entry.block()) : run_blocks_.end();
    if (block == run_blocks_.end()) {
      config.add_runs()->Swap(&entry);
      continue;
    }
    for (pb::Run& run : block->second) config.add_runs()->Swap(&run);
    run_blocks_.erase(block);
  }
}

void CommitBacklog::put_before(Commits& commits) {
  if (!commits_.empty()) {
    commits_.MergeFrom(commits);
    commits.Swap(&commits_);
  }
  reset();
}

}  // namespace driftwell
