// A server as a member of its pool. It owns the server's parts, checks who may send each message and passes it to the
// right part, and moves the server between its roles. docs/protocol.md has the state diagram.
#pragma once

#include <memory>

#include "cluster/consensus/restore_timer.h"
#include "cluster/consensus/standby.h"
#include "cluster/health/link_watch.h"
#include "cluster/leader/leader.h"
#include "cluster/server/auditor.h"
#include "cluster/server/disk_fitness.h"
#include "cluster/server/leader_client.h"
#include "cluster/server/leader_finder.h"
#include "cluster/server/view_publisher.h"

namespace driftwell {

// Used on the loop, except for `view`.
class Member {
 public:
  Member(Environment environment, NodeOptions options);

  std::shared_ptr<const PoolView> view() const { return publisher_.view(); }
  void command(pb::Command command, std::function<void(pb::Reply)> done);
  void copy_slice(SliceId slice, const Version& version, std::function<void(SliceCopy)> done);

 private:
  // In every role but the last, the server also works in the last epoch that it was called to. That is its session.
  enum class Role {
    follower,   // It follows a leader, or looks for one.
    candidate,  // It owns a restore.
    leader,     // It owns a Leader, which may itself be between two epochs.
    dismissed,  // It has been told to leave, and ignores everything.
  };

  // Roles. Only these functions change `role_`.
  void become_follower();
  void become_candidate();
  void become_leader(Term term);
  void take_over(pb::Head head);
  void become_dismissed(const pb::Decommission& order);
  void take_defeat(Restore::Outcome lost);
  void check_invariants() const;

  // Time.
  void tick();
  void seek_leader();
  void hurry_for_revocations();
  void ask_to_join();

  // Messages.
  void serve_peers();
  bool is_known_peer(ServerId server) const;
  void note_sender(const std::string& what, const net::Path& path) const;
  void take_channel_frame(const net::Arrival& arrival);
  void take_datagram(const net::Path& path, pb::Datagram datagram);
  void take_join_request(const net::Path& path, const pb::JoinRequest& request);
  void take_redirect(const net::Path& path, const pb::Redirect& redirect);
  void take_transfer(const net::Path& path, const pb::LeadershipTransfer& transfer);
  void take_decommission(const pb::Decommission& order);
  void take_audit(const net::Path& path, pb::Audit audit);
  pb::Reply trust_disks();

  // Polls.
  void answer(const pb::Poll::Question& question, const Polls::Asking& asking, Polls::Reply reply);
  bool is_willing(const pb::Poll::Question& question, const Polls::Asking& asking);
  bool grant_pre_vote(const pb::Poll::Question& question, bool vouched);
  bool promise(const pb::Head& head, const net::Path& path);
  bool join_epoch(const pb::Poll::Question& question);

  // What the log and the disk report.
  void applied();
  void shown(const pb::Entry& entry);
  void store_worker_failed(const std::exception_ptr& failure);
  void disk_failed(const std::exception_ptr& failure);

  // State.
  bool in_open_epoch() const { return session_ && session_->open(); }
  ServerId leader() const { return copy_.leader(); }
  std::set<ServerId> absent_servers() const;
  Turn turn() const;
  pb::NodeStatus node_status() const;
  pb::JoinRequest join_request() const;
  bool may_have_missed_news() const;
  void publish();

  Context context_;
  MetadataLog metadata_;
  StoreWorker store_worker_;
  DiskFitness disk_{context_, store_worker_};
  LocalDomain local_domain_;
  Polls polls_;
  StateCopy copy_;
  Standby standby_{context_, copy_, std::bind_front(&Member::take_over, this)};
  LeaderClient leader_client_{context_};
  LeaderFinder finder_;
  RestoreTimer restore_timer_;
  Auditor auditor_{context_, metadata_};
  StepPace step_pace_;
  LinkWatch link_watch_;
  RetentionWindow retention_window_{context_.options.timing.retention};
  ViewPublisher publisher_{context_, metadata_};

  Role role_ = Role::follower;
  std::unique_ptr<Session> session_;
  std::unique_ptr<Restore> restore_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Leader> former_leader_;  // Stopped, but it may still be on the call stack.

  Instant called_at_{};                  // When it last answered the opening of its session's epoch.
  bool was_in_epoch_ = false;            // At the last tick.
  std::optional<pb::Relief> inherited_;  // From a leader that has asked this server to take over.
  std::optional<Instant> leaderless_since_;
  BlockedReason blocked_reason_{"this server is looking for the pool's leader"};
  bool operator_trusts_disks_ = false;
  bool asked_to_leave_ = false;
  bool has_declined_to_leave_ = false;
  Instant ticked_ = context_.now();
  Instant woken_until_{};  // Until then, it has just woken from a long pause.
};

}  // namespace driftwell
