// How a server that has no part in an epoch finds the leader, and asks to be taken in. It asks a few others, which name
// the leader. One of those, its sponsor, then forwards its requests, so that the leader needs no link to every server.
#pragma once

#include "cluster/consensus/context.h"
#include "cluster/consensus/metadata_log.h"

namespace driftwell {

// Used on the loop.
class LeaderFinder {
 public:
  // `join_request` makes the message that is sent.
  LeaderFinder(Context& context, const MetadataLog& metadata, std::function<pb::JoinRequest()> join_request);

  // The last server that was said to lead, or 0. It may be dead.
  ServerId leader_hint() const { return leader_hint_; }

  bool is_due() const { return context_.now() >= next_request_; }
  // Asks the last known leader, and now and then others, who may know better. `alone` is the time without a leader.
  // Having asked others, it leaves them alone for `enquiry_pause`.
  void ask(Duration alone, Duration enquiry_pause);
  // One join request to the leader alone, which may ask for the next piece of the backlog.
  void ask_leader(bool wants_commits = false);
  void postpone_requests(Duration delay);
  void postpone_enquiries(Duration delay) { next_enquiry_ = context_.now() + delay; }

  // This server has answered that one's prepare round.
  void promised_to(ServerId leader) { leader_hint_ = leader; }
  // `informant` has named the leader, and may be the leader itself.
  void redirected(ServerId informant, const pb::Contact& leader);
  // This server has a part in an epoch.
  void joined() { sponsor_ = 0; }

 private:
  void send(ServerId to, net::SendOptions how, bool wants_commits = false);
  std::vector<const pb::Server*> whom_to_ask(Duration alone);

  Context& context_;
  const MetadataLog& metadata_;
  const std::function<pb::JoinRequest()> join_request_;
  ServerId leader_hint_ = 0;
  ServerId sponsor_ = 0;
  Instant next_request_{};
  Instant next_enquiry_{};
  size_t enquiries_;
};

}  // namespace driftwell
