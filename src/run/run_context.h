// What the parts of a StepRunner share. Used on the loop, except where a member says otherwise.
#pragma once

#include <map>
#include <optional>

#include "run/distribution.h"
#include "run/inbox.h"
#include "run/local_domain.h"
#include "run/meter.h"
#include "run/pace.h"
#include "run/params.h"
#include "run/run_host.h"
#include "run/trace.h"

namespace driftwell {

struct RunContext {
  const ServerId self;
  RunHost& host;
  LocalDomain& domain;  // Only jobs may call it.
  const Physics physics;
  const double reach_margin;
  Meter meter;
  uint64_t least_count_to_build_early = kLeastCountToBuildEarly;
  Pace pace;

  std::map<Round, RoundInbox> inboxes;

  // What one leapfrog step leaves for the next:
  SharedDistribution distribution;             // Null unless this server was a worker in it.
  std::map<ServerId, uint64_t> migrants_sent;  // How many went to each server.
  Bytes own_targets;
  SharedLayout black_holes_known_to;  // Its workers know where all black holes are. Null unless this is one.
  std::map<ServerId, SharedBytes> peers_targets;  // The latest from each server of another group.

  void send(std::span<const ServerId> to, pb::StepMessage message) {
    meter.count(message, to.size());
    trace_sent(self, to, message);
    host.send(to, std::move(message));
  }
  void send(ServerId to, pb::StepMessage message) { send({&to, 1}, std::move(message)); }
};

}  // namespace driftwell
