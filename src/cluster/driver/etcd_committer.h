// Commits stored steps in the register (etcd) and hands them to the log replicator, in order. It also sees to it that
// there is an etcd cluster to write to: when a voter is gone, it founds a new etcd cluster beside the old one and moves
// over.
//
// Any server of the pool can reach etcd's ports and write there, so nothing that etcd says is believed. The register is
// never read, and an etcd cluster that reports a later epoch is replaced like any that fails. A leader that really has
// been deposed can commit nothing, since a majority ignores its appends.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/consensus/log_replicator.h"

namespace driftwell {

bool is_voter(const pb::EtcdCluster& etcd_cluster, ServerId server);

// The cluster configuration's etcd clusters in which this incarnation of the server has a seat.
std::vector<EtcdCluster> seats_of(const pb::ClusterConfig& config, ServerId server, uint64_t incarnation);

class EtcdCommitter {
 public:
  // `shunned` servers get no seat.
  EtcdCommitter(Context& context, LogReplicator& replicator, const Participants& participants, Epoch epoch,
                std::function<bool(ServerId)> shunned);

  void commit(StoredStep step);
  void voter_died(ServerId server, uint64_t etcd_cluster);
  // Whether this server's own etcd has died, in the present etcd cluster or in the next.
  bool has_lost_own_voter() const;
  // Whether it has died in the next, and that is not the first in a row that has failed to form.
  bool own_etcd_fails() const;
  // Whether a stored step waits for etcd.
  bool is_waiting() const { return !queue_.empty(); }
  // Whether etcd has taken a step since the last call.
  bool take_success() { return std::exchange(has_succeeded_, false); }
  void tick();

 private:
  size_t live_voters(const pb::EtcdCluster& etcd_cluster) const;
  bool usable(const pb::EtcdCluster& etcd_cluster) const;
  std::vector<ServerId> choose_voters() const;
  void keep_etcd_cluster();
  void distrust(const pb::EtcdCluster& etcd_cluster);
  void found_etcd_cluster();
  void try_next_etcd_cluster();
  void write();

  Context& context_;
  LogReplicator& replicator_;
  const Participants& participants_;
  const Epoch epoch_;
  std::function<bool(ServerId)> shunned_;

  std::deque<StoredStep> queue_;
  pb::Register last_written_;
  bool writing_ = false;
  bool has_succeeded_ = false;
  std::optional<Instant> failing_since_;
  std::set<std::pair<uint64_t, ServerId>> dead_voters_;
  std::map<ServerId, int> failures_;  // Of etcd clusters in which the server had a seat.
  Instant founded_;
  int failed_foundings_ = 0;  // In a group.
  bool trying_next_ = false;
  Instant next_review_{};
  Lifetime lifetime_;
};

}  // namespace driftwell
