// One voter of one etcd cluster: an etcd process on a fresh folder, which goes when the process does.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "platform/etcd/peer_gate.h"
#include "platform/files.h"

namespace driftwell {

// The etcd beside this program, or else on the PATH. Throws Error if there is none.
std::filesystem::path find_etcd();

// How long this voter should wait before it starts, for the etcd cluster to form soonest.
Duration head_start_to_give(const EtcdConfig& config, const EtcdCluster& etcd_cluster);

class EtcdProcess {
 public:
  // The process is in this one's group, and dies with the calling thread. Throws Error.
  EtcdProcess(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster);
  ~EtcdProcess();

  // Logs its end, the first time that it is seen.
  bool running();
  // For gRPC. A Unix socket, which only this server's user can reach.
  std::string client_target() const;

 private:
  std::string sockets() const;

  std::filesystem::path folder_;
  Descriptor directory_;
  std::optional<PeerGate> gate_;
  pid_t pid_ = 0;  // 0 once it has ended.
};

}  // namespace driftwell
