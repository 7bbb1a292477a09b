// A reference is one member's signed word that another server is enrolled with a certain key, name and lab. A server
// that was away does not know the members who joined meanwhile, and their invitations may have expired since. It tells
// them from outsiders by their references from members that it does know. If all of those have left, it follows a
// chain: a reference for the newcomer, one for its referee, and so on. Each of these servers was a member when the one
// before it in the chain joined, so one of them was a member when the absent server left.
#pragma once

#include <map>

#include "cluster/catalog/view.h"
#include "net/rpc.h"
#include "platform/event_loop.h"
#include "platform/trust/credentials.h"

namespace driftwell {

constexpr int kLongestChainOfReferences = 16;  // More never fit in a greeting.

// `config` is committed, and lists both servers.
pb::Reference make_reference(const Credentials& referee, const pb::ClusterConfig& config, const Identity& subject);
bool is_valid_reference(const pb::Reference& reference, uint64_t pool, const pb::Server& referee,
                        const Identity& subject);
// The referee as a reference in a chain describes it.
pb::Server referee_in_chain(const pb::Reference& reference);
// Who the server is, as far as a reference says it.
Identity subject_for(const pb::Server& server);

// Gives references to members who ask, and collects this server's own in its credentials. It asks the oldest members,
// since those are known to the most servers. Used on the loop.
class ReferenceExchange {
 public:
  ReferenceExchange(Clock& clock, net::Rpc& rpc, Credentials& credentials);

  void update(std::shared_ptr<const PoolView> view);

 private:
  void ask(const pb::Server& referee, bool gives_chain);
  void keep(const pb::Server& referee, const pb::References& answer, bool gives_chain);

  Clock& clock_;
  net::Rpc& rpc_;
  Credentials& credentials_;
  std::shared_ptr<const PoolView> view_;
  Instant next_review_{};
  std::map<std::string, Instant> next_request_;  // For each referee. One answer is enough until the next start.
  JobThread thread_{"references"};
};

}  // namespace driftwell
