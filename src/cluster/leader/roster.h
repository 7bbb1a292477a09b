// What the leader knows about the servers: who asks to join, who leaves, whose links or disks fail, and so who may work
// and who may vote. It lasts as long as the leader.
#pragma once

#include "balance/balancer.h"
#include "cluster/health/health_monitor.h"
#include "cluster/leader/departure_list.h"

namespace driftwell {

class Roster {
 public:
  Roster(Context& context, const MetadataLog& metadata, const std::optional<pb::Relief>& inherited)
      : context_(context),
        metadata_(metadata),
        health_(context, inherited),
        disks_(context.options.timing.retention),
        departures_(context) {}

  HealthMonitor& health() { return health_; }
  const Eligibility& eligibility() const { return health_.eligibility(); }
  DiskPlanner& disks() { return disks_; }
  const DiskPlanner& disks() const { return disks_; }
  DepartureList& departures() { return departures_; }
  const DepartureList& departures() const { return departures_; }

  // For each server, the last of its processes that was found fit to take part. The log reaches all of these.
  const std::map<ServerId, uint64_t>& admitted() const { return admitted_; }
  void admit(const pb::NodeStatus& status) { admitted_[id_of(status.server())] = status.incarnation(); }
  // Those who wait for a place in an epoch.
  std::set<ServerId>& pending_joins() { return pending_joins_; }
  const std::set<ServerId>& pending_joins() const { return pending_joins_; }
  void dismiss(ServerId server);

  // These have answered an epoch's opening.
  void begin_epoch(const pb::ClusterConfig& config, const Participants& present);
  void review_bars(const pb::ClusterConfig& config);
  void review_disks(const pb::ClusterConfig& config, const Participants& participants);

  // Whether the server is leaving, or has failed an audit.
  bool is_shunned(ServerId server) const { return departures_.contains(server) || barred_.contains(server); }
  bool may_vote(ServerId server) const;
  // The participants as the balancer sees them.
  WorkerSet worker_set(const pb::ClusterConfig& config, const Participants& participants, const Voters& voters) const;

 private:
  Context& context_;
  const MetadataLog& metadata_;
  HealthMonitor health_;
  DiskPlanner disks_;
  DepartureList departures_;
  std::map<ServerId, uint64_t> admitted_;
  std::set<ServerId> pending_joins_;
  std::set<ServerId> barred_;
};

}  // namespace driftwell
