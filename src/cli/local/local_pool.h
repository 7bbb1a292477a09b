// The servers of a `driftwell run`: their names, labs, ports and commands.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/local/ports.h"
#include "cli/local/run_folder.h"
#include "platform/address.h"
#include "proto/pool.pb.h"

namespace driftwell {

struct PoolShape {
  size_t servers = 0;
  size_t labs = 0;
  size_t threads = 0;  // Each.
  bool tls = true;
  // Where the pool's one address is, if that is off loopback. Each server then also answers there, with HTTPS.
  std::optional<std::string> public_host;
};

class LocalPool {
 public:
  LocalPool(const RunFolder& folder, const PoolShape& shape);

  const std::vector<pb::Server>& members() const { return members_; }
  // Without process IDs.
  const std::vector<LocalServer>& servers() const { return servers_; }
  std::vector<std::string> urls() const;
  // Where a server answers those who call the pool's one address.
  uint16_t public_port(size_t server) const;

 private:
  PoolShape shape_;
  PortReservation ports_;
  std::vector<pb::Server> members_;
  std::vector<LocalServer> servers_;
};

}  // namespace driftwell
