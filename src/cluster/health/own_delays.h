// Tells the leader when this server's own link, or its own blocked or long work, may be holding up the steps.
#pragma once

#include "cluster/consensus/vote.h"
#include "cluster/health/progress_watch.h"
#include "cluster/health/slow_links.h"
#include "cluster/health/step_pace.h"

namespace driftwell {

class OwnDelays {
 public:
  OwnDelays(Context& context, const PoolPace& step_pace, const ProgressWatch& progress_watch)
      : context_(context), step_pace_(step_pace), progress_watch_(progress_watch) {}

  // `busy_s` is Session::busy_s.
  void tick(const VoterState::Following& following, double busy_s);
  bool was_lately_congested() const { return congestion_watch_.was_lately_congested(context_.now()); }

 private:
  void report_slow_link(const VoterState::Following& following);
  void report_block(const VoterState::Following& following);
  void report_overwork(const VoterState::Following& following, double busy_s);

  Context& context_;
  const PoolPace& step_pace_;
  const ProgressWatch& progress_watch_;
  CongestionWatch congestion_watch_;
  Instant next_overwork_report_{};
  Instant next_block_report_{};
  Instant next_link_report_{};
};

}  // namespace driftwell
