// The rig on real etcd. Each server has a lab of its own, and a random loopback address, so that tests never compete
// for ports.
#pragma once

#include <csignal>
#include <fstream>
#include <random>

#include "platform/etcd/etcd_consensus.h"
#include "platform/etcd/grpc_setup.h"
#include "platform/test_bed.h"
#include "tests/contract/etcd_rig.h"

namespace driftwell {

class RealEtcd final : public EtcdRig {
 public:
  struct Server {
    Address address;
    std::filesystem::path folder;
    std::unique_ptr<Credentials> credentials;
    std::unique_ptr<EtcdConsensus> consensus;
  };

  // With a `port_shift`, each server listens that far beyond its address, and the caller must put a proxy between.
  explicit RealEtcd(bool uses_tls, int port_shift = 0) {
    prepare_grpc();
    std::random_device random;
    const std::string network = fmt::format("127.{}.{}", 1 + random() % 250, random() % 250);
    for (size_t i = 0; i < kServers; ++i) {
      Server& server = servers.emplace_back();
      server.address = {fmt::format("{}.{}", network, i + 1), 17400};
      server.folder = bed.folder / name(i) / std::string(120, 'x');  // Longer than a socket's path can be.
      server.credentials = bed.enrol(name(i), "lab-" + name(i));
      const auto judge = [&access = server.credentials->access()](const Identity& peer) {
        const bool is_sound = peer.lab == "lab-" + peer.name && !access.is_revoked(pb::AccessRecord::SERVER, peer.name);
        return std::string(is_sound ? "" : "refused");
      };
      const EtcdConfig config{server.folder, server_id(name(i)), server.address.plus(port_shift),
                              uses_tls ? server.credentials.get() : nullptr, judge};
      server.consensus = std::make_unique<EtcdConsensus>(loop, config);
    }
  }

  Consensus& consensus(size_t server) override { return *servers[server].consensus; }
  std::string address(size_t server) const override { return servers[server].address.text(); }
  Instant now() const override { return loop.now(); }
  bool run_until(const std::function<bool()>& condition) override { return driftwell::run_until(loop, condition); }
  void silence(size_t server) override { ::kill(etcd_pid(server), SIGSTOP); }
  void kill(size_t server) override { ::kill(etcd_pid(server), SIGKILL); }

  // Throws Error if that server has no etcd process.
  pid_t etcd_pid(size_t server) const {
    std::ifstream children("/proc/thread-self/children");
    for (pid_t child = 0; children >> child;) {
      std::ifstream arguments(fmt::format("/proc/{}/cmdline", child));
      for (std::string argument; std::getline(arguments, argument, '\0');) {
        if (argument == "--name=" + address(server)) return child;
      }
    }
    throw Error("{} has no etcd", name(server));
  }

  TestBed bed;
  EventLoop loop;
  std::vector<Server> servers;
};

}  // namespace driftwell
