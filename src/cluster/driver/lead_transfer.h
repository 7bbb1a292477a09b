// Names the leader's successors, and passes the lead to one of them if that would serve the pool better.
#pragma once

#include "cluster/driver/leadership.h"
#include "cluster/health/health_monitor.h"
#include "cluster/health/own_speed.h"

namespace driftwell {

class LeadTransfer {
 public:
  LeadTransfer(Context& context, const MetadataLog& metadata, Leadership& lead, const DepartureList& departures,
               const HealthMonitor& health, OwnSpeed& own_speed)
      : context_(context),
        metadata_(metadata),
        lead_(lead),
        departures_(departures),
        health_(health),
        own_speed_(own_speed) {}

  // Voters are the first to stand for election, and every round of a step waits for the leader.
  void review_succession();
  // Gives up the lead if this server is barred.
  void review_own_bar();
  // Retires a leader that has turned very slow.
  // Its own account must agree with the balancer's, to which a leader's other duties look like slowness. By now it may
  // have no work left to judge itself by, so it measures its share of a core.
  void review_own_speed();
  // Asks a server with a whole core to lead, if this one has less. In a small pool the leader has little to do, and so
  // has one without a run, which may still be taking its servers in.
  bool yield_if_slow(const Participants& participants, Epoch epoch);
  // Asks one of the participants to take over, or returns false if none can. A voter is preferred.
  bool transfer_leadership(const pb::Relief& relief, const Participants& participants, Epoch epoch);

 private:
  // In units of the suspicion timeout. A new leader waits as long, so that the run advances even if all voters are
  // slow.
  static constexpr int kCpuProbeRest = 4;

  bool shunned(ServerId server) const;

  Context& context_;
  const MetadataLog& metadata_;
  Leadership& lead_;
  const DepartureList& departures_;
  const HealthMonitor& health_;
  OwnSpeed& own_speed_;
  Instant next_cpu_probe_ = context_.now() + kCpuProbeRest * context_.suspicion_timeout;
};

}  // namespace driftwell
