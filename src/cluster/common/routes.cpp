#include "cluster/common/routes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Networks forget a quiet path after about half a minute.
constexpr Duration kKeepaliveEvery = 8s;
constexpr Duration kKeepaliveAgainAfter = 1s;
constexpr Duration kWarmFor = 20s;
// While a pool forms its groups keep changing, and following them would mean meeting everyone.
constexpr Duration kGroupsSettleIn = 3s;
constexpr Duration kGrowingGroupsSettleIn = 10s;
constexpr Duration kGroupWarmsIn = 5s;  // A few first contacts, side by side.

// Eight backups, and the neighbours in space that take nine tenths of the remote cells and migrants.
constexpr size_t kMaxBulkPeers = 24;
constexpr double kMinBulkBytes = 64 << 10;  // Of `recent_bytes_`, which halves at each choice.
constexpr Duration kChooseBulkPeersEvery = 2s;
// A server with this many links takes on only those that the groups and the relay tree need.
constexpr size_t kMaxLinks = 96;

pb::Frame frame_of(pb::Frame::Kind kind) {
  pb::Frame frame;
  frame.set_kind(kind);
  return frame;
}

}  // namespace

std::vector<std::vector<ServerId>> groups_of(const pb::ClusterConfig& config) {
  std::map<std::string, std::vector<ServerId>> labs;
  for (const pb::MemberEntry& member : config.members()) {
    labs[member.server().lab()].push_back(server_id(member.server().name()));
  }
  const double root = std::sqrt(config.members_size());
  std::vector<std::vector<ServerId>> groups;
  const auto last_is_full = [&] { return groups.empty() || static_cast<double>(groups.back().size()) >= root / 2; };
  for (const auto& [name, servers] : labs) {
    const auto parts = static_cast<size_t>(std::ceil(static_cast<double>(servers.size()) / (1.5 * root)));
    for (size_t part = 0; part < parts; ++part) {
      if (last_is_full()) groups.emplace_back();
      for (size_t i = part; i < servers.size(); i += parts) groups.back().push_back(servers[i]);
    }
  }
  // A short last group would be everyone's gateway.
  if (groups.size() > 1 && !last_is_full()) {
    const std::vector<ServerId> rest = std::move(groups.back());
    groups.pop_back();
    groups.back().insert(groups.back().end(), rest.begin(), rest.end());
  }
  return groups;
}

std::vector<ServerId> group_with(const std::vector<std::vector<ServerId>>& groups, ServerId server) {
  for (const std::vector<ServerId>& group : groups) {
    if (std::find(group.begin(), group.end(), server) != group.end()) return group;
  }
  return {};
}

Routes::Routes(ServerId self, size_t direct_up_to, const Clock& clock, Send send)
    : self_(self), direct_up_to_(direct_up_to), clock_(clock), send_(std::move(send)) {}

void Routes::arrange(const pb::ClusterConfig& config, const Plan& plan) {
  const auto is_self = [&](const pb::MemberEntry& member) { return server_id(member.server().name()) == self_; };
  const auto own = std::find_if(config.members().begin(), config.members().end(), is_self);
  lab_group_peers_.clear();
  for (const pb::MemberEntry& member : config.members()) {
    if (own != config.members().end() && member.server().lab() == own->server().lab()) {
      lab_group_peers_.insert(server_id(member.server().name()));
    }
  }
  const bool routed = config.members().size() > static_cast<int>(direct_up_to_) && own != config.members().end();
  if (std::vector<Group> groups = routed ? groups_of(config) : std::vector<Group>(); groups != groups_) {
    const bool growing =
        !groups_.empty() && std::cmp_greater(config.members_size(), group_of_.size() + groups_[0].size());
    groups_settled_ = std::max(groups_settled_, clock_.now() + (growing ? kGrowingGroupsSettleIn : kGroupsSettleIn));
    groups_ = std::move(groups);
    group_of_.clear();
    for (size_t group = 0; group < groups_.size(); ++group) {
      for (size_t place = 0; place < groups_[group].size(); ++place) {
        group_of_[groups_[group][place]] = group;
        if (groups_[group][place] == self_) place_ = place;
      }
    }
  }
  rest_until_ = {};
  const auto before = std::exchange(present_, {});
  tree_neighbours_.clear();
  group_peers_and_gateways_.clear();
  if (groups_.empty()) return;

  for (const auto& [server, parent] : plan.parents) {
    if (server != self_) present_[server] = before.contains(server) ? before.at(server) : clock_.now();
    if (parent == self_) tree_neighbours_.push_back(server);
    if (server == self_ && parent != 0) tree_neighbours_.push_back(parent);
  }
  std::erase_if(links_, [&](const auto& entry) { return !present_.contains(entry.first); });
  const size_t own_group = group_of_.at(self_);
  group_peers_and_gateways_ = groups_[own_group];
  for (size_t group = 0; group < groups_.size(); ++group) {
    if (group != own_group) group_peers_and_gateways_.push_back(gateway_into(group));
  }
}

bool Routes::is_warm(ServerId server) const {
  const auto link = links_.find(server);
  return link != links_.end() && link->second.warm_until > clock_.now();
}

bool Routes::is_reliable(ServerId server) const {
  const auto present = present_.find(server);
  return present != present_.end() && clock_.now() > std::max(present->second, groups_settled_) + kGroupWarmsIn &&
         is_warm(next_hop(server));
}

std::vector<ServerId> Routes::lost_group_peers(Duration silence) const {
  std::vector<ServerId> lost;
  if (groups_.empty() || clock_.now() < groups_settled_ + kGroupWarmsIn) return lost;
  for (const ServerId group_peer : groups_[group_of_.at(self_)]) {
    const auto link = links_.find(group_peer);
    if (link == links_.end() || !link->second.unanswered_since) continue;
    if (clock_.now() > std::max(*link->second.unanswered_since, present_.at(group_peer) + kGroupWarmsIn) + silence) {
      lost.push_back(group_peer);
    }
  }
  return lost;
}

template <class Test>
ServerId Routes::first_in(const Group& group, size_t place, Test test) {
  for (size_t i = 0; i < group.size(); ++i) {
    if (const ServerId server = group[(place + i) % group.size()]; test(server)) return server;
  }
  return 0;
}

ServerId Routes::any_group_peer(uint64_t draw) const {
  if (groups_.empty()) return 0;
  const Group& own = groups_[group_of_.at(self_)];
  return first_in(own, draw % own.size(), [&](ServerId server) { return is_warm(server); });
}

// The server in the same place, so that two are each other's gateways. Each group picks another stand-in for an absent
// one, unless many are absent: the first server of a lab to return would be everyone's gateway. Then it is 0.
ServerId Routes::gateway_into(size_t group) const {
  const ServerId opposite = groups_[group][place_ % groups_[group].size()];
  if (present_.contains(opposite)) return opposite;
  const auto is_present = [&](ServerId server) { return present_.contains(server); };
  const size_t present = std::count_if(groups_[group].begin(), groups_[group].end(), is_present);
  return 4 * present >= 3 * groups_[group].size() ? first_in(groups_[group], place_ + group_of_.at(self_), is_present)
                                                  : 0;
}

ServerId Routes::next_hop(ServerId to, bool forwarded) const {
  const auto group = group_of_.find(to);
  if (group == group_of_.end() || to == self_ || !present_.contains(to) || is_warm(to)) return to;
  const size_t own_group = group_of_.at(self_);
  const auto warm = [&](ServerId server) { return is_warm(server); };
  // Its own group's links to it are warm. Past the gateway, the search starts at a place that spreads the load.
  const ServerId gateway = group->second == own_group ? to : gateway_into(group->second);
  if (is_warm(gateway)) return gateway;
  if (const ServerId other = first_in(groups_[group->second], to + place_, warm)) return other;
  if (const ServerId group_peer = forwarded ? 0 : first_in(groups_[own_group], to + place_, warm)) return group_peer;
  // Or else everyone without a gateway would call the same busy server, such as the leader.
  const auto is_present = [&](ServerId server) { return present_.contains(server); };
  return gateway != 0 ? gateway : first_in(groups_[group->second], place_ + own_group, is_present);
}

void Routes::note(ServerId to, size_t bytes) {
  if (!groups_.empty()) recent_bytes_[to] += static_cast<double>(bytes);
}

void Routes::receive(ServerId from, const pb::Frame& frame) {
  if (frame.kind() == pb::Frame::INVITATION) {
    if (links_.size() < kMaxLinks) keepalive_if_due(frame.origin() != 0 ? frame.origin() : from);
    return;
  }
  if (frame.kind() == pb::Frame::KEEPALIVE) {
    send_(from, frame_of(pb::Frame::WELCOME));
    if (present_.contains(from)) links_.try_emplace(from, Link{.keepalive_sent = clock_.now() - kKeepaliveAgainAfter});
  }
  if (frame.kind() == pb::Frame::WELCOME || frame.welcomed()) confirm(from);
}

void Routes::confirm(ServerId server) {
  if (!present_.contains(server)) return;
  Link& link = links_[server];
  link.warm_until = clock_.now() + kWarmFor;
  link.unanswered_since.reset();
}

void Routes::choose_bulk_peers() {
  bulk_peers_chosen_ = clock_.now();
  std::vector<std::pair<double, ServerId>> ranked;
  for (auto& [server, bytes] : recent_bytes_) {
    const bool is_needed = std::count(group_peers_and_gateways_.begin(), group_peers_and_gateways_.end(), server) > 0;
    if (bytes >= kMinBulkBytes && !is_needed) ranked.emplace_back(bytes, server);
    bytes /= 2;
  }
  std::erase_if(recent_bytes_, [](const auto& entry) { return entry.second < 1; });
  std::sort(ranked.rbegin(), ranked.rend());
  bulk_peers_.clear();
  for (size_t i = 0; i < std::min(ranked.size(), kMaxBulkPeers); ++i) bulk_peers_.push_back(ranked[i].second);
  size_t links = links_.size();
  for (const ServerId server : bulk_peers_) {
    if (!links_.contains(server) && links++ < kMaxLinks) invite(server);
  }
}

// Even a call that is declined is a first contact, so the peer is asked by the present route, and calls if it has room.
void Routes::invite(ServerId server) {
  pb::Frame invitation = frame_of(pb::Frame::INVITATION);
  invitation.set_destination(server);
  if (const ServerId hop = next_hop(server); hop != server) send_(hop, std::move(invitation));
}

void Routes::keepalive_if_due(ServerId server) {
  if (!present_.contains(server)) return;
  const Instant now = clock_.now();
  const auto [entry, is_new] = links_.try_emplace(server);
  Link& link = entry->second;
  if (!is_new &&
      (link.warm_until - now > kWarmFor - kKeepaliveEvery || now - link.keepalive_sent < kKeepaliveAgainAfter))
    return;
  link.keepalive_sent = now;
  link.unanswered_since = link.unanswered_since.value_or(now);
  pb::Frame keepalive = frame_of(pb::Frame::KEEPALIVE);
  keepalive.set_welcomed(is_warm(server));
  send_(server, std::move(keepalive));
}

void Routes::tick() {
  if (groups_.empty()) return;
  const Instant now = clock_.now();
  if (now < rest_until_) return;
  if (now - bulk_peers_chosen_ >= kChooseBulkPeersEvery) choose_bulk_peers();
  std::erase_if(links_, [&](const auto& entry) {
    return now > std::max(entry.second.warm_until, entry.second.keepalive_sent + kWarmFor);
  });

  for (const ServerId server : tree_neighbours_) keepalive_if_due(server);
  for (const ServerId server : bulk_peers_) {
    if (links_.contains(server)) keepalive_if_due(server);
  }
  // One first contact a tick, so that a whole pool's handshakes do not come at once.
  const size_t most_links = links_.size() + (now < groups_settled_ ? 0 : 1);
  for (const ServerId server : group_peers_and_gateways_) {
    if (links_.contains(server) || links_.size() < most_links) keepalive_if_due(server);
  }
  if (links_.size() < most_links) rest_until_ = now + kKeepaliveAgainAfter / 2;
}

}  // namespace driftwell
