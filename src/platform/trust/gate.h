// Decides which holders of a valid certificate are welcome, by the charter: its revocations, and the lab and key that
// each member enrolled with. All methods may be called from any thread.
#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "cluster/view.h"
#include "platform/trust/certificates.h"

namespace driftwell {

// The keys of Charter.notes that revoke, once a name is appended.
constexpr const char* kRevokedServer = "revoked/server/";
constexpr const char* kRevokedLab = "revoked/lab/";

// What follows `prefix` in the charter's notes, sorted.
std::vector<std::string> names_noted(const pb::Charter& charter, std::string_view prefix);

class Gate {
 public:
  void update(const PoolView& view);

  // Why this peer may not have a link, or nothing.
  std::string judge(const Identity& peer);
  // For NodeConfig.admit: why a server that describes itself so may not take part, or nothing.
  std::string admit(const pb::Server& server, const pb::Charter& charter) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const pb::Charter> charter_ = std::make_shared<const pb::Charter>();
  std::unordered_map<ServerId, const pb::Server*> members_;  // Into `charter_`.
  bool current_ = false;                                     // Whether the charter is known to be recent.
  std::unordered_map<ServerId, Identity> proven_;            // What welcome peers have shown.
};

}  // namespace driftwell
