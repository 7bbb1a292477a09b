// A reference is one member's signed word that another server is enrolled with a certain key, name and lab. A server
// that was away does not know the members who joined meanwhile, and their invitations may have expired since. It tells
// them from outsiders by their references from members that it does know.
#pragma once

#include <map>

#include "cluster/catalog/view.h"
#include "net/rpc.h"
#include "platform/event_loop.h"
#include "platform/trust/credentials.h"

namespace driftwell {

// `config` is committed, and lists both servers.
pb::Reference make_reference(const Credentials& referee, const pb::ClusterConfig& config, const Identity& subject);
bool is_valid_reference(const pb::Reference& reference, uint64_t pool, const pb::Server& referee,
                        const Identity& subject);

// Gives references to members who ask, and collects this server's own in its credentials. It asks the oldest members,
// since those are known to the most servers. Used on the loop.
class ReferenceExchange {
 public:
  ReferenceExchange(Clock& clock, net::Rpc& rpc, Credentials& credentials);

  void update(std::shared_ptr<const PoolView> view);

 private:
  void ask(const pb::Server& referee);

  Clock& clock_;
  net::Rpc& rpc_;
  Credentials& credentials_;
  std::shared_ptr<const PoolView> view_;
  Instant next_review_{};
  std::map<std::string, Instant> next_request_;  // For each referee. One answer is enough until the next start.
  JobThread thread_{"references"};
};

}  // namespace driftwell
