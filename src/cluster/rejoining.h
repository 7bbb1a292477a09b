// Brings a server that is outside the epoch back to the leader. It answers such servers' requests, and acts on the
// answers to its own: word of a later epoch, the commits that it has missed, and proof that it is in a fork. Used on
// the loop.
#pragma once

#include "cluster/commit_follower.h"

namespace driftwell {

class Rejoining {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Roles& roles;
    const Voter& voter;
    Polls& polls;
    const DiskFitness& disk;
    LeaderFinder& finder;
    LeaderSearch& search;
    CommitBacklog& backlog;
    ForkWatch& forks;
    SelfDescription& self;
    CommitFollower& commits;
  };
  explicit Rejoining(Parts parts) : parts_(parts) {}

  // For other servers.
  void take_join_request(const net::Path& path, const pb::JoinRequest& request);
  void redirect(ServerId to);

  // For this one.
  void take_roll_call(ServerId from, const pb::NodeStatus& caller);
  void take_redirect(const net::Path& path, const pb::Redirect& redirect);
  void take_backlog_piece(ServerId from, pb::BacklogPiece piece);
  void fetch_histories_anew();

 private:
  void fetch_backlog(ServerId leader);
  bool heed_if_forgotten(ServerId from, const pb::NodeStatus& status);
  Session* session() const { return roles_.session(); }
  ServerId leader() const { return parts_.voter.leader(); }

  const Parts parts_;
  Context& context_ = parts_.context;
  MetadataLog& metadata_ = parts_.metadata;
  Roles& roles_ = parts_.roles;
};

}  // namespace driftwell
