// Stands in for etcd: each etcd cluster is one fenced register, which works for a voter that can reach its chief. That
// is any voter that can reach most of the others, and it stays in leader's epoch state for as long as it can.
#pragma once

#include <map>
#include <set>

#include "env/consensus.h"
#include "tests/sim/fabric.h"

namespace driftwell::sim {

class EtcdClusters {
 public:
  // One process's voters.
  class Seat final : public Consensus {
   public:
    Seat(EtcdClusters& etcd_clusters, ServerId self, Runtime& runtime)
        : etcd_clusters_(etcd_clusters), self_(self), runtime_(runtime) {}
    ~Seat() override { kill_voters(); }

    void sit(const std::vector<EtcdCluster>& etcd_clusters) override;
    bool sitting(uint64_t etcd_cluster) const override { return sitting_.contains(etcd_cluster); }
    void write(uint64_t etcd_cluster, Epoch epoch, Bytes value, std::function<void(Outcome)> done) override;

    void kill_voters();

   private:
    friend EtcdClusters;

    void check_seat(const EtcdCluster& etcd_cluster) const;
    void leave(uint64_t etcd_cluster);

    EtcdClusters& etcd_clusters_;
    ServerId self_;
    Runtime& runtime_;
    std::set<uint64_t> sitting_;
    std::set<uint64_t> left_;
  };

  EtcdClusters(Timeline& timeline, Fabric& fabric) : timeline_(timeline), fabric_(fabric) {}

  ServerId chief(uint64_t etcd_cluster) const { return registers_.at(etcd_cluster).chief; }

  // Anyone with a certificate of the pool can reach a voter's port.
  void write_from_outside(uint64_t etcd_cluster, Epoch epoch) {
    if (registers_.contains(etcd_cluster)) store(etcd_cluster, epoch);
  }

  std::set<ServerId> cannot_start;  // Their voters exit at once, as when another program has their ports.
  std::set<ServerId> shut_out;      // Their voters run, but reach no other, as with a wrong date.
  bool strict = true;               // Whether a server that takes a seat it should not is a violation.

 private:
  struct Register {
    EtcdCluster etcd_cluster;
    std::map<ServerId, const Seat*> seats;  // Null once the voter is gone.
    ServerId chief = 0;                     // etcd's own leader, through which every request goes.
    Instant opens{};
    Epoch epoch;
  };

  bool in_touch(const Register& shared, ServerId one, ServerId other) const;
  bool could_preside(const Register& shared, ServerId voter) const;
  bool has_quorum(uint64_t etcd_cluster, const Seat& seat);
  Consensus::Outcome store(uint64_t etcd_cluster, Epoch epoch);
  Duration round_trip() { return timeline_.chance.skewed(1ms, 60ms); }
  Duration time_out() { return timeline_.chance.between(100ms, 1000ms); }

  Timeline& timeline_;
  Fabric& fabric_;
  std::map<uint64_t, Register> registers_;
};

}  // namespace driftwell::sim
