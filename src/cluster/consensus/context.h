// What all parts of a node share: who it is, its environment, and how long it waits for others.
#pragma once

#include <exception>
#include <memory>
#include <random>
#include <utility>

#include "base/errors.h"
#include "cluster/consensus/options.h"
#include "env/lifetime.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// Why the run cannot advance, and who could help.
struct BlockedReason {
  std::string why;
  std::vector<std::string> servers;
  bool awaits_operator = false;  // A majority is here, and only the operator's word on its disks is lacking.
};

struct Context : Environment {
  Context(Environment environment, NodeOptions node_options);

  Instant now() const { return clock.now(); }
  void event(const char* name) const;
  pb::Contact contact() const;
  void meet(const pb::Contact& contact);

  // Sends a datagram, which may be lost. One to this server itself arrives later, like any other.
  void notify(ServerId to, const pb::Datagram& datagram, Lane lane = Lane::control, net::SendOptions how = {});

  // Runs `job` on a queue, then `done` on the loop with the Error that it threw, or with null.
  void attempt(Queue queue, Task job, std::function<void(const std::exception_ptr&)> done);

  // Adopts the suspicion timeout that a leader asks for.
  void set_suspicion_timeout_ms(uint32_t milliseconds);
  uint32_t suspicion_timeout_ms() const;
  // How often a question is repeated, so that several tries fit into the suspicion timeout.
  Duration repeat_every() const { return options.timing.suspicion / 5; }

  const NodeOptions options;
  const ServerId self;
  std::mt19937_64 random;
  const uint64_t incarnation;
  Duration suspicion_timeout;  // How long a silent server is waited for.
};

inline ServerId id_of(const pb::Server& server) { return server_id(server.name()); }
// Whether the server had most of a core when it last measured that. One that never has gets the benefit of the doubt.
bool has_whole_core(const pb::NodeStatus& node_status);
std::vector<net::Member> members_of(const pb::ClusterConfig& config);
pb::Contact contact_of(const pb::Server& server);
pb::Contact contact_of(const pb::NodeStatus& node_status);

inline void require_sender(bool is_allowed) {
  if (!is_allowed) throw DataError("its sender may not send it");
}

}  // namespace driftwell
