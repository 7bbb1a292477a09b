// Joins the summaries of a group of servers, and prunes them for each server outside the group.
#include <set>

#include "gravity/exchange/cell_selector.h"
#include "gravity/force_pass.h"

namespace driftwell {

using fmm::CellSelector;
using fmm::Summary;
using fmm::TopTree;

class GroupSummaries::Tree {
 public:
  Tree(const Physics& physics, const Decomposition& decomposition, std::span<const ServerId> members,
       std::span<const Summary> summaries)
      : rules_(physics), tree_(summaries), is_whole_(2 * summaries.size() - 1) {
    const std::set<ServerId> group(members.begin(), members.end());
    std::vector<size_t> outsiders_before{0};
    for (const ServerId owner : decomposition.owners) {
      outsiders_before.push_back(outsiders_before.back() + (group.contains(owner) ? 0 : 1));
    }
    for (uint32_t index = 0; index < is_whole_.size(); ++index) {
      const TopTree::Node& node = tree_.node(index);
      if (node.children == 0) continue;
      const size_t first = decomposition.cuts.range_of(node.name.first);
      const size_t last = decomposition.cuts.range_of(node.name.last());
      is_whole_[index] = outsiders_before[first] == outsiders_before[last + 1];
    }
  }

  std::vector<Summary> all() const {
    std::vector<Summary> summaries;
    for (uint32_t i = 0; i < tree_.node(TopTree::kRoot).end_branch_node; ++i) {
      summaries.push_back(tree_.summary(tree_.index_of_branch_node(i)));
    }
    return summaries;
  }

  std::vector<Summary> pruned_for(std::span<const fmm::Target> targets) const {
    CellSelector selector(rules_, targets);
    std::vector<Summary> summaries;
    add(TopTree::kRoot, selector, selector.everyone(), summaries);
    return summaries;
  }

 private:
  void add(uint32_t index, CellSelector& selector, CellSelector::Openers openers,
           std::vector<Summary>& summaries) const {
    const uint32_t children = tree_.node(index).children;
    if (is_whole_[index]) openers = selector.openers(tree_.cell(index), openers);
    if (children == 0 || (is_whole_[index] && openers.empty())) return summaries.push_back(tree_.summary(index));
    add(children, selector, openers, summaries);
    add(children + 1, selector, openers, summaries);
  }

  fmm::Rules rules_;
  TopTree tree_;
  // For each node with children: no server outside the group can have a particle in it. Only such a node has the same
  // moments here as in the global tree, and may be sent in place of its children.
  std::vector<bool> is_whole_;
};

GroupSummaries::GroupSummaries(const Physics& physics, const Decomposition& decomposition,
                               std::span<const ServerId> members, std::span<const Bytes> summaries) {
  std::vector<Summary> all = fmm::decode_summaries(fmm::Rules(physics), summaries);
  fmm::sort_summaries(all);
  if (!all.empty()) tree_ = std::make_unique<Tree>(physics, decomposition, members, all);
}

GroupSummaries::~GroupSummaries() = default;

Bytes GroupSummaries::pruned_for(ByteView targets) const {
  if (!tree_) return fmm::encode_summaries({}, 0);
  return fmm::encode_summaries(targets.empty() ? tree_->all() : tree_->pruned_for(fmm::decode_targets(targets)), 0);
}

}  // namespace driftwell
