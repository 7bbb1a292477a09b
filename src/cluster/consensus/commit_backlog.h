// A server that has been away, or is new, may lack many megabytes of commits. An append with all of them would go to
// every server, and no step could be committed until the slowest link had carried it. So such a server first fetches
// them from the leader in pieces, while the run goes on. They stay in memory and count for nothing, until the first
// append of that leader takes them into the journal together with the few that have come since.
// The same goes for the blocks of runs (run_blocks.h) that it lacks.
// If the pool cannot do without the server, the leader opens no epoch meanwhile (Joins::await_backlogs).
#pragma once

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

// The leader's side. The count is of steps, so it includes those whose commits have been thinned out.
uint64_t count_lacking(const MetadataLog& metadata, const MetadataLog::HistoryEnds& ends);
// With the runs that the server should fetch, each of which counts as a few commits.
uint64_t count_lacking(const MetadataLog& metadata, const pb::NodeStatus& status);
pb::BacklogPiece next_piece(const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t commits);

// Whether the server lacks more than so many pieces of commits, or of runs.
bool lacks_pieces(const Context& context, const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t pieces);
// A server may join when it lacks at most one piece of commits. The run goes on until it has been taken in.
constexpr uint64_t kPiecesInAnAppend = 2;

class CommitBacklog {
 public:
  CommitBacklog(const MetadataLog& metadata, uint64_t memory_bytes)
      : metadata_(metadata), memory_bytes_(memory_bytes) {}

  // The leader from which the pieces come, or 0. Another leader may have another history, so they go when it changes.
  ServerId source() const { return source_; }
  void reset(ServerId source = 0);

  // Returns whether the piece has brought anything.
  bool add(pb::BacklogPiece piece);
  // Those of the journal, with the pieces.
  MetadataLog::HistoryEnds history_ends() const;
  uint64_t tail_of(RunId run) const;  // See history_tails.h.
  // Says which commits and which blocks of runs this server has, with the pieces.
  void describe(pb::NodeStatus& status) const;
  // Puts the fetched runs in place of the entries that name their blocks. They have yet to be checked.
  void fill_in(pb::ClusterConfig& config);
  // Puts the pieces before the commits of an append, and forgets them.
  void put_before(Commits& commits);

 private:
  const MetadataLog& metadata_;
  const uint64_t memory_bytes_;  // See pb::Server.
  ServerId source_ = 0;
  Commits commits_;
  std::map<RunId, uint64_t> ends_;
  std::map<RunId, uint64_t> tails_;
  std::map<uint64_t, RunEntries> run_blocks_;
  size_t bytes_ = 0;
};

}  // namespace driftwell
