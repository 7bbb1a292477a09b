// Takes the servers' reports of failures and delays, asks the parts of health/ what they prove, and ends an epoch or
// a stint that is held up.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/driver/run_drivers.h"
#include "cluster/driver/worker_choice.h"
#include "cluster/health/audit_judge.h"
#include "cluster/health/overwork.h"

namespace driftwell {

class FaultReview {
 public:
  FaultReview(Context& context, const MetadataLog& metadata, Leadership& lead, const WorkerChoice& workers,
              RunDrivers& runs, AuditJudge& audits, HealthMonitor& health, SlowLinks& slow_links,
              const PoolPace& step_pace)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        workers_(workers),
        runs_(runs),
        audits_(audits),
        health_(health),
        slow_links_(slow_links),
        step_pace_(step_pace) {}

  void take(const net::Path& path, const pb::FailureReport& failure_report);
  void take(const net::Path& path, pb::Delays delays);
  void review_health();
  void review_stragglers();

 private:
  void carry_out(const HealthMonitor::Verdict& verdict, const std::string& why);
  void review_block(ServerId server, const pb::Delays& report);
  StepPace pace_of(const Stint& stint) const;  // It needs a coordinator.
  bool holds_for_a_pace_setter(const std::function<bool(const Stint&)>& holds) const;
  bool has_advanced() const;
  bool would_fit_without(RunId run, std::set<ServerId> servers) const;
  bool may_have_an_only_copy(ServerId server) const;
  std::vector<RunId> runs_held_up(ServerId server, Duration limit, bool may_guess_pace) const;
  bool lacks_cpu(ServerId server) const;
  void overflow(const std::string& server, uint64_t count, const Stint& stint);

  Context& context_;
  const MetadataLog& metadata_;
  Leadership& lead_;
  const WorkerChoice& workers_;
  RunDrivers& runs_;
  AuditJudge& audits_;
  HealthMonitor& health_;
  SlowLinks& slow_links_;
  const PoolPace& step_pace_;
  Overwork overwork_;
  std::pair<RunId, Epoch> last_spin_{};      // For which a server was told to give up.
  bool has_relieved_in_vain_ = false;        // No step has been stored since the last relief for delays.
  std::optional<Epoch> told_to_give_up_in_;  // Until a later epoch has stored a step.
  Instant fills_are_slow_until_{};
  std::map<ServerId, Instant> last_blocked_;  // When each server last said that its work was blocked.
};

}  // namespace driftwell
