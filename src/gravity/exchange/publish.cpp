#include "gravity/exchange/publish.h"

namespace driftwell::fmm {
namespace {

// See journal/decisions/top-of-the-tree.md for these.
constexpr uint64_t kSummariesPerServer = 32;
constexpr float kRadiiOfOpeners = 4;  // A cell is opened by lanes of servers up to about this far away.
constexpr size_t kMaxOpeners = 4;
constexpr size_t kMaxLandmarks = 256;
constexpr size_t kHarmlessPeers = 64;  // In a pool no larger, finer nodes are not worth their bytes.

class Publisher {
 public:
  // The places where the curve changes hands show where the servers are.
  Publisher(const Domain& domain, const TopTree& tree) : domain_(domain), tree_(tree) {
    const std::vector<Key> borders = domain.borders();
    if (borders.size() <= kHarmlessPeers) return;
    servers_per_landmark_ = (borders.size() + kMaxLandmarks - 1) / kMaxLandmarks;
    for (size_t i = 0; i < borders.size(); i += servers_per_landmark_) landmarks_.push_back(position_of(borders[i]));
  }

  void add(uint32_t index, std::vector<uint32_t>& nodes) const {
    const TopTree::Node& node = tree_.node(index);
    if (node.children == 0 || (node.count <= domain_.size() / kSummariesPerServer && domain_.contains(node.name) &&
                               !draws_a_crowd(tree_.cell(index)))) {
      return nodes.push_back(index);
    }
    add(node.children, nodes);
    add(node.children + 1, nodes);
  }

 private:
  // A wide, thin node may be within reach of all the servers of a dense core.
  bool draws_a_crowd(const Cell& cell) const {
    const auto is_near = [&](const GridVector& landmark) {
      return norm(separation(cell.centre, landmark)) < kRadiiOfOpeners * cell.radius;
    };
    return std::count_if(landmarks_.begin(), landmarks_.end(), is_near) * servers_per_landmark_ > kMaxOpeners;
  }

  const Domain& domain_;
  const TopTree& tree_;
  std::vector<GridVector> landmarks_;
  size_t servers_per_landmark_ = 1;
};

}  // namespace

Publication::Publication(const Domain& domain, std::span<const Summary> buckets) : tree(buckets) {
  Publisher(domain, tree).add(TopTree::kRoot, nodes);
}

std::vector<Summary> Publication::summaries() const {
  std::vector<Summary> summaries;
  summaries.reserve(nodes.size());
  for (const uint32_t node : nodes) summaries.push_back(tree.summary(node));
  return summaries;
}

}  // namespace driftwell::fmm
