// A server as a member of its pool: whom it follows, what it answers to polls, how it finds a leader or stands for
// election when it has none, and what it shows to the rest of the server.
#pragma once

#include <memory>
#include <mutex>

#include "cluster/health/link_watch.h"
#include "cluster/leader/leader.h"
#include "cluster/server/auditor.h"
#include "cluster/server/leader_client.h"

namespace driftwell {

class Member {
 public:
  Member(Environment environment, NodeOptions options);

  std::shared_ptr<const PoolView> view() const;
  void command(pb::Command command, std::function<void(pb::Reply)> done);

 private:
  // member.cpp: packets, the session, the view.
  void take_channel_frame(const net::Arrival& arrival);
  void receive(ServerId from, pb::Datagram datagram);
  void tick();
  void start_session(Epoch epoch, ServerId leader);
  void accepted();
  void committed(const pb::Append& append);
  void take(const pb::Decommission& decommission);
  void store_worker_failed(const std::exception_ptr& failure);
  void disk_failed(const std::exception_ptr& failure);
  void test_disk();
  void note_sighting();
  void publish();

  // member_elections.cpp.
  ServerId leader() const;
  pb::NodeStatus node_status() const;
  void answer(const pb::Poll::Question& question, bool vouched, Polls::Reply reply);
  bool consents(const pb::Poll::Question& question, bool vouched);
  void seek_leader();
  int64_t place_in_line() const;
  bool far_back() const;
  Duration turn_to_stand() const;
  void stand(const std::optional<pb::Relief>& inherited);
  void succeed(ServerId from, const pb::LeadershipTransfer& transfer);
  void lost(Campaign::Outcome outcome);
  void step_down();

  // member_greetings.cpp.
  void say_join_request();
  void send_join_request(ServerId to, net::SendOptions how);
  void greet_leader();
  std::vector<const pb::Server*> whom_to_ask();
  Duration turn_to_greet() const;
  void take(ServerId from, const pb::JoinRequest& join_request);
  void redirect(ServerId to);
  void take(ServerId from, const pb::Redirect& redirect);

  Context context_;
  MetadataLog metadata_;
  StoreWorker store_worker_;
  LocalDomain local_domain_;
  Polls polls_;
  LeaderClient leader_client_;
  Auditor auditor_;
  StepPace step_pace_;
  LinkWatch link_watch_;
  RetentionWindow retention_window_{context_.options.timing.retention};
  std::unique_ptr<Session> session_;
  std::unique_ptr<Campaign> campaign_;
  std::unique_ptr<Leader> leader_;
  bool stepping_down_ = false;

  Instant ticked_;
  pb::Contact leader_contact_;
  Instant polled_{};      // By the session's leader.
  bool vouched_ = false;  // The session's prepare round began after this process did.
  bool trusted_ = false;  // Its journal has been brought up to date since it started.
  bool trust_disks_ = false;
  Epoch succeeded_in_;       // A transfer comes in several copies, and only the first counts.
  Instant retired_until_{};  // It gave up the lead, and lets others take it.
  bool dismissed_ = false;
  std::vector<EtcdCluster> seats_;

  // While there is no leader:
  std::optional<Instant> leaderless_since_;
  Instant next_join_request_{};
  Instant next_campaign_{};
  Instant latest_campaign_{};
  ServerId leader_hint_ = 0;
  ServerId sponsor_ = 0;  // It forwards this server's join requests to the leader.
  Instant next_enquiry_{};
  size_t join_requests_ = context_.random() % 4096;
  BlockedReason blocked_reason_;

  // While the disk fails:
  std::string unfit_;
  Duration disk_rest_{};
  Instant next_disk_test_{};

  PoolView draft_view_;
  RunId sighted_run_ = 0;
  Instant published_{};
  mutable std::mutex view_mutex_;
  std::shared_ptr<const PoolView> view_;
};

}  // namespace driftwell
