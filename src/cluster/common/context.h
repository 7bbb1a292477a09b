// What all parts of a node share: who it is, its environment, and how long it waits for others.
#pragma once

#include <exception>
#include <map>
#include <memory>
#include <random>
#include <unordered_map>
#include <utility>

#include "cluster/common/routes.h"
#include "cluster/common/stragglers.h"
#include "cluster/node.h"
#include "proto/cluster.pb.h"

namespace driftwell {

// Wraps callbacks so that they do nothing once their owner is gone.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }
  std::weak_ptr<bool> token() const { return token_; }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

// Why the run cannot advance, and who could help.
struct BlockedReason {
  std::string why;
  std::vector<std::string> servers;
};

// What a server last said of itself, and when.
struct LastSeen {
  pb::Contact contact;
  uint64_t incarnation = 0;
  Instant at{};
  ServerId sponsor = 0;  // Whom it last greeted, in order to reach this server.
};

struct Context : Environment {
  Context(Environment environment, NodeOptions node_options);

  Instant now() const { return clock.now(); }
  void event(const char* name) const;
  pb::Contact contact() const;
  void meet(const pb::Contact& contact);
  void sight(const pb::NodeStatus& node_status);
  // Whether a packet has lately come straight from that server, so that a call to it is no first contact.
  bool in_touch(ServerId server) const;
  bool is_large(size_t pool_size) const { return pool_size > options.direct_up_to; }

  // Sends a packet, with this pool and incarnation in its frame. One to this server itself arrives later, like any.
  void send(ServerId to, Lane lane, pb::Frame frame, SharedBytes body = nullptr);
  void notify(ServerId to, const pb::Datagram& datagram, Lane lane = Lane::control);
  // The same, but through go-betweens where that saves a first contact.
  void notify_by_route(ServerId to, const pb::Datagram& datagram);
  void notify_through(ServerId hop, ServerId to, const pb::Datagram& datagram);

  // Runs `job` on a queue, then `done` on the loop with the Error that it threw, or with null.
  void attempt(Queue queue, Task job, std::function<void(const std::exception_ptr&)> done);

  Duration least_suspicion_timeout(size_t pool_size) const;
  // Adopts the suspicion timeout that a leader asks for.
  void set_suspicion_timeout_ms(uint32_t milliseconds);
  uint32_t suspicion_timeout_ms() const;
  // How often a question is repeated, so that several tries fit into the suspicion timeout.
  Duration repeat_every() const { return options.timing.suspicion / 5; }

  const NodeOptions options;
  const ServerId self;
  std::mt19937_64 random;
  const uint64_t incarnation;
  uint64_t founding = 0;       // Of the cluster configuration; the metadata log keeps it.
  Duration suspicion_timeout;  // How long a silent server is waited for.
  StragglerDetector straggler_detector;
  Routes routes;
  std::map<ServerId, ServerId> detours;  // Peers whose usual route has failed, and through whom they can be reached.
  std::map<ServerId, LastSeen> last_seens;
  std::unordered_map<ServerId, Instant> last_packets;
  std::function<void(ServerId, Lane, Packet)> deliver;
};

// Stepping runs at most this far ahead of what is committed. A commit trails its step by one or two, and the next plan
// goes out a step early, so this leaves one step of slack.
constexpr uint64_t kRunAheadSteps = 4;

// Where to start when telling a server of the commits that it lacks: its last few may have been replaced.
inline Step overlap_before(Step end) { return end - std::min(end.value, kRunAheadSteps); }

// The suspicion timeout never grows past this many times Timing::suspicion.
constexpr int kMaxSuspicionTimeout = 16;

inline ServerId id_of(const pb::Server& server) { return server_id(server.name()); }
pb::Contact contact_of(const pb::Server& server);
pb::Contact contact_of(const pb::NodeStatus& node_status);

}  // namespace driftwell
