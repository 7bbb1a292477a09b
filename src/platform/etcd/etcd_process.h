// One etcd process. It opens no port and has no certificate. It listens on two Unix sockets in its working folder, and
// it reaches another member through a socket there whose name is that member's server's address (peer_gate.h).
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "env/consensus.h"
#include "platform/etcd/etcd_folder.h"

namespace driftwell {

// etcd takes only "host:port", even for a socket. No server has port 0, so these cannot be a server's address.
constexpr const char* kEtcdClientSocket = "client:0";
constexpr const char* kEtcdPeerSocket = "peer:0";

// What etcd calls the member of the server at `address`, and the reverse.
std::string etcd_peer_url(const std::string& address);
std::string address_in_peer_url(const std::string& url);

// Whether the etcd in that folder has asked the other members all that it needs to start, and has made its log.
bool etcd_has_started(const EtcdFolder& folder);

// The etcd beside this program, or else on the PATH. Throws Error if there is none.
std::filesystem::path find_etcd();

class EtcdProcess {
 public:
  // With no `members` it founds a cluster. Otherwise they are the whole list of a cluster that has added `address`.
  // The process is in this one's group, and dies with the calling thread. Throws Error.
  EtcdProcess(const EtcdFolder& folder, uint64_t generation, const std::string& address,
              const std::vector<EtcdMember>& members);
  ~EtcdProcess();

  // Logs its end, the first time that it is seen.
  bool is_running();

 private:
  pid_t pid_ = 0;  // 0 once it has ended.
};

}  // namespace driftwell
