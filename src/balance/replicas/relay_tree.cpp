#include "balance/replicas/relay_tree.h"

#include <cmath>
#include <numeric>
#include <tuple>

namespace driftwell::balance {
namespace {

// Each server has a fixed place in [0, 1), within the interval of its lab, and subtrees are equal intervals of places.
// So a server that comes or goes does not regroup the others.
class TreeBuilder {
 public:
  TreeBuilder(const Draft& draft, const Parents& current)
      : draft_(draft), current_(current), old_levels_(draft.workers.size()) {
    for (const auto& [server, parent] : current) {
      const WorkerIndex relay = draft.find(parent);
      if (relay == kNobody || old_levels_[relay] > 0) continue;
      for (ServerId above = parent; above != 0; above = current.at(above)) ++old_levels_[relay];
    }
  }

  Parents build() {
    std::vector<WorkerIndex> members(draft_.workers.size());
    std::iota(members.begin(), members.end(), 0);
    tree_[draft_.workers[draft_.leader].id] = 0;
    attach(draft_.leader, std::move(members), 1);
    return std::move(tree_);
  }

 private:
  double place_of(const Worker& worker) const {
    constexpr uint32_t kGoldenRatio = 0x9e3779b9;  // Multiplying by it spreads any IDs evenly.
    return (worker.lab + std::ldexp(worker.id * kGoldenRatio, -32)) / draft_.labs;
  }

  // Puts the other members beneath the relay. If they are too many, they are grouped by interval.
  void attach(WorkerIndex relay, std::vector<WorkerIndex> members, int level) {
    const double intervals = kFanOut * std::pow(kLowerFanOut, level - 1);
    std::erase(members, relay);
    std::map<double, std::vector<WorkerIndex>> groups;
    for (const WorkerIndex member : members) {
      tree_[draft_.workers[member].id] = draft_.workers[relay].id;
      groups[std::floor(place_of(draft_.workers[member]) * intervals)].push_back(member);
    }
    if (members.size() <= kFlatFanOut) return;
    for (auto& [interval, group] : groups) {
      const WorkerIndex head = choose_head(group, level + 1);
      if (is_new(head)) std::erase_if(group, [&](WorkerIndex member) { return !is_new(member); });
      if (can_relay(draft_.workers[head])) attach(head, group, level + 1);
    }
  }

  bool is_new(WorkerIndex member) const { return !current_.contains(draft_.workers[member].id); }
  static bool can_relay(const Worker& worker) { return !worker.draining && worker.fitness == Fitness::fit; }

  WorkerIndex choose_head(const std::vector<WorkerIndex>& group, int level) const {
    double fastest = 0;
    for (const WorkerIndex member : group) fastest = std::max(fastest, draft_.workers[member].speed);
    return std::ranges::max(group, {}, [&](WorkerIndex member) {
      const Worker& worker = draft_.workers[member];
      const bool fast = worker.speed >= kRelaySpeed * fastest;
      return std::tuple(can_relay(worker), !is_new(member), fast, old_levels_[member] == level,
                        old_levels_[member] == 0, !worker.voter, worker.speed);
    });
  }

  const Draft& draft_;
  const Parents& current_;
  std::vector<int> old_levels_;  // For each worker that was a relay. The leader's level is 1.
  Parents tree_;
};

}  // namespace

Parents relay_tree(const Draft& draft, const Parents& current) { return TreeBuilder(draft, current).build(); }

}  // namespace driftwell::balance
