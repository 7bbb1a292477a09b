// The rig on the simulator's stand-in for etcd.
#pragma once

#include "tests/contract/etcd_rig.h"
#include "tests/sim/etcd_clusters.h"

namespace driftwell::sim {

class SimulatedEtcd final : public EtcdRig {
 public:
  explicit SimulatedEtcd(uint64_t seed) : timeline_(seed, /*tracing=*/false) {
    for (size_t server = 0; server < kServers; ++server) {
      fabric_.place(server_id(name(server)), name(server), name(server) + ":7400");
      runtimes_.emplace_back(
          timeline_, 1ms, [] {}, /*keeps_true_time=*/true);
      restart(server);
    }
  }

  Consensus& consensus(size_t server) override { return *seats_[server]; }
  std::string address(size_t server) const override { return name(server) + ":7400"; }
  Instant now() const override { return timeline_.now(); }
  void silence(size_t server) override { runtimes_[server].pause(); }
  void kill(size_t server) override { seats_[server]->kill_voters(); }

  // The condition may itself run the timeline.
  bool run_until(const std::function<bool()>& condition) override {
    for (const Instant deadline = now() + 1min; !condition(); timeline_.run(5ms)) {
      if (now() > deadline) return false;
    }
    return true;
  }

  // The server has a new process.
  void restart(size_t server) { seats_[server].emplace(etcd_, server_id(name(server)), runtimes_[server]); }
  EtcdClusters& etcd() { return etcd_; }

 private:
  Timeline timeline_;
  Fabric fabric_{timeline_, 10ms};
  EtcdClusters etcd_{timeline_, fabric_};
  std::deque<Runtime> runtimes_;
  std::array<std::optional<EtcdClusters::Seat>, kServers> seats_;
};

}  // namespace driftwell::sim
