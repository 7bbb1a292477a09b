#include "net/tree_shape.h"

#include <set>

namespace driftwell::net {
namespace {

using Node = pb::TreeRequest::Node;

class TreeBuilder {
 public:
  TreeBuilder(const Overlay& overlay, const TreeTargets& targets)
      : overlay_(overlay), targets_(targets), origin_(overlay.self()), relays_{origin_} {}

  void hang_gateways_first() {
    for (const Group& group : overlay_.topology().groups()) {
      const ServerId relay = &group == &overlay_.topology().group_of(origin_) ? origin_ : choose_relay(group);
      hang(relay, origin_, false);
      for (const ServerId server : group) hang(server, relay, false);
    }
    hang_from_origin();
  }

  void hang_from_origin() {
    for (const auto& [server, target] : targets_) hang(server, origin_, false);
  }

  void hang_own_group_first() {
    const Group& own = overlay_.topology().group_of(origin_);
    for (const ServerId server : own) hang(server, origin_, true);
    // A server whose gateway into the origin's group cannot call it is called by one of its own group.
    for (const Group& group : overlay_.topology().groups()) {
      for (size_t place = 0; place < group.size() && !own.empty(); ++place) {
        hang(group[place], own[place % own.size()], true);
      }
      for (const ServerId server : group) {
        for (const ServerId peer : group) hang(server, peer, true);
      }
    }
    // A server that asks to join has shown the way to itself.
    for (const auto& [server, target] : targets_) {
      if (overlay_.has_return_route(server)) hang(server, origin_, false);
    }
    spread_the_rest();
  }

  void flatten(ServerId parent, std::vector<Node>& nodes) const {
    const auto below = children_.find(parent);
    if (below == children_.end()) return;
    for (const auto& [child, dial] : below->second) {
      const TreeTarget& target = targets_.at(child);
      const size_t index = nodes.size();
      Node& node = nodes.emplace_back();
      node.set_server(child);
      node.set_task(target.task);
      node.set_address(target.address);
      node.set_suspected(target.suspected);
      node.set_dial(dial);
      flatten(child, nodes);
      nodes[index].set_descendants(static_cast<uint32_t>(nodes.size() - index - 1));
    }
  }

 private:
  bool can_relay(ServerId server) const {
    const auto target = targets_.find(server);
    return target != targets_.end() && !target->second.suspected && !overlay_.health().is_suspect(server);
  }

  // The target to which the origin has a link, or else one that differs from origin to origin. 0 if there is none.
  ServerId choose_relay(const Group& group) const {
    ServerId relay = 0;
    for (size_t i = 0; i < group.size(); ++i) {
      const ServerId server = group[(origin_ + i) % group.size()];
      if (!can_relay(server)) continue;
      if (overlay_.next_hop(server) == server) return server;
      relay = server;
    }
    return relay;
  }

  // Each relay dials a few of those who have no place yet.
  void spread_the_rest() {
    std::vector<ServerId> callers(relays_.begin(), relays_.end());
    size_t hung = 0;
    for (const bool suspected : {false, true}) {
      for (const auto& [server, target] : targets_) {
        if (target.suspected != suspected || hung == kTreeFanOut * callers.size()) continue;
        if (!hang(server, callers[hung / kTreeFanOut], true)) continue;
        ++hung;
        if (can_relay(server)) callers.push_back(server);
      }
    }
  }

  // Does nothing unless the server is a target that still needs a place, and the parent is a relay.
  bool hang(ServerId server, ServerId parent, bool dial) {
    if (!targets_.contains(server) || server == origin_ || !relays_.contains(parent)) return false;
    if (!placed_.insert(server).second) return false;
    children_[parent].emplace_back(server, dial);
    if (can_relay(server)) relays_.insert(server);
    return true;
  }

  const Overlay& overlay_;
  const TreeTargets& targets_;
  const ServerId origin_;
  std::set<ServerId> relays_;
  std::set<ServerId> placed_;
  std::map<ServerId, std::vector<std::pair<ServerId, bool>>> children_;
};

}  // namespace

std::vector<Node> build_tree(const Overlay& overlay, const TreeTargets& targets, TreeShape shape) {
  TreeBuilder builder(overlay, targets);
  switch (shape) {
    case TreeShape::gateways_first:
      builder.hang_gateways_first();
      break;
    case TreeShape::own_group_first:
      builder.hang_own_group_first();
      break;
    case TreeShape::flat:
      builder.hang_from_origin();
      break;
  }
  std::vector<Node> nodes;
  builder.flatten(overlay.self(), nodes);
  return nodes;
}

}  // namespace driftwell::net
