// One voter of one etcd cluster: an etcd process on a fresh folder, which goes when the process does.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "env/consensus.h"
#include "env/runtime.h"
#include "platform/files.h"
#include "platform/trust/credentials.h"

namespace driftwell {

struct EtcdConfig {
  std::filesystem::path folder;  // Holds one folder for each etcd cluster.
  ServerId self = 0;
  std::string bind_host = "127.0.0.1";       // A number.
  uint16_t first_port = 0;                   // The server's own, as bound.
  const Credentials* credentials = nullptr;  // Without them there is no TLS.
  // Whether etcd may set 128 MB aside for its log when it starts, which protects it from a file system that fills up.
  bool may_set_room_aside = true;
};

// The etcd beside this program, or else on the PATH. Throws Error if there is none.
std::filesystem::path find_etcd();

// How long this voter should wait before it starts, for the etcd cluster to form soonest.
Duration head_start_to_give(const EtcdConfig& config, const EtcdCluster& etcd_cluster);

class EtcdProcess {
 public:
  // The process is in this one's group, and dies with the calling thread. Throws Error.
  EtcdProcess(const EtcdConfig& config, const EtcdCluster& etcd_cluster);
  ~EtcdProcess();

  // Logs its end, the first time that it is seen.
  bool running();
  // For gRPC. A Unix socket, which only this server's user can reach.
  std::string client_target() const;

 private:
  std::filesystem::path folder_;
  Descriptor directory_;
  pid_t pid_ = 0;  // 0 once it has ended.
};

}  // namespace driftwell
