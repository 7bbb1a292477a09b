#include "balance/replicas/relay_tree.h"

#include <numeric>
#include <span>
#include <tuple>

namespace driftwell::balance {
namespace {

using Members = std::span<const WorkerIndex>;

// From the server to the root. Empty if it is not in the tree.
std::vector<ServerId> path_up(const Parents& tree, ServerId server) {
  std::vector<ServerId> path;
  for (auto link = tree.find(server); link != tree.end(); link = tree.find(link->second)) path.push_back(link->first);
  return path;
}

class TreeBuilder {
 public:
  TreeBuilder(const Draft& draft, const Parents& current) : draft_(draft), parents_(draft.workers.size()) {
    was_relay_.resize(draft.workers.size());
    for (const auto& link : current) {
      if (const WorkerIndex relay = draft.find(link.second); relay != kNobody) was_relay_[relay] = true;
    }
    for (const Worker& worker : draft.workers) {
      const std::vector<ServerId> path = path_up(current, worker.id);
      old_levels_.push_back(path.size());
      old_branches_.push_back(path.size() < 2 ? 0 : path[path.size() - 2]);
    }
  }

  Parents build() {
    std::vector<WorkerIndex> members(draft_.workers.size());
    std::iota(members.begin(), members.end(), 0);
    std::erase(members, draft_.leader);
    attach(draft_.leader, members, 1);
    Parents tree;
    for (size_t i = 0; i < parents_.size(); ++i) tree[draft_.workers[i].id] = parents_[i];
    return tree;
  }

 private:
  void attach(WorkerIndex relay, Members members, size_t level) {
    const ServerId id = draft_.workers[relay].id;
    for (const WorkerIndex member : members) parents_[member] = id;
    if (members.size() <= kFlatFanOut) return;

    const std::vector<Members> groups = divide(members, relay == draft_.leader);
    size_t children = groups.size();
    for (const Members group : groups) {
      const WorkerIndex head = choose_head(group, level + 1);
      if (!can_relay(head) && children + group.size() - 1 <= kMaxFanOut) {
        children += group.size() - 1;
        continue;
      }
      std::vector<WorkerIndex> rest(group.begin(), group.end());
      std::erase(rest, head);
      attach(head, rest, level + 1);
    }
  }

  std::vector<Members> labs_in(Members members) const {
    std::vector<Members> labs;
    for (size_t begin = 0, end = 0; begin < members.size(); begin = end) {
      while (end < members.size() && draft_.workers[members[end]].lab == draft_.workers[members[begin]].lab) ++end;
      labs.push_back(members.subspan(begin, end - begin));
    }
    return labs;
  }

  // Gathers whole labs into groups if there are many, and otherwise divides the largest.
  std::vector<Members> divide(Members members, bool at_root) const {
    std::vector<Members> labs = labs_in(members);
    while (labs.size() > kFanOut) {
      size_t best = 0;
      const auto pair_size = [&](size_t i) { return labs[i].size() + labs[i + 1].size(); };
      // Labs that were together stay so, or the loss of one server could regroup them all.
      const auto drawback = [&](size_t i) {
        const ServerId branch = old_branches_[labs[i].back()];
        const bool stays = branch != 0 && branch == old_branches_[labs[i + 1].front()];
        return std::pair(!stays || pair_size(i) * kFanOut > 2 * members.size(), pair_size(i));
      };
      for (size_t i = 1; i + 1 < labs.size(); ++i) best = drawback(i) < drawback(best) ? i : best;
      labs[best] = Members(labs[best].data(), pair_size(best));
      labs.erase(labs.begin() + static_cast<ptrdiff_t>(best) + 1);
    }
    std::vector<size_t> parts(labs.size(), 1);
    const auto part_size = [&](size_t i) { return (labs[i].size() + parts[i] - 1) / parts[i]; };
    for (size_t groups = labs.size(); groups < kFanOut; ++groups) {
      size_t largest = 0;
      for (size_t i = 1; i < labs.size(); ++i) largest = part_size(i) > part_size(largest) ? i : largest;
      if (!at_root && part_size(largest) <= kFlatFanOut + 1) break;
      ++parts[largest];
    }
    std::vector<Members> groups;
    for (size_t i = 0; i < labs.size(); ++i) {
      const auto bound = [&](size_t part) { return labs[i].size() * part / parts[i]; };
      for (size_t part = 0; part < parts[i]; ++part) {
        groups.push_back(labs[i].subspan(bound(part), bound(part + 1) - bound(part)));
      }
    }
    return groups;
  }

  bool can_relay(WorkerIndex worker) const {
    return !draft_.workers[worker].draining && draft_.workers[worker].fitness == Fitness::fit;
  }

  WorkerIndex choose_head(Members group, size_t level) const {
    double fastest = 0;
    for (const WorkerIndex member : group) {
      if (can_relay(member)) fastest = std::max(fastest, draft_.workers[member].speed);
    }
    const auto merit = [&](WorkerIndex member) {
      const Worker& worker = draft_.workers[member];
      const bool was_relay = was_relay_[member];
      return std::tuple(can_relay(member), worker.speed >= kRelaySpeed * fastest,
                        was_relay && old_levels_[member] == level, was_relay, !worker.voter, worker.speed);
    };
    return *std::max_element(group.begin(), group.end(), [&](auto a, auto b) { return merit(a) < merit(b); });
  }

  const Draft& draft_;
  std::vector<ServerId> parents_;       // These are for each worker.
  std::vector<size_t> old_levels_;      // The leader's is 1.
  std::vector<ServerId> old_branches_;  // The child of the leader that it was under, or 0.
  std::vector<bool> was_relay_;
};

}  // namespace

Parents relay_tree(const Draft& draft, const Parents& current) { return TreeBuilder(draft, current).build(); }

}  // namespace driftwell::balance
