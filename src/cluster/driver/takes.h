// Drops servers from the running epoch, which goes on in a new take. docs/internals/protocol.md explains takes.
//
// A take is all or nothing: if the epoch or any stint that has one of the servers cannot be mended, nothing changes,
// and a new epoch is the remedy.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/driver/worker_choice.h"
#include "cluster/health/health_monitor.h"

namespace driftwell {

class Takes {
 public:
  Takes(Context& context, Leadership& lead, DepartureList& departures, const WorkerChoice& workers,
        HealthMonitor& health, const PoolPace& step_pace)
      : context_(context),
        lead_(lead),
        departures_(departures),
        workers_(workers),
        health_(health),
        step_pace_(step_pace) {}

  // Returns why the servers cannot be dropped, or nothing if they have been.
  std::string drop(const std::set<ServerId>& servers, const std::string& why);

  // Drops the departing servers that have handed everything over, and the guests that have no time for that.
  void review_departures();

 private:
  bool is_time_to_drop(ServerId guest, Instant asked_at) const;
  // Throws Error.
  std::map<RunId, StepCoordinator::Mending> mend(const std::set<ServerId>& servers) const;

  Context& context_;
  Leadership& lead_;
  DepartureList& departures_;
  const WorkerChoice& workers_;
  HealthMonitor& health_;
  const PoolPace& step_pace_;
  std::map<ServerId, Instant> leaving_guests_;  // With the time at which each was first seen to leave.
};

}  // namespace driftwell
