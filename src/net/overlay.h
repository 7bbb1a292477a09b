// Delivers packets between any two servers over a bounded number of direct links. Delivery is best effort: a packet may
// be lost, late or repeated. Rpc and Channel make it reliable.
//
// Opening a link can take seconds on a large network, so links are opened in the background and kept warm: to the
// server's own group, to its gateways (topology.h), to the neighbours that its owner names, and to the peers that it
// sends the most. A packet for anyone else passes through one or two forwarders. When a peer that owes an answer falls
// silent, the overlay probes it on other routes, and takes the first that works as a detour. Callers see none of this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <random>
#include <set>
#include <unordered_set>

#include "env/lifetime.h"
#include "env/network.h"
#include "net/peer_health.h"
#include "net/topology.h"

namespace driftwell::net {

struct OverlayOptions {
  ServerId self = 0;
  uint64_t pool = 0;
  uint64_t seed = 0;  // Must differ at every start.
  size_t max_single_group = kMaxSingleGroup;
  double min_bulk_bytes = kMinBulkBytes;
  std::function<void(const char* event)> on_event;  // A rare path was taken. May be unset.
};

// The servers through which a packet came. Only the last of them has proved its name, by its certificate, and each
// vouches for the one before it. So whoever forged a packet is one of these three.
struct Path {
  ServerId origin = 0;
  ServerId first_forwarder = 0;  // 0 unless there were two.
  ServerId last_forwarder = 0;   // 0 if the packet came directly.
};

// A packet that has reached its destination.
struct Arrival {
  ServerId from = 0;  // Its origin, not the last forwarder.
  Lane lane = Lane::control;
  const pb::Frame& frame;
  SharedBytes body;
  bool is_answer = false;  // It proves that the sender has heard something new from this server.
  Path path;
};

struct SendOptions {
  // The receiver will answer at once. If it does not, it counts as silent, and other routes are tried.
  bool awaits_answer = false;
  // The packet goes directly, over a new link if there is room for one, unless the link has failed and another way
  // is known.
  bool dial = false;
  // If not 0, the packet is handed to this server whatever the routes say.
  ServerId first_hop = 0;
};

// How a packet left. If a check that follows it arrives first, it was lost, but only if both took the same route.
struct Passage {
  ServerId first_hop = 0;
  bool is_forwarded = false;
  bool may_be_overtaken = false;
  Instant due_if_overtaken{};

  void note_check(const Passage& check) { may_be_overtaken |= check.first_hop != first_hop; }
};

// Used on the loop. It takes over the network's handlers for all lanes.
class Overlay {
 public:
  Overlay(Clock& clock, Network& network, OverlayOptions options);

  ServerId self() const { return options_.self; }
  uint64_t incarnation() const { return incarnation_; }
  Clock& clock() const { return clock_; }
  const Topology& topology() const { return topology_; }
  const PeerHealth& health() const { return health_; }
  void event(const char* name) const;

  // ---- Who is in the pool ----

  // Packets of a pool with another founding are ignored.
  void set_founding(uint64_t founding) { founding_ = founding; }
  void set_address(ServerId server, const std::string& address);
  void set_members(const std::vector<Member>& members);
  // Only `active` members forward packets and have their links kept warm. Until the first call, all members are active.
  // Links to the `neighbours` are kept warm too.
  void set_active(const std::vector<ServerId>& active, std::vector<ServerId> neighbours);
  bool is_active(ServerId server) const;
  // A detour may have to carry whole slices, so it goes through one of these only if the others have not helped.
  void set_slow_servers(std::set<ServerId> servers) { slow_servers_ = std::move(servers); }
  // A server that fails the test may not forward packets or make calls, and its channels are ignored. It may probe,
  // respond to calls and send datagrams, which is enough to join. Until the first call, every server passes.
  void require_enrolment(std::function<bool(ServerId)> is_enrolled) { is_enrolled_ = std::move(is_enrolled); }

  // ---- Sending and receiving ----

  // Never blocks. A packet for this server itself arrives later, like any other.
  Passage send(ServerId to, Lane lane, pb::Frame frame, SharedBytes body = nullptr, SendOptions how = {});
  // Opens links to these peers now, as far as there is room, since they are about to be sent much.
  void expect_bulk(const std::vector<ServerId>& peers);
  // Whether a packet that its receiver has missed may still be on its way, so that it should not be sent again yet.
  bool may_still_arrive(const Passage& passage) const;
  // Sets the one handler for a kind of frame. If the handler throws DataError, the packet is counted as bad.
  void on_frame(pb::Frame::KindCase kind, std::function<void(const Arrival&)> handler);
  // Adds a handler for hints that a peer's process is gone.
  void on_hangup(std::function<void(ServerId peer)> handler);

  // ---- What it knows of its links ----

  // The server to which a packet for `to` would be handed now.
  ServerId next_hop(ServerId to) const;
  // Whether a packet has lately come straight from that server.
  bool is_connected(ServerId server) const;
  // Whether a packet has lately come from that server by any route, which can then be taken in reverse.
  bool has_return_route(ServerId server) const;
  // Whether the route to that server needs no new link, as far as this server can tell.
  bool is_established(ServerId server) const;
  // Whether packets for that server go directly, and have arrived so far (Network::has_delivered).
  bool has_delivered(ServerId server) const { return network_.has_delivered(server) && next_hop(server) == server; }
  // The active servers whose direct links have answered nothing for so long. A link that has never worked does not
  // count while it has a detour.
  std::vector<ServerId> broken_links(Duration silence) const;

  // Probes the links to its group and its gateways several times a second, so that `broken_links` shows brief stalls.
  void test_links_for(Duration span) { testing_until_ = std::max(testing_until_, clock_.now() + span); }

  // What the channels have cost since the last call.
  struct Usage {
    std::set<ServerId> peers;  // To which their messages were handed.
    uint64_t forwarded_bytes = 0;
    uint32_t forwarded_messages = 0;
  };
  Usage take_usage() { return std::exchange(usage_, {}); }
  uint64_t bytes_sent() const { return network_.bytes_sent(); }
  bool is_congested() const { return network_.is_congested(); }
  bool is_held_back() const { return network_.is_held_back(); }

 private:
  // Exists while the transport is likely to hold a connection, or to be dialling. These count toward the limit.
  struct Link {
    Instant used{};
    Instant heard{};
    Instant refused{};  // When a refusal was last believed.
    Instant probed{};
    std::optional<Instant> unanswered_since;
    // The last question with SendOptions::dial, and the first in a row of them since the link was heard.
    Instant dialled{};
    Instant dialled_since{};

    // For how long probes have gone unanswered without a break.
    Duration silence(Instant now) const;
    void note_probe(Instant now);
  };
  struct LearnedRoute {
    ServerId hop = 0;
    Instant expires{};
    bool is_detour = false;
  };

  void receive(ServerId hop, Lane lane, const Packet& packet);
  void deliver(ServerId hop, Lane lane, const pb::Frame& frame, SharedBytes body);
  void forward(ServerId hop, Lane lane, pb::Frame frame, SharedBytes body);
  void transmit(ServerId hop, ServerId to, Lane lane, pb::Frame frame, SharedBytes body = nullptr);
  bool belongs_to_this_pool(const pb::Frame& frame);
  bool senders_are_allowed(ServerId hop, const pb::Frame& frame) const;
  void take_probe_reply(ServerId from, const pb::Probe& probe);

  size_t link_limit() const;
  ServerId dial(ServerId to, bool awaits_answer);
  bool is_broken(ServerId server) const;
  bool is_closed(ServerId server) const;
  bool is_reached_only_through_others(ServerId server) const;
  bool can_forward(ServerId server) const;
  ServerId gateway_into(size_t group) const;
  ServerId usual_hop(ServerId to, ServerId forwarded_from) const;
  ServerId onward_hop(ServerId from, ServerId to) const;
  ServerId route(ServerId to, ServerId forwarded_from) const;

  void tick();
  void probe(ServerId server);
  void try_route(ServerId server, ServerId hop);
  void choose_wanted_links();
  void choose_bulk_peers();
  void keep_detour(ServerId server);
  void test_links();
  void tend_links();
  void keep_warm(ServerId server, Duration retry = kKeepaliveRetry);

  Clock& clock_;
  Network& network_;
  const OverlayOptions options_;
  std::mt19937_64 random_;
  const uint64_t incarnation_;
  uint64_t founding_ = 0;
  bool other_founding_reported_ = false;
  PeerHealth health_;
  std::map<pb::Frame::KindCase, std::function<void(const Arrival&)>> handlers_;
  std::vector<std::function<void(ServerId)>> hangup_handlers_;
  std::function<bool(ServerId)> is_enrolled_;

  Topology topology_;
  Instant groups_settled_{};
  absl::flat_hash_map<ServerId, Instant> active_since_;  // Empty while all members are active.
  std::vector<ServerId> neighbours_;
  std::set<ServerId> slow_servers_;
  std::vector<ServerId> group_and_gateways_;
  std::vector<ServerId> bulk_peers_;
  std::map<ServerId, double> recent_bytes_;
  Instant bulk_peers_chosen_{};
  Instant last_tick_ = clock_.now();
  Instant links_due_{};
  Instant testing_until_{};

  absl::flat_hash_map<ServerId, Link> links_;
  std::map<ServerId, LearnedRoute> detours_;                   // Found by this server's own probes.
  absl::flat_hash_map<ServerId, LearnedRoute> return_routes_;  // How each peer's last packet came.
  // Of the detours in which this server is the second forwarder, by the sender and the receiver of their answers.
  std::map<std::pair<ServerId, ServerId>, LearnedRoute> ways_back_;
  Usage usage_;
  Lifetime lifetime_;
};

}  // namespace driftwell::net
