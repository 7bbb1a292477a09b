#include "query/pool/paths.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr size_t kMaxCloseKnit = 65;  // 64 peers each.
constexpr size_t kDeepestTree = 16;
// Limits on recent peers, of which the tree alone makes at most 48. A server that is merely late with its packets takes
// everyone for silent, and without a limit would go around them to the whole pool.
constexpr size_t kMaxPeersForBulk = 56, kMaxPeersForDetours = 80;

ServerId parent_of(const Plan& plan, ServerId server) {
  const auto link = plan.parents.find(server);
  return link == plan.parents.end() ? 0 : link->second;
}

// From `from` to `to` along the tree, without `from`. One that is outside the tree enters at the root.
std::vector<ServerId> path_between(const Plan& plan, ServerId from, ServerId to) {
  std::vector<ServerId> up = ancestors(plan, from), down = ancestors(plan, to);
  up.insert(up.begin(), from);
  down.insert(down.begin(), to);
  const auto meeting = std::find_first_of(up.begin(), up.end(), down.begin(), down.end());
  if (meeting == up.end()) return {down.rbegin(), down.rend()};
  std::vector<ServerId> path(up.begin() + 1, meeting + 1);
  path.insert(path.end(), std::find(down.rbegin(), down.rend(), *meeting) + 1, down.rend());
  return path;
}

}  // namespace

bool is_close_knit(const PoolView& view) { return static_cast<size_t>(view.config->members_size()) <= kMaxCloseKnit; }

std::vector<ServerId> ancestors(const Plan& plan, ServerId server) {
  std::vector<ServerId> line;
  while ((server = parent_of(plan, server)) != 0 && line.size() < kDeepestTree) line.push_back(server);
  return line;
}

SharedBytes ask_ancestors(Peers& peers, const PoolView& view, const pb::PeerRequest& request, Instant deadline) {
  Peers::Calls calls(peers, Peers::Calls::kUsualTimeout, deadline);
  for (const ServerId ancestor : ancestors(*view.plan, view.self)) {
    if (peers.is_suspect(ancestor)) continue;
    calls.start(ancestor, request.SerializeAsString());
    if (SharedBytes reply = calls.next()->reply) return reply;
  }
  return nullptr;
}

ServerId Paths::upward() const {
  const std::vector<ServerId> line = ancestors(*view_->plan, view_->self);
  const auto found = std::find_if(line.begin(), line.end(), [&](ServerId hop) { return is_usable(hop); });
  return found == line.end() ? 0 : *found;
}

ServerId Paths::toward(ServerId to) {
  if (to == view_->self) return to;
  const Plan& plan = *view_->plan;
  const std::vector<ServerId> path = path_between(plan, view_->self, to);
  // The root would carry nearly every answer, so its children go past it once they are in touch with each other.
  const bool across = path.size() > 1 && path[0] == parent_of(plan, view_->self) && parent_of(plan, path[0]) == 0;
  if (across && is_usable(path[1]) && peers_.warm_up(path[1])) return path[1];

  const ServerId hop = *std::find_if(path.begin(), path.end() - 1, [&](ServerId one) { return is_usable(one); });
  return is_neighbour(hop) || peers_.make_room_for(hop, kMaxPeersForDetours) ? hop : 0;
}

ServerId Paths::for_bulk(ServerId to) {
  return to == view_->self || peers_.make_room_for(to, kMaxPeersForBulk) ? to : toward(to);
}

bool Paths::is_usable(ServerId hop) const { return !avoided_.contains(hop) && !peers_.is_suspect(hop); }

bool Paths::is_neighbour(ServerId server) const {
  return parent_of(*view_->plan, server) == view_->self || parent_of(*view_->plan, view_->self) == server;
}

}  // namespace driftwell
