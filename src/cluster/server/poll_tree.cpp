#include "cluster/server/poll_tree.h"

#include <algorithm>
#include <set>

#include "cluster/common/routes.h"

namespace driftwell {
namespace {

using Row = std::vector<ServerId>;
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
    forest[at].set_doubtful(target.doubtful);
    flatten(children, child, targets, forest);
    forest[at].set_descendants(static_cast<uint32_t>(forest.size() - at - 1));
  }
}

class RowTree {
 public:
  RowTree(const PollTargets& targets, ServerId origin) : targets_(targets), origin_(origin), relays_{origin} {}

  void hang_own_row(const Row& own) {
    for (const ServerId mate : own) hang(mate, origin_);
  }

  // Where the server's door into the origin's row cannot ask it, one of its own row does.
  void hang_row(const Row& row, const Row& own) {
    for (size_t place = 0; place < row.size(); ++place) hang(row[place], own[place % own.size()]);
    for (const ServerId server : row) {
      for (const ServerId mate : row) hang(server, mate);
    }
  }

  void hang_rest() {
    for (const auto& [id, target] : targets_) hang(id, target.sponsor);
    std::vector<ServerId> askers(relays_.begin(), relays_.end());
    size_t hung = 0;
    for (const bool doubtful : {false, true}) {
      for (const auto& [id, target] : targets_) {
        if (target.doubtful != doubtful || hung == kPollFanOut * askers.size()) continue;
        if (!hang(id, askers[hung / kPollFanOut])) continue;
        ++hung;
        if (!doubtful) askers.push_back(id);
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
    if (!target->second.doubtful) relays_.insert(server);
    return true;
  }

  const PollTargets& targets_;
  const ServerId origin_;
  std::set<ServerId> relays_;
  std::set<ServerId> placed_;
  Children children_;
};

}  // namespace

Forest along_relays(const PollTargets& targets, bool doubtful, const Plan& relays, ServerId origin) {
  const auto can_relay = [&](ServerId id) { return targets.contains(id) && !targets.at(id).doubtful; };
  Children children;
  std::vector<ServerId> strangers;
  for (const auto& [id, target] : targets) {
    if (target.doubtful != doubtful || id == origin) continue;
    if (doubtful || !relays.parents.contains(id)) {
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

Forest along_rows(const PollTargets& targets, const std::vector<Row>& rows, ServerId origin) {
  RowTree tree(targets, origin);
  if (const Row own = row_with(rows, origin); !own.empty()) {
    tree.hang_own_row(own);
    for (const Row& row : rows) tree.hang_row(row, own);
  }
  tree.hang_rest();
  return tree.forest();
}

}  // namespace driftwell
