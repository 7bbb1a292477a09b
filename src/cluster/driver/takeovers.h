// Drops servers from the running epoch, which goes on in a new take. docs/internals/protocol.md explains takes.
//
// A take is all or nothing: if the epoch or any stint that has one of the servers cannot be mended, nothing changes,
// and a new epoch is the remedy.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/driver/worker_choice.h"
#include "cluster/health/health_monitor.h"

namespace driftwell {

class Takeovers {
 public:
  Takeovers(Context& context, Leadership& lead, const WorkerChoice& workers, HealthMonitor& health)
      : context_(context), lead_(lead), workers_(workers), health_(health) {}

  // Returns why the servers cannot be dropped, or nothing if they have been.
  std::string drop(const std::set<ServerId>& servers, const std::string& why);

 private:
  // Throws Error.
  std::map<RunId, StepCoordinator::Mending> mend(const std::set<ServerId>& servers) const;

  Context& context_;
  Leadership& lead_;
  const WorkerChoice& workers_;
  HealthMonitor& health_;
};

}  // namespace driftwell
