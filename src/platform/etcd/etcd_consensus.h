// The commit register on real etcd. This server runs one etcd process for each etcd cluster that it sits in.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "env/consensus.h"
#include "env/runtime.h"
#include "platform/etcd/etcd_process.h"

namespace driftwell {

class EtcdConsensus final : public Consensus {
 public:
  // Deletes what earlier etcd clusters left in the folder. Destroy it only once the loop has stopped.
  EtcdConsensus(Clock& clock, EtcdConfig config);
  ~EtcdConsensus() override;

  void sit(const std::vector<EtcdCluster>& etcd_clusters) override;
  bool sitting(uint64_t etcd_cluster) const override;
  void write(uint64_t etcd_cluster, Epoch epoch, Bytes value, std::function<void(Outcome)> done) override;

 private:
  class Seat;

  void take_seat(const EtcdCluster& etcd_cluster);
  void give_up(const EtcdCluster& etcd_cluster, const Error& error);

  Clock& clock_;
  EtcdConfig config_;
  std::map<uint64_t, std::unique_ptr<Seat>> seats_;  // Null until its process is started.
  std::set<uint64_t> joined_;                        // Ever.
  uint64_t writes_ = 0;
};

}  // namespace driftwell
