// A relay joins its branches' messages on the way up. On the way down it gives each branch only what concerns it.
#include <set>
#include <variant>

#include "gravity/exchange/cell_selector.h"
#include "gravity/exchange/count_round.h"
#include "gravity/threads.h"

namespace driftwell {
namespace fmm {
namespace {

constexpr uint64_t kRegionsPerBranch = 32;  // How finely a branch's targets are described.

template <class Item>
std::vector<Item> joined(const std::vector<std::vector<Item>>& branches) {
  std::vector<Item> all;
  for (const std::vector<Item>& branch : branches) all.insert(all.end(), branch.begin(), branch.end());
  return all;
}

class CountRoundRound {
 public:
  explicit CountRoundRound(const std::vector<Bytes>& branches) {
    for (const Bytes& branch : branches) branches_.push_back(decode_claims(branch));
  }

  Bytes up() const { return encode_claims(joined(branches_)); }

  std::vector<Bytes> down(std::optional<ByteView> from_parent) const {
    const std::vector<SharedBucket> all =
        from_parent ? decode_shared_buckets(*from_parent) : find_shared_buckets(joined(branches_));
    std::vector<Bytes> answers;
    for (const std::vector<Claim>& branch : branches_) {
      std::set<ServerId> servers;
      for (const Claim& claim : branch) servers.insert(claim.owner);
      std::vector<SharedBucket> theirs;
      std::copy_if(all.begin(), all.end(), std::back_inserter(theirs), [&](const SharedBucket& bucket) {
        return std::any_of(bucket.owners.begin(), bucket.owners.end(),
                           [&](ServerId owner) { return servers.contains(owner); });
      });
      answers.push_back(encode_shared_buckets(theirs));
    }
    return answers;
  }

 private:
  std::vector<std::vector<Claim>> branches_;
};

// The rest of the world, as coarsely as one branch's walks allow.
class CoarseEssentialTree {
 public:
  CoarseEssentialTree(const Rules& rules, const TopTree& tree, std::vector<uint32_t> branch_nodes, uint64_t count)
      : tree_(tree),
        branch_nodes_(std::move(branch_nodes)),
        targets_(describe_targets(rules, tree, branch_nodes_, count / kRegionsPerBranch)),
        cell_selector_(rules, targets_) {
    add(TopTree::kRoot, cell_selector_.everyone());
  }

  std::span<const Summary> summaries() const { return summaries_; }

 private:
  void add(uint32_t index, CellSelector::Openers parents) {
    const TopTree::Node& node = tree_.node(index);
    const size_t own = branch_nodes_within(node, branch_nodes_);
    if (own == node.end_branch_node - node.first_branch_node) return;
    if (node.children == 0) return summaries_.push_back(tree_.summary(index));
    const CellSelector::Openers openers = cell_selector_.openers(tree_.cell(index), parents);
    if (own == 0 && openers.empty()) return summaries_.push_back(tree_.summary(index));
    add(node.children, openers);
    add(node.children + 1, openers);
  }

  const TopTree& tree_;
  std::vector<uint32_t> branch_nodes_;
  std::vector<Target> targets_;
  CellSelector cell_selector_;
  std::vector<Summary> summaries_;
};

class SummaryRound {
 public:
  SummaryRound(const Physics& physics, const std::vector<Bytes>& branches)
      : rules_(physics), branches_(branches.size()) {
    deal(branches.size(), [&](size_t i) { branches_[i] = decode_summaries(branches[i]); });
  }

  Bytes up() const {
    std::vector<Summary> all = joined(branches_);
    sort_summaries(all);
    return encode_summaries(all, 0);
  }

  std::vector<Bytes> down(std::optional<ByteView> from_parent) const {
    std::vector<Summary> all = joined(branches_);
    if (from_parent) {
      for (const Summary& summary : decode_summaries(*from_parent)) all.push_back(summary);
    }
    std::vector<Bytes> answers(branches_.size(), encode_summaries({}, 0));
    if (all.empty()) return answers;
    sort_summaries(all);
    const TopTree tree(all);
    deal(branches_.size(), [&](size_t i) {
      std::vector<uint32_t> branch_nodes;
      uint64_t count = 0;
      for (const Summary& summary : branches_[i]) {
        branch_nodes.push_back(tree.node_of(*tree.find(summary.name))->first_branch_node);
        count += summary.count;
      }
      if (!branch_nodes.empty())
        answers[i] = encode_summaries(CoarseEssentialTree(rules_, tree, std::move(branch_nodes), count).summaries(), 0);
    });
    return answers;
  }

 private:
  Rules rules_;
  std::vector<std::vector<Summary>> branches_;
};

}  // namespace
}  // namespace fmm

struct ForceRelay::Merged {
  std::variant<fmm::CountRoundRound, fmm::SummaryRound> round;
};

ForceRelay::ForceRelay(const Physics& physics, std::vector<Bytes> branches) {
  if (branches.empty() || fmm::kind_of(branches[0]) == fmm::Message::claims) {
    merged_ = std::make_unique<Merged>(Merged{fmm::CountRoundRound(branches)});
  } else {
    merged_ = std::make_unique<Merged>(Merged{fmm::SummaryRound(physics, branches)});
  }
}

ForceRelay::~ForceRelay() = default;

Bytes ForceRelay::up() const {
  return std::visit([](const auto& round) { return round.up(); }, merged_->round);
}

std::vector<Bytes> ForceRelay::down(std::optional<ByteView> from_parent) const {
  return std::visit([&](const auto& round) { return round.down(from_parent); }, merged_->round);
}

}  // namespace driftwell
