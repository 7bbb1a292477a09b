// A server that has been away, or is new, may lack many megabytes of commits. An append with all of them would go to
// every server, and no step could be committed until the slowest link had carried it. So such a server first fetches
// them from the leader in pieces, while the run goes on. They stay in memory and count for nothing, until the first
// append of that leader takes them into the journal together with the few that have come since.
// If the pool cannot do without the server, the leader opens no epoch meanwhile (Joins::await_backlogs).
#pragma once

#include "cluster/consensus/metadata_log.h"

namespace driftwell {

// The leader's side. The count is of steps, so it includes those whose commits have been thinned out.
uint64_t count_lacking(const MetadataLog& metadata, const MetadataLog::HistoryEnds& ends);
pb::BacklogPiece next_piece(const Histories& histories, const MetadataLog::HistoryEnds& ends, uint64_t commits);

// Whether the server lacks more than so many pieces.
bool lacks_commits(const Context& context, const MetadataLog& metadata, const pb::NodeStatus& status, uint64_t pieces);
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
  // Puts the pieces before the commits of an append, and forgets them.
  void put_before(Commits& commits);

 private:
  const MetadataLog& metadata_;
  const uint64_t memory_bytes_;  // See pb::Server.
  ServerId source_ = 0;
  Commits commits_;
  std::map<RunId, uint64_t> ends_;
  std::map<RunId, uint64_t> tails_;
  size_t bytes_ = 0;
};

}  // namespace driftwell
