// Answers the servers that ask the leader to take them in, and brings them into the running epoch or the next.
#pragma once

#include "cluster/driver/dismissals.h"
#include "cluster/driver/leadership.h"
#include "cluster/driver/vote_balance.h"
#include "cluster/health/health_monitor.h"
#include "cluster/health/slow_links.h"
#include "cluster/retention/disk_planner.h"

namespace driftwell {

class Joins {
 public:
  Joins(Context& context, MetadataLog& metadata, Leadership& lead, Polls& polls, DepartureList& departures,
        Dismissals& dismissals, HealthMonitor& health, SlowLinks& slow_links, DiskPlanner& disks)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        polls_(polls),
        departures_(departures),
        dismissals_(dismissals),
        health_(health),
        slow_links_(slow_links),
        disks_(disks) {}

  void take(const net::Path& path, const pb::JoinRequest& join_request);
  // A newcomer that can no longer be enrolled, as another has stopped, is left out of the next epoch.
  void review_votes();
  bool must_wait_for_votes(ServerId server) const { return votes_.must_wait(server); }
  // Takes servers into the running epoch, with a prepare round of their own. The next plan gives them a place.
  void welcome();
  // Tells those to fetch their commits that lack too many for a new epoch's first append. One that is left out would
  // not ask by itself while one short epoch follows another.
  void announce_backlogs(const std::map<ServerId, pb::NodeStatus>& present);
  // How long to wait for such participants before the next prepare round. Nothing if there are none, or if they get no
  // further.
  std::optional<Duration> await_backlogs();
  BlockedReason awaited_backlogs() const { return backlog_wait_ ? backlog_wait_->reason : BlockedReason{}; }
  // The alert outlasts the server's return, since the changes do not come back with it.
  void note_missing_changes(const pb::NodeStatus& node_status);
  void note_newcomers();

  // Those that wait to be taken in.
  std::set<ServerId>& pending() { return pending_joins_; }
  const std::set<ServerId>& pending() const { return pending_joins_; }
  // The next epoch must be later than this.
  Epoch highest_promise() const { return highest_promise_; }

 private:
  struct BacklogWait {
    Instant began;
    Instant last_progress;
    uint64_t least_lacking = UINT64_MAX;
    BlockedReason reason;
  };

  pb::Datagram redirect() const;
  bool may_join(ServerId server) const;
  bool would_outvote(const pb::NodeStatus& node_status);
  void climb_toward(const net::Path& path, const pb::NodeStatus& node_status);
  void take_in(const std::set<ServerId>& asked, const pb::Answers& answers);
  void tell_of_removal(const pb::NodeStatus& node_status);
  void turn_away(ServerId server, uint64_t incarnation, const std::string& why);

  Context& context_;
  MetadataLog& metadata_;
  Leadership& lead_;
  Polls& polls_;
  DepartureList& departures_;
  Dismissals& dismissals_;
  HealthMonitor& health_;
  SlowLinks& slow_links_;
  DiskPlanner& disks_;
  std::set<ServerId> pending_joins_;
  Epoch highest_promise_;
  std::optional<BacklogWait> backlog_wait_;
  VoteBalance votes_;
};

}  // namespace driftwell
