// Keeps a server's credentials folder up to date in the background: it renews the certificate, passes revocations on
// to etcd, and notes some members to ask if the data folder is ever lost.
#pragma once

#include "cluster/view.h"
#include "platform/credentials.h"
#include "platform/event_loop.h"

namespace driftwell {

// Used on the loop.
class Custodian {
 public:
  Custodian(Clock& clock, Credentials& credentials);

  // Cheap unless the charter has changed.
  void update(const PoolView& view);

 private:
  void schedule_renewal();
  void in_background(Task job);

  Clock& clock_;
  Credentials& credentials_;
  std::shared_ptr<const pb::Charter> charter_;
  std::optional<std::array<std::vector<std::string>, 2>> revoked_;  // Servers and labs, as last written.
  Instant next_seeds_;
  JobThread thread_{"custodian"};
};

}  // namespace driftwell
