// Passes what the pool has committed on to the rest of the server: to the store, which deletes by it, and to the view,
// from which queries read. Nothing that is only accepted reaches either. Used on the loop.
#pragma once

#include "cluster/heartbeat_chain.h"
#include "cluster/roles.h"
#include "cluster/self_description.h"

namespace driftwell {

class CommitFollower {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    const Roles& roles;
    const Voter& voter;
    const LeaderSearch& search;
    const DiskFitness& disk;
    const ForkWatch& forks;
    HeartbeatChain& heartbeats;
    StoreWorker& store_worker;
    RetentionWindow& retention_window;
    ViewPublisher& publisher;
  };
  explicit CommitFollower(Parts parts) : parts_(parts) {}

  void accepted();
  // The metadata log must have been told first.
  void committed(const pb::Append& append);
  // For a server whose disk is too full to take an append. The leader has sent it this configuration instead.
  void make_room(ServerId from, const pb::ClusterConfig& config);
  void publish();

 private:
  Retention retention_for(const pb::ClusterConfig& committed, const Version& stored) const;
  Session* session() const { return roles_.session(); }

  const Parts parts_;
  Context& context_ = parts_.context;
  MetadataLog& metadata_ = parts_.metadata;
  const Roles& roles_ = parts_.roles;
  SharedConfig retained_;
};

}  // namespace driftwell
