#include "cluster/server/poll_tree.h"

#include <algorithm>
#include <set>

#include "cluster/common/routes.h"

namespace driftwell {
namespace {

using Group = std::vector<ServerId>;
using Children = std::map<ServerId, std::vector<ServerId>>;

void flatten(const Children& children, ServerId parent, const PollTargets& targets, Forest& forest) {
  const auto below = children.find(parent);
  if (below == children.end()) return;
  for (const ServerId child : below->second) {
    const size_t at = forest.size();
    const PollTarget& target = targets.at(child);
    forest.emplace_back();
    *forest[at].mutable_contact() = target.contact;
    forest[at].set_incarnation(target.incarnation);
    forest[at].set_suspected(target.suspected);
    flatten(children, child, targets, forest);
    forest[at].set_descendants(static_cast<uint32_t>(forest.size() - at - 1));
  }
}

class GroupTree {
 public:
  GroupTree(const PollTargets& targets, ServerId origin) : targets_(targets), origin_(origin), relays_{origin} {}

  void hang_own_group(const Group& own) {
    for (const ServerId group_peer : own) hang(group_peer, origin_);
  }

  // Where the server's gateway into the origin's group cannot ask it, one of its own group does.
  void hang_group(const Group& group, const Group& own) {
    for (size_t place = 0; place < group.size(); ++place) hang(group[place], own[place % own.size()]);
    for (const ServerId server : group) {
      for (const ServerId group_peer : group) hang(server, group_peer);
    }
  }

  void hang_rest() {
    for (const auto& [id, target] : targets_) hang(id, target.sponsor);
    std::vector<ServerId> askers(relays_.begin(), relays_.end());
    size_t hung = 0;
    for (const bool suspected : {false, true}) {
      for (const auto& [id, target] : targets_) {
        if (target.suspected != suspected || hung == kPollFanOut * askers.size()) continue;
        if (!hang(id, askers[hung / kPollFanOut])) continue;
        ++hung;
        if (!suspected) askers.push_back(id);
      }
    }
  }

  Forest forest() const {
    Forest forest;
    flatten(children_, origin_, targets_, forest);
    return forest;
  }

 private:
  // Does nothing unless the server still needs a place, and the parent has one and can ask.
  bool hang(ServerId server, ServerId parent) {
    const auto target = targets_.find(server);
    if (target == targets_.end() || server == origin_ || !relays_.contains(parent) || !placed_.insert(server).second) {
      return false;
    }
    children_[parent].push_back(server);
    if (!target->second.suspected) relays_.insert(server);
    return true;
  }

  const PollTargets& targets_;
  const ServerId origin_;
  std::set<ServerId> relays_;
  std::set<ServerId> placed_;
  Children children_;
};

}  // namespace

Forest along_relays(const PollTargets& targets, bool suspected, const Plan& relays, ServerId origin) {
  const auto can_relay = [&](ServerId id) { return targets.contains(id) && !targets.at(id).suspected; };
  Children children;
  std::vector<ServerId> strangers;
  for (const auto& [id, target] : targets) {
    if (target.suspected != suspected || id == origin) continue;
    if (suspected || !relays.parents.contains(id)) {
      children[strangers.size() < kPollFanOut ? origin : strangers[strangers.size() / kPollFanOut - 1]].push_back(id);
      strangers.push_back(id);
      continue;
    }
    ServerId parent = relays.parents.at(id);
    while (parent != 0 && !can_relay(parent)) parent = relays.parents.at(parent);
    children[parent == 0 ? origin : parent].push_back(id);
  }
  Forest forest;
  flatten(children, origin, targets, forest);
  return forest;
}

Forest along_groups(const PollTargets& targets, const std::vector<Group>& groups, ServerId origin) {
  GroupTree tree(targets, origin);
  if (const Group own = group_with(groups, origin); !own.empty()) {
    tree.hang_own_group(own);
    for (const Group& group : groups) tree.hang_group(group, own);
  }
  tree.hang_rest();
  return tree.forest();
}

}  // namespace driftwell
