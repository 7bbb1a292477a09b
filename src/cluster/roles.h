// Moves a server between its roles, and owns what lasts only as long as a role or an epoch: the campaign, the leader
// and the session. Used on the loop.
#pragma once

#include <memory>

#include "cluster/catalog/view_publisher.h"
#include "cluster/consensus/disk_trust.h"
#include "cluster/consensus/leader_search.h"
#include "cluster/health/disk_fitness.h"
#include "cluster/leader.h"

namespace driftwell {

// In every role but the last, the server also works in the epoch that it has promised. That is its session.
enum class MemberRole {
  follower,   // It follows a leader, or looks for one.
  candidate,  // It owns a campaign.
  leader,     // It owns a Leader, which may itself be between two epochs.
  dismissed,  // It has been told to leave, and ignores everything.
};

class Roles {
 public:
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    Polls& polls;
    const DiskFitness& disk;
    LeaderFinder& finder;
    LeaderSearch& search;
    const ViewPublisher& publisher;
    RetentionWindow& retention_window;
    OwnSpeed& own_speed;
    const PoolPace& step_pace;
  };
  explicit Roles(Parts parts) : parts_(parts) {}

  bool is(MemberRole role) const { return role_ == role; }
  Leader* leader() const { return leader_.get(); }     // Null in the other roles.
  Session* session() const { return session_.get(); }  // Null until the first promise.
  bool in_open_epoch() const { return session_ && session_->open(); }
  void check_invariants() const;

  // Call it at every tick. A follower that has long had no leader stands for election.
  void seek_leader();
  // The server has promised an epoch of this leader.
  void follow(ServerId leader, const std::function<std::unique_ptr<Session>()>& make_session);
  void take_transfer(const net::Path& path, const pb::LeadershipTransfer& transfer);
  // This server has lost an election, or has given up the lead.
  void take_defeat(Campaign::Outcome lost);
  // Ends a campaign, unless that has the operator's word.
  void withdraw_candidacy();
  // The server becomes a follower that has no part in an epoch.
  void leave_epoch();
  void become_dismissed(const pb::Decommission& order);

  // The operator's word on the disks (consensus/disk_trust.h). It lasts until a commit, or until it has lapsed.
  void trust_disks(const pb::Command& command, std::function<void(pb::Reply)> done);
  bool has_trust() const { return trust_.is_given(); }
  void committed();
  void end_lapsed_trust();
  bool may_stand() const;

 private:
  // Only the functions with such names change `role_`.
  void become_follower();
  void become_candidate(const std::optional<pb::Relief>& inherited);
  void become_leader(Campaign::Outcome won, const std::optional<pb::Relief>& inherited);
  void stand_on_trust();

  const Parts parts_;
  Context& context_ = parts_.context;
  MetadataLog& metadata_ = parts_.metadata;
  DiskTrust trust_{context_, metadata_};

  MemberRole role_ = MemberRole::follower;
  std::unique_ptr<Session> session_;
  std::optional<Instant> last_few_awaited_until_;  // After an outage. See rule 8 of consensus/quorum.h.
  std::unique_ptr<Campaign> campaign_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Leader> former_leader_;  // Stopped, but it may still be on the call stack.
  Epoch last_transfer_;                    // A transfer comes in several copies, and only the first counts.
};

}  // namespace driftwell
