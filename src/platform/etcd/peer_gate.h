// The only way between this server's etcd and the other voters'. etcd itself would accept any certificate of the pool,
// and any number of strangers' connections, so it is given only Unix sockets. The gate listens on the server's port for
// etcd, and on one Unix socket for each other voter. It makes a Tunnel of each connection.
#pragma once

#include <filesystem>
#include <memory>

#include "env/consensus.h"
#include "env/runtime.h"
#include "platform/address.h"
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
  // Why a voter that shows this certificate is shut out, or nothing. Called from any thread.
  std::function<std::string(const Identity&)> judge = [](const Identity&) { return std::string(); };
};

// In etcd's folder: the socket on which it listens if the voter is this server, and otherwise the one that it dials.
std::string voter_socket(ServerId voter);

// It has a thread of its own, so that etcd's heartbeats never wait for the loop.
class PeerGate {
 public:
  // `sockets` is the path of etcd's folder. Keeps the references. Throws Error if the port is taken.
  PeerGate(const Clock& clock, const EtcdConfig& config, const EtcdCluster& etcd_cluster, const std::string& sockets);
  ~PeerGate();

 private:
  class Tunnels;
  std::unique_ptr<Tunnels> tunnels_;
};

}  // namespace driftwell
