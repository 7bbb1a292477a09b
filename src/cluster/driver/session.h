// One server's part in one epoch, from its promise until the next one. It follows the leader's appends, passes them
// down the active run's relay tree, and gives the epoch's other messages to the RunSession of their run.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/consensus/commit_backlog.h"
#include "cluster/consensus/metadata_log.h"
#include "cluster/driver/failure_reports.h"
#include "cluster/driver/run_session.h"
#include "cluster/health/own_speed.h"
#include "cluster/health/patience.h"

namespace driftwell {

class Session {
 public:
  struct Handlers {
    Task accepted;                                        // An append is on this server's disk.
    std::function<void(const pb::Append&)> committed;     // It is on everyone's.
    std::function<void(uint32_t stint, pb::Report)> top;  // For the leader.
    std::function<void(const std::exception_ptr&)> disk_failed;
    Task refused;  // The leader has sent something forged, and the session has been closed.
  };
  struct Parts {
    Context& context;
    MetadataLog& metadata;
    CommitBacklog& backlog;
    StoreWorker& store_worker;
    Domains& domains;
    Auditor& auditor;
    OwnSpeed& own_speed;
    const PoolPace& step_pace;
  };
  Session(Parts parts, Epoch epoch, ServerId leader, Handlers handlers);

  Epoch epoch() const { return epoch_; }
  ServerId leader() const { return leader_; }
  // It is open from its first plan until the way to the leader is lost.
  bool open() const { return !closed_ && !active_->layouts().empty(); }
  bool closed() const { return closed_; }
  // An append of this epoch has been committed, so its leader had a majority.
  bool confirmed() const { return confirmed_; }
  Instant last_heard() const;
  std::shared_ptr<const Plan> plan() const;
  const BlockedReason& blocked_reason() const { return blocked_reason_; }
  // The run with which the epoch has opened, if the epoch takes no steps of it. Otherwise 0.
  RunId blocked_run() const { return blocked_run_; }
  PoolPace::Runs runs() const;
  // For how long the step under way has kept this server busy, at most, among the runs that set the pace.
  double busy_s() const;
  void take_testimony(ServerId from, const pb::Testimony& testimony, bool is_open);
  void clear_blocked_reason() { blocked_reason_ = {}; }

  void receive(const net::Arrival& arrival);
  // The leader's own way in.
  void announce(pb::Message message);
  void stored();
  // The first ends the epoch. The second is for an error in one run's work, and ends only its stint.
  void fail(const std::exception_ptr& failure) { fail_in(std::nullopt, failure); }
  void fail_in(std::optional<uint32_t> stint, const std::exception_ptr& failure);
  void complain(pb::FailureReport failure_report);
  // Tells the servers under this one to close too.
  void close();
  void close_if_parent(ServerId server);
  void hangup(ServerId server);
  void tick(bool was_paused);

  // Whether the server holds a slice in any plan of the active run that is not done with yet.
  bool has_slices_for(ServerId server) const;

 private:
  void dispatch(ServerId from, pb::Message message, SharedBytes payload = nullptr);
  std::unique_ptr<RunSession> make_run_session(uint32_t stint);
  bool follow_plan(const pb::StepPlan& step_plan, const Layout& layout, const Layout* before);
  void follow_stints(const pb::Append& append);
  void take_append(ServerId from, pb::Append append);
  // Unless `objection` is empty, this closes the session and returns false.
  bool accept(const char* what, ServerId from, const std::string& objection);
  std::string objection_to(const pb::StepPlan::Start& start) const;
  void mark_committed(uint64_t number, bool pass_on);
  void announce_active_servers(const Layout& layout);
  void watch_neighbours();
  bool has_left(ServerId server) const;
  Duration grace_for(ServerId peer, Duration time_left);
  void report_delays(bool was_paused);
  void watch_own_speed(uint32_t stint, Worker& worker, bool was_paused);

  Parts parts_;
  const ServerId leader_;
  Handlers handlers_;
  const Epoch epoch_;
  Patience patience_{parts_.context, parts_.metadata, parts_.step_pace, parts_.own_speed.detector()};
  Links links_;
  std::map<uint32_t, std::unique_ptr<RunSession>> stints_;
  RunSession* const active_;   // Stint 0. Even an epoch with no run to compute has a plan, for the sake of its tree.
  std::set<RunId> side_runs_;  // Those that have a stint.
  FailureReports failure_reports_;

  BlockedReason blocked_reason_;
  RunId blocked_run_ = 0;
  std::optional<pb::Append> uncommitted_;
  std::shared_ptr<const Plan> committed_plan_;
  Instant opened_{};
  const uint64_t disputes_at_promise_ = parts_.metadata.disputes();
  bool confirmed_ = false;
  bool closed_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell
