#include "gravity/exchange/cell_selector.h"

#include <tbb/parallel_for.h>

#include "world/vectorized.h"

namespace driftwell::fmm {
namespace {

// Fitted to trade bytes against follow-up requests: see journal/remote-cells.md.
constexpr float kToleranceMargin = 0.6F;

constexpr float kLaneInset = 0.5F;          // A lane's centre is at least this many of its radii inside its bucket.
constexpr float kLaneShareOfBucket = 0.6F;  // The radius of a bucket's largest lanes, over its own.

constexpr float kShareWorthOpening = 0.5F;  // Of the pull of the whole world.

constexpr int kKindBits = 2;

constexpr auto kLaneBits = [] {
  Lanes<uint32_t> bits{};
  for (int i = 0; i < kLanes; ++i) bits[i] = 1U << i;
  return bits;
}();

inline float greater(float a, float b) { return a > b ? a : b; }

// The tolerance that the walk will find, from a very rough tree sum.
class ToleranceGuess {
 public:
  ToleranceGuess(const Rules& rules, const TopTree& tree, const Cell& target, bool roughly)
      : rules_(rules), tree_(tree), target_(target) {
    const float size = rules.kernel_size[target.widest];
    softening_ = size * size * (rules.plummer ? 1 : kSplineAsPlummer);
    const Cell& root = tree.cell(TopTree::kRoot);
    const float distance = norm(separation(target.centre, root.centre));
    worth_opening_ = roughly ? kShareWorthOpening * root.mass / (distance * distance + root.variance + softening_) : 0;
    add(TopTree::kRoot);
  }

  float value() const {
    const double field = std::sqrt(sum_[0] * sum_[0] + sum_[1] * sum_[1] + sum_[2] * sum_[2]) + kShareOfPulls * pulls_;
    const double own = target_.mass / (target_.radius * target_.radius + softening_);
    const Criteria& criteria = rules_.criteria_for(target_);
    const double cancelling = std::max(0.0, pulls_ - criteria.ordinary_pulls * field);
    const double divisor = field + criteria.graininess * own + criteria.cancellation * cancelling;
    return field > 0 ? criteria.tolerance * static_cast<float>(field * field / divisor) : 0;
  }

 private:
  void add(uint32_t index) {
    const Cell& cell = tree_.cell(index);
    const Float3 d = separation(target_.centre, cell.centre);
    const float square = d[0] * d[0] + d[1] * d[1] + d[2] * d[2];
    const float blurred = square + kLaneBlur * target_.radius * target_.radius + 0.5F * cell.variance + softening_;
    const float pull = cell.mass / blurred;
    if (cell.is_upper && pull > worth_opening_ && cell.radius > 2 * target_.radius &&
        square < cell.radius * cell.radius) {
      add(tree_.node(index).children);
      add(tree_.node(index).children + 1);
      return;
    }
    const float inverse_distance = 1 / std::sqrt(blurred);
    pulls_ += pull;
    for (int axis = 0; axis < 3; ++axis) sum_[axis] += pull * (d[axis] * inverse_distance);
  }

  const Rules& rules_;
  const TopTree& tree_;
  const Cell& target_;
  float softening_;
  float worth_opening_;
  std::array<double, 3> sum_{};
  double pulls_ = 0;
};

void guess_tolerances(const Rules& rules, const TopTree& tree, std::span<const Cell* const> cells,
                      std::span<Target> targets) {
  const Rules walk_rules = rules.for_tree(tree.cell(TopTree::kRoot), tree.count());
  tbb::parallel_for(tbb::blocked_range<size_t>(0, targets.size(), 64), [&](const auto& run) {
    for (size_t i = run.begin(); i < run.end(); ++i) {
      // A lane may stand for many servers, which would all send the same request if it were misjudged.
      const bool roughly = targets[i].kind != Target::Kind::lane;
      targets[i].tolerance = kToleranceMargin * ToleranceGuess(walk_rules, tree, *cells[i], roughly).value();
    }
  });
}

}  // namespace

void Target::put(BitWriter& writer) const {
  writer.put(static_cast<uint8_t>(kind), kKindBits);
  writer.put_position(centre);
  writer.put_float(radius);
  quantized_box.put(writer);
  writer.put_float(tolerance);
}

Target Target::get(BitReader& reader) {
  return {static_cast<Kind>(reader.get(kKindBits)), reader.get_position(), reader.get_float(),
          QuantizedBox::get(reader), reader.get_float()};
}

Bytes encode_targets(std::span<const Target> targets) {
  BitWriter writer = start_message(Message::targets);
  writer.put_number(targets.size());
  for (const Target& target : targets) target.put(writer);
  return writer.take();
}

std::vector<Target> decode_targets(ByteView bytes) {
  BitReader reader = open_message(bytes, Message::targets);
  std::vector<Target> targets(reader.get_count());
  for (Target& target : targets) target = Target::get(reader);
  return targets;
}

size_t branch_nodes_within(const TopTree::Node& node, std::span<const uint32_t> branch_nodes) {
  return std::lower_bound(branch_nodes.begin(), branch_nodes.end(), node.end_branch_node) -
         std::lower_bound(branch_nodes.begin(), branch_nodes.end(), node.first_branch_node);
}

std::vector<Target> describe_targets(const Rules& rules, const TopTree& tree, std::span<const uint32_t> branch_nodes,
                                     uint64_t region_size) {
  std::vector<Target> targets;
  std::vector<const Cell*> cells;
  for (std::vector<uint32_t> pending{TopTree::kRoot}; !pending.empty();) {
    const TopTree::Node& node = tree.node(pending.back());
    const Cell& cell = tree.cell(pending.back());
    pending.pop_back();
    const size_t held = branch_nodes_within(node, branch_nodes);
    if (held == 0) continue;
    const bool is_last =
        node.children == 0 || (held == node.end_branch_node - node.first_branch_node && node.count <= region_size);
    if (!is_last) pending.insert(pending.end(), {node.children + 1, node.children});
    if (!is_last && (node.depth == 0 || node.depth % kPacketLevels != 0)) continue;
    using Kind = Target::Kind;
    const Kind kind = !is_last ? Kind::lane : node.count <= kBucketSize ? Kind::bucket : Kind::region;
    targets.push_back({kind, cell.centre, cell.radius, node.quantized_box, 0});
    cells.push_back(&cell);
  }
  guess_tolerances(rules, tree, cells, targets);
  return targets;
}

std::vector<Target> describe_buckets(const Rules& rules, const TopTree& field, std::span<const Summary> buckets) {
  std::vector<Target> targets;
  std::vector<const Cell*> cells;
  for (const Summary& bucket : buckets) {
    targets.push_back({Target::Kind::bucket, bucket.cell.centre, bucket.cell.radius, bucket.quantized_box, 0});
    cells.push_back(&bucket.cell);
  }
  guess_tolerances(rules, field, cells, targets);
  return targets;
}

Target describe_leaf(const Cell& leaf, float tolerance) {
  const float r = leaf.radius;
  return {Target::Kind::bucket, leaf.centre, r, QuantizedBox::around({-r, -r, -r}, {r, r, r}, r),
          kToleranceMargin * tolerance};
}

CellSelector::CellSelector(const Rules& rules, std::span<const Target> targets)
    : rules_(rules), blocks_((targets.size() + kLanes - 1) / kLanes), stack_(blocks_.size()) {
  if (!targets.empty()) origin_ = targets[targets.size() / 2].centre;
  for (size_t i = 0; i < targets.size(); ++i) {
    const Target& target = targets[i];
    Block& block = blocks_[i / kLanes];
    const size_t lane = i % kLanes;
    stack_[i / kLanes] = {static_cast<uint32_t>(i / kLanes), (2U << lane) - 1};
    for (int axis = 0; axis < 3; ++axis) {
      block.centre[axis][lane] = from_origin(target.centre)[axis];
      block.low[axis][lane] = QuantizedBox::unit(target.radius) * target.quantized_box.low[axis];
      block.high[axis][lane] = QuantizedBox::unit(target.radius) * target.quantized_box.high[axis];
    }
    const bool is_bucket = target.kind == Target::Kind::bucket;
    block.radius[lane] = target.radius;
    block.tolerance[lane] = target.tolerance;
    block.error_factor[lane] = rough_two_fifths_power(kOctupoleShare * target.tolerance);
    block.largest_lane[lane] =
        target.kind == Target::Kind::lane ? -1 : (is_bucket ? kLaneShareOfBucket : 1) * target.radius;
    block.opening_ratio[lane] = is_bucket ? rules.opening_ratio_for_leaves : kOpeningRatio;
    block.angle[lane] = is_bucket ? rules.lower.angle : rules.upper.angle;
  }
}

std::array<double, 3> CellSelector::from_origin(const GridVector& position) const {
  std::array<double, 3> offset;
  for (int axis = 0; axis < 3; ++axis) {
    offset[axis] = static_cast<double>((position[axis] >> 1) - (origin_[axis] >> 1)) * (2.0 * kGridStep);
  }
  return offset;
}

// The walk's own test, in units of the cell's size so that nothing that matters overflows. It has no branches, and so
// the compiler can vectorise it.
inline uint32_t CellSelector::lanes_that_open(const Block& block, const Cell& cell,
                                              const std::array<double, 3>& centre) const {
  const float size = std::max(cell.radius, rules_.core * rules_.kernel_size[cell.finest]), unit = 1 / size;
  const float core = rules_.core * rules_.kernel_size[cell.finest] * unit;
  const float radius = cell.radius * unit, spread = cell.spread * unit, weight = cell.mass * unit * unit;
  const float error_size = cell.error_size * unit * unit, upper_angle = rules_.upper.angle;
  const float unmixed_from =
      cell.finest == cell.widest ? -INFINITY : rules_.clearance * rules_.kernel_size[cell.widest] * unit + radius;
  const float inner_radius = cell.is_leaf ? 0 : radius;  // Only particles open a leaf.

  uint32_t lanes = 0;
  for (int i = 0; i < kLanes; ++i) {
    const auto refuses = [&](float lane, float distance2, float angle) {
      const float radii = lane + radius, extent2 = (lane + spread) * (lane + spread);
      return (radii * radii >= angle * angle * distance2) | (error_size > block.error_factor[i] * distance2) |
             (weight * extent2 * extent2 > block.tolerance[i] * distance2 * distance2 * distance2);
    };
    float to_centre2 = 0, to_box2 = 0;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) {
      const auto d = static_cast<float>(centre[axis] - block.centre[axis][i]);
      const float outside = greater(greater(block.low[axis][i] - d, d - block.high[axis][i]), 0) * unit;
      to_centre2 += d * unit * d * unit;
      to_box2 += outside * outside;
    }
    const float own = block.radius[i] * unit;
    const bool as_lane =
        (own < kOpeningRatio * inner_radius) & refuses(own, greater(to_centre2, core * core), upper_angle);
    // The largest lane inside the target that would rather open this cell than be opened.
    const float lane = -greater(-block.opening_ratio[i] * inner_radius, -block.largest_lane[i] * unit);
    const float distance = greater(std::sqrt(to_box2) + kLaneInset * lane, core);
    const bool within =
        (lane >= 0) & ((distance < unmixed_from + lane) | refuses(lane, distance * distance, block.angle[i]));
    lanes |= (as_lane | within) ? kLaneBits[i] : 0;
  }
  return lanes;
}

CellSelector::Openers CellSelector::openers(const Cell& cell, Openers parents) {
  Openers result{parents.end, parents.end};
  if (parents.empty() || !(cell.mass > 0)) return result;
  if (stack_.size() < 2 * parents.end) stack_.resize(2 * parents.end);
  vectorized([&] {
    const std::array<double, 3> centre = from_origin(cell.centre);
    for (size_t i = parents.begin; i < parents.end; ++i) {
      const Live live{stack_[i].block, stack_[i].lanes & lanes_that_open(blocks_[stack_[i].block], cell, centre)};
      stack_[result.end] = live;
      result.end += live.lanes != 0;
    }
  });
  return result;
}

void CellSelector::mark(Openers openers, std::vector<bool>& flags) const {
  for (size_t i = openers.begin; i < openers.end; ++i) {
    for (uint32_t lanes = stack_[i].lanes; lanes != 0; lanes &= lanes - 1)
      flags[stack_[i].block * kLanes + std::countr_zero(lanes)] = true;
  }
}

}  // namespace driftwell::fmm
