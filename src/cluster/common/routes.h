// Which way an epoch's packets go in a large pool, so that no server has more than about a hundred direct peers and no
// step waits for a first contact.
//
// The members stand in groups: a lab each, or several small ones. A server keeps its links warm to the rest of its
// group, to one gateway into every other group, to its neighbours in the relay tree, and to the peers that it sends the
// most. A packet for anyone else goes through the gateway into that server's group.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "balance/plan.h"
#include "env/runtime.h"
#include "proto/cluster.pb.h"

namespace driftwell {

class Routes {
 public:
  using Send = std::function<void(ServerId to, pb::Frame)>;
  // In a pool of at most `direct_up_to` members every packet goes directly.
  Routes(ServerId self, size_t direct_up_to, const Clock& clock, Send send);

  // Only servers in the plan are go-betweens: if one of those fails, the epoch ends anyway.
  void arrange(const pb::ClusterConfig& config, const Plan& plan);

  // `to` itself, or a go-between. A packet that has come through one already does not go on along this group.
  ServerId next_hop(ServerId to, bool forwarded = false) const;
  bool shares_lab(ServerId server) const { return lab_group_peers_.contains(server); }
  bool is_warm(ServerId server) const;
  // Whether the way to that server needs no first contact, as far as this one can tell.
  bool is_reliable(ServerId server) const;
  // Those of its group that have not answered for so long. Packets for them that come through this gateway are lost.
  std::vector<ServerId> lost_group_peers(Duration silence) const;
  // One of its group with a warm link, chosen by `draw`, or 0.
  ServerId any_group_peer(uint64_t draw) const;
  // Counts toward a link of that peer's own.
  void note(ServerId to, size_t bytes);

  static bool takes(const pb::Frame& frame) {
    return frame.kind() == pb::Frame::KEEPALIVE || frame.kind() == pb::Frame::WELCOME ||
           frame.kind() == pb::Frame::INVITATION;
  }
  void receive(ServerId from, const pb::Frame& frame);
  // The server has answered something directly.
  void confirm(ServerId server);
  void tick();

 private:
  struct Link {
    Instant keepalive_sent{};
    std::optional<Instant> unanswered_since;
    Instant warm_until{};  // Packets have lately passed both ways.
  };
  using Group = std::vector<ServerId>;

  // The first server from this place in the group onward that passes the test, or 0.
  template <class Test>
  static ServerId first_in(const Group& group, size_t place, Test test);
  ServerId gateway_into(size_t group) const;
  void choose_bulk_peers();
  void invite(ServerId server);
  void keepalive_if_due(ServerId server);

  const ServerId self_;
  const size_t direct_up_to_;
  const Clock& clock_;
  const Send send_;

  std::vector<Group> groups_;  // Empty in a small pool.
  std::unordered_map<ServerId, size_t> group_of_;
  size_t place_ = 0;  // Of this server in its group.
  Instant groups_settled_{};
  std::unordered_map<ServerId, Instant> present_;  // And since when.
  std::unordered_set<ServerId> lab_group_peers_;

  std::vector<ServerId> tree_neighbours_;
  std::vector<ServerId> group_peers_and_gateways_;
  std::vector<ServerId> bulk_peers_;
  std::map<ServerId, double> recent_bytes_;
  Instant bulk_peers_chosen_{};
  Instant rest_until_{};  // There is no first contact left to make.
  std::unordered_map<ServerId, Link> links_;
};

// Groups of between half and twice the square root of the pool's size, which divide as few labs as they can. Within a
// lab the order is the cluster configuration's, so that a newcomer moves nobody.
std::vector<std::vector<ServerId>> groups_of(const pb::ClusterConfig& config);
// Empty if the server stands in none.
std::vector<ServerId> group_with(const std::vector<std::vector<ServerId>>& groups, ServerId server);

}  // namespace driftwell
