// What a server does while it has no part in an epoch: it decides when to ask to join and when to stand, and knows why
// the pool waits. This matters only for speed, and not for safety.
#pragma once

#include "cluster/consensus/commit_backlog.h"
#include "cluster/consensus/election_timer.h"
#include "cluster/consensus/leader_finder.h"
#include "cluster/consensus/voter.h"

namespace driftwell {

class LeaderSearch {
 public:
  LeaderSearch(Context& context, const MetadataLog& metadata, const Voter& voter, LeaderFinder& finder)
      : context_(context), metadata_(metadata), voter_(voter), finder_(finder) {}

  // At every tick, call this if the server has a part in an epoch, and otherwise `seek`.
  void joined();
  // Returns whether it is this server's turn to stand.
  bool seek();
  // Each enquiry may cost two handshakes. That matters most in a large pool that is starting.
  void ask_to_join();
  // Join requests go out all the time, so only one at a time may ask for a piece.
  void ask_for_piece(CommitBacklog& backlog, ServerId leader);
  // Takes word of a leader, and returns whether it is believed. It `is_sure` if it is the leader's own, or of a later
  // epoch.
  bool leader_heard(bool is_sure);
  // A candidate that has heard from this server is as good as this one. Those far back defer to every candidate.
  void defer_to_candidate(const pb::Poll::Question& question, bool vouched);
  void await_no_piece() { piece_awaited_until_ = {}; }
  void campaign_lost() { election_timer_.campaign_lost(context_.now(), turn(), context_.repeat_every()); }
  void retire() { election_timer_.retire(context_.now(), context_.suspicion_timeout); }
  void promised_to(const pb::Poll::Question& question);
  // A server with far more commits gets the time to stand. It may be unable to win, so that does not go on for ever.
  void put_off();
  bool may_be_put_off() const;

  const BlockedReason& blocked_reason() const { return blocked_reason_; }
  void set_blocked_reason(BlockedReason reason) { blocked_reason_ = std::move(reason); }

 private:
  Turn turn() const;

  Context& context_;
  const MetadataLog& metadata_;
  const Voter& voter_;
  LeaderFinder& finder_;
  ElectionTimer election_timer_;
  std::optional<Instant> leaderless_since_;
  BlockedReason blocked_reason_{"this server is looking for the pool's leader"};
  Instant piece_awaited_until_{};
  int times_put_off_ = 0;  // Since the last promise.
};

}  // namespace driftwell
