#include "gravity/forecast.h"

#include <tbb/parallel_for.h>

#include <numeric>

namespace driftwell::fmm {
namespace {

// Fitted to trade bytes against follow-up requests: see journal/remote-cells.md.
constexpr float kToleranceMargin = 0.6F;
constexpr float kLaneInset = 0.5F;          // A lane's centre is at least this many of its radii inside its bucket.
constexpr float kLaneShareOfBucket = 0.6F;  // The radius of a bucket's largest lanes, over its own.

constexpr int kKindBits = 2;

// The tolerance that the walk will find, from a very rough tree sum.
class ToleranceGuess {
 public:
  ToleranceGuess(const Rules& rules, const TopTree& tree, const Cell& target)
      : rules_(rules), tree_(tree), target_(target) {
    const float size = rules.kernel_size[target.widest];
    softening_ = size * size * (rules.plummer ? 1 : kSplineAsPlummer);
    add(TopTree::kRoot);
  }

  float value() const {
    const double pull = std::sqrt(sum_[0] * sum_[0] + sum_[1] * sum_[1] + sum_[2] * sum_[2]) + kShareOfPulls * pulls_;
    const double own = target_.mass / (target_.radius * target_.radius + softening_);
    return pull > 0 ? kToleranceMargin * rules_.tolerance * static_cast<float>(pull * pull / (pull + kGraininess * own))
                    : 0;
  }

 private:
  void add(uint32_t index) {
    const Cell& cell = tree_.cell(index);
    const Float3 d = separation(target_.centre, cell.centre);
    const float square = d[0] * d[0] + d[1] * d[1] + d[2] * d[2];
    const uint32_t children = tree_.node(index).children;
    if (children != 0 && cell.radius > target_.radius && square < 2 * cell.radius * cell.radius) {
      add(children);
      add(children + 1);
      return;
    }

    const double blurred = square + kLaneBlur * target_.radius * target_.radius + 0.5F * cell.variance + softening_;
    const double pull = cell.mass / blurred, strength = pull / std::sqrt(blurred);
    pulls_ += pull;
    for (int axis = 0; axis < 3; ++axis) sum_[axis] += strength * d[axis];
  }

  const Rules& rules_;
  const TopTree& tree_;
  const Cell& target_;
  std::array<double, 3> sum_{};
  double pulls_ = 0;
  float softening_;
};

// The walk's test, in a range where nothing overflows.
bool refuses(const Cell& cell, double radius, double distance2, double angle, float tolerance) {
  const double radii = radius + cell.radius, extent2 = (radius + cell.spread) * (radius + cell.spread);
  return (radii * radii >= angle * angle * distance2) |
         (cell.mass * extent2 * extent2 > tolerance * distance2 * distance2 * distance2) |
         (cell.error_size > rough_two_fifths_power(kOctupoleShare * tolerance) * distance2);
}

}  // namespace

void Target::put(BitWriter& writer) const {
  writer.put(static_cast<uint8_t>(kind), kKindBits);
  writer.put_position(centre);
  writer.put_float(radius);
  outline.put(writer);
  writer.put_float(tolerance);
}

Target Target::get(BitReader& reader) {
  return {static_cast<Kind>(reader.get(kKindBits)), reader.get_position(), reader.get_float(), Outline::get(reader),
          reader.get_float()};
}

size_t tips_within(const TopTree::Node& node, std::span<const uint32_t> tips) {
  return std::lower_bound(tips.begin(), tips.end(), node.end_tip) -
         std::lower_bound(tips.begin(), tips.end(), node.first_tip);
}

std::vector<Target> describe_targets(const Rules& rules, const TopTree& tree, std::span<const uint32_t> tips,
                                     uint64_t region_size) {
  std::vector<Target> targets;
  std::vector<const Cell*> cells;
  for (std::vector<uint32_t> pending{TopTree::kRoot}; !pending.empty();) {
    const TopTree::Node& node = tree.node(pending.back());
    const Cell& cell = tree.cell(pending.back());
    pending.pop_back();
    const size_t held = tips_within(node, tips);
    if (held == 0) continue;
    const bool is_last = node.children == 0 || (held == node.end_tip - node.first_tip && node.count <= region_size);
    if (!is_last) pending.insert(pending.end(), {node.children + 1, node.children});
    if (!is_last && (node.depth == 0 || node.depth % kPacketLevels != 0)) continue;
    using Kind = Target::Kind;
    const Kind kind = !is_last ? Kind::lane : node.count <= kBucketSize ? Kind::bucket : Kind::region;
    targets.push_back({kind, cell.centre, cell.radius, node.outline, 0});
    cells.push_back(&cell);
  }
  const Rules walk_rules = rules.for_tree(tree.cell(TopTree::kRoot), tree.count());
  tbb::parallel_for(tbb::blocked_range<size_t>(0, targets.size(), 64), [&](const auto& run) {
    for (size_t i = run.begin(); i < run.end(); ++i)
      targets[i].tolerance = ToleranceGuess(walk_rules, tree, *cells[i]).value();
  });
  return targets;
}

Forecast::Forecast(const Rules& rules, std::span<const Target> targets)
    : rules_(rules), targets_(targets), stack_(targets.size()) {
  std::iota(stack_.begin(), stack_.end(), 0);
}

Forecast::Openers Forecast::openers(const Cell& cell, Openers parents) {
  Openers result{parents.end, parents.end};
  if (!(cell.mass > 0)) return result;
  if (stack_.size() < 2 * parents.end) stack_.resize(2 * parents.end);
  for (size_t i = parents.begin; i < parents.end; ++i) {
    stack_[result.end] = stack_[i];
    result.end += opens(targets_[stack_[i]], cell);
  }
  return result;
}

inline bool Forecast::opens(const Target& target, const Cell& cell) const {
  const Float3 d = separation(target.centre, cell.centre);
  const float core = rules_.core * rules_.kernel_size[cell.finest];
  if (!cell.is_leaf && target.radius < kOpeningRatio * cell.radius) {
    const float distance2 = std::max(d[0] * d[0] + d[1] * d[1] + d[2] * d[2], core * core);
    if (refuses(cell, target.radius, distance2, rules_.upper_angle, target.tolerance)) return true;
  }
  if (target.kind == Target::Kind::lane) return false;

  Float3 outside;
  const float unit = Outline::unit(target.radius);
  for (int axis = 0; axis < 3; ++axis) {
    outside[axis] =
        std::max({unit * target.outline.low[axis] - d[axis], d[axis] - unit * target.outline.high[axis], 0.0F});
  }
  // The largest lane inside the target that would rather open this cell than be opened. Only particles open a leaf.
  const bool is_bucket = target.kind == Target::Kind::bucket || !cell.is_upper;
  const float lane = cell.is_leaf ? 0
                     : is_bucket  ? std::min(kOpeningRatioForLeaves * cell.radius, kLaneShareOfBucket * target.radius)
                                  : std::min(kOpeningRatio * cell.radius, target.radius);
  const float distance = std::max(norm(outside) + kLaneInset * lane, core);
  if (cell.finest != cell.widest && distance < rules_.clearance * rules_.kernel_size[cell.widest] + cell.radius + lane)
    return true;
  return refuses(cell, lane, distance * distance, is_bucket ? rules_.angle : rules_.upper_angle, target.tolerance);
}

}  // namespace driftwell::fmm
