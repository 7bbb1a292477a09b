// Decides which holders of a valid certificate are welcome, by the cluster configuration: its revocations, and the lab
// and key that each member enrolled with. All methods may be called from any thread.
#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "cluster/view.h"
#include "platform/trust/certificates.h"

namespace driftwell {

// The keys of Cluster configuration.notes that revoke, once a name is appended.
constexpr const char* kRevokedServer = "revoked/server/";
constexpr const char* kRevokedLab = "revoked/lab/";

// What follows `prefix` in the cluster configuration's notes, sorted.
std::vector<std::string> names_noted(const pb::ClusterConfig& config, std::string_view prefix);

class PeerAuthorizer {
 public:
  void update(const PoolView& view);

  // Why this peer may not have a link, or nothing.
  std::string judge(const Identity& peer);
  // For NodeOptions.admit: why a server that describes itself so may not take part, or nothing.
  std::string admit(const pb::Server& server, const pb::ClusterConfig& config) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const pb::ClusterConfig> config_ = std::make_shared<const pb::ClusterConfig>();
  std::unordered_map<ServerId, const pb::Server*> members_;  // Into `config_`.
  bool current_ = false;                                     // Whether the cluster configuration is known to be recent.
  std::unordered_map<ServerId, Identity> proven_;            // What welcome peers have shown.
};

}  // namespace driftwell
