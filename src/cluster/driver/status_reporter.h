// Answers requests for the leader's account of every server.
#pragma once

#include "cluster/driver/joins.h"
#include "cluster/driver/leadership.h"
#include "cluster/driver/usage_ledger.h"

namespace driftwell {

class StatusReporter {
 public:
  StatusReporter(const Context& context, const Leadership& lead, const DepartureList& departures,
                 const DiskPlanner& disks, const HealthMonitor& health, const SlowLinks& slow_links, const Joins& joins,
                 const UsageLedger& usage)
      : context_(context),
        lead_(lead),
        departures_(departures),
        disks_(disks),
        health_(health),
        slow_links_(slow_links),
        joins_(joins),
        usage_(usage) {}

  // The servers' states are the pool's. Their slices and loads are those of the run, or with 0 of the active one.
  void answer(RunId run, const net::Responder& responder);

 private:
  bool has_time_for_status();
  pb::Reply status(RunId run) const;

  const Context& context_;
  const Leadership& lead_;
  const DepartureList& departures_;
  const DiskPlanner& disks_;
  const HealthMonitor& health_;
  const SlowLinks& slow_links_;
  const Joins& joins_;
  const UsageLedger& usage_;
  Instant statuses_since_{};
  int statuses_ = 0;
};

}  // namespace driftwell
