#include "gravity/walk/walk.h"

#include <climits>

#include "gravity/simd.h"
#include "world/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "gravity/walk/walk.cpp"
#include <hwy/foreach_target.h>

#include "gravity/walk/direct_sum-inl.h"
#include "gravity/walk/packet-inl.h"
#include "gravity/walk/particles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {
namespace {

// Nanoseconds, from a profile with AVX-512.
constexpr double kLeafCost = 800;  // With building its share of the tree.
constexpr double kTestCost = 5;
constexpr double kFarM2LCost = 20, kNearM2LCost = 40;
constexpr double kFarM2PCost = 6, kNearM2PCost = 15;
constexpr double kFarPairsCost = 60, kNearPairsCost = 85, kExactPairsCost = 200, kDirectPairsCost = 400;

double cost_of_pairs(const Rules& rules, const Cell& leaf) {
  // A leaf no larger than the spline has most of its neighbours inside it.
  return !rules.plummer && leaf.radius < rules.kernel_size[leaf.widest] ? kNearPairsCost : kFarPairsCost;
}

// Each walk of a leaf alone has this share of the tolerance of the one before. The last is the first that falls below
// this share of the sum of the pulls, where the rounding of each pull to a float matters more.
constexpr float kRefinement = 0x1p-5F;
constexpr float kFinestShareOfPulls = 0x1p-32F;
constexpr float kCoarsening = 4;
constexpr float kMildCancellation = 32;  // With pulls of up to this many times the field, the first walk is enough.
// The error of such a walk, as measured inside shells: that from rounding, over the root of the summed squares of its
// terms, and that from its multipoles, over its tolerance.
constexpr double kRoundingOfATerm = 0x1p-23;
constexpr double kErrorOverTolerance = 12;
constexpr double kErrorOfFastPairs = 1e-4;  // Over the sum of the sizes of their pulls.

double length_at(const LeafForces& forces, int i) {
  const double x = forces[0][i], y = forces[1][i], z = forces[2][i];
  return std::sqrt(x * x + y * y + z * z);
}

// The harmonic mean of the sizes of the accelerations, so that an error over it is the mean of the relative errors.
float typical_field(const Cell& leaf, const LeafForces& forces) {
  double sum = 0;
  for (int i = 0; i < leaf.count; ++i) sum += 1 / length_at(forces, i);
  return static_cast<float>(leaf.count / sum);
}

float weakest_field(const Cell& leaf, const LeafForces& forces) {
  double least = INFINITY;
  for (int i = 0; i < leaf.count; ++i) least = std::min(least, length_at(forces, i));
  return static_cast<float>(least);
}

// Whether each acceleration has a component above `least`, so that the weakest field is above it too.
HWY_INLINE bool all_exceed(const Cell& leaf, const LeafForces& forces, float least) {
  uint32_t weak = 0;
  for (int lane = 0; lane < leaf.count; lane += kWidth) {
    Floats greatest = all(0);
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) greatest = hn::Max(greatest, hn::Abs(load(&forces[axis][lane])));
    weak |= bits_of(hn::Not(greatest > all(least)));
  }
  return weak == 0;
}

HWY_INLINE bool needs_own_walk(const Rules& rules, const Cell& leaf, const LeafForces& forces, float pulls) {
  if (all_exceed(leaf, forces, 1.01F * pulls / rules.most_cancellation)) return false;
  return pulls > rules.most_cancellation * (rules.heeds_weakest_field ? weakest_field : typical_field)(leaf, forces);
}

// The mean of the relative changes of the accelerations.
double mean_change(const Cell& leaf, const LeafForces& before, const LeafForces& after) {
  LeafForces difference;
  double sum = 0;
  for (int i = 0; i < leaf.count; ++i) {
    for (int axis = 0; axis < 3; ++axis) difference[axis][i] = before[axis][i] - after[axis][i];
    if (const double change = length_at(difference, i); change > 0) sum += change / length_at(after, i);
  }
  return sum / leaf.count;
}

// Estimates of the errors of a leaf's accelerations.
struct Errors {
  Lanes<double> rounding{};
  double multipoles = 0;
  Lanes<float> misplacement{};  // In versions without remainders. It only ever leads to a warning.

  // An acceleration of exactly zero comes from a symmetry, and is right.
  bool is_doubtful(const LeafForces& forces, int i, float accuracy) const {
    const double size = length_at(forces, i);
    return size > 0 && rounding[i] + multipoles > accuracy * size;
  }
  // In a wide leaf, a zero may also come from two places that were rounded to one.
  bool is_misplaced(const Cell& leaf, const LeafForces& forces, int i, float accuracy) const {
    const double size = length_at(forces, i);
    return (size > 0 || leaf.radius >= kWideRadius) && misplacement[i] > accuracy * size;
  }
};

class Walker {
 public:
  Walker(const Walk& walk, WalkMemory& memory) : walk_(walk), memory_(memory), sources_(walk.rules, memory.sources) {}

  JobResult run(const Job& job) {
    sources_.start(static_cast<int>(job.sources.size()), job.target->centre, [&](int i) { return job.sources[i]; });
    visit(*job.target,
          {job.expansion, job.tolerance, job.pulls, job.inner_pulls, job.misplacement,
           static_cast<int>(job.sources.size())},
          0);
    return std::move(result_);
  }

 private:
  struct ParentState {
    const Expansion& expansion;
    float tolerance;
    float pulls;
    float inner_pulls;
    float misplacement;
    int sources;  // They are at the start of the queue.
  };

  void visit(const Cell& target, const ParentState& parent_state, size_t depth) {
    target.is_leaf ? visit_leaf(target, parent_state) : visit_packet(target, parent_state, depth);
  }

  void visit_packet(const Cell& target, const ParentState& parent_state, size_t depth) {
    if (depth == memory_.deferred_lists.size()) memory_.deferred_lists.emplace_back();
    DeferredList& deferred_list = memory_.deferred_lists[depth];
    Packet packet(walk_, target);
    packet.inherit(parent_state.expansion, sources_, parent_state.sources, deferred_list);
    std::fill_n(sources_.lanes, parent_state.sources, (1 << packet.count()) - 1);
    int end = parent_state.sources;
    for (int begin = 0; begin < end;) {
      walk_.rules.mixed ? packet.judge<true>(sources_, begin, end) : packet.judge<false>(sources_, begin, end);
      packet.sort(sources_, begin, end);
      begin = end;
      end = open(target, end);
    }
    if (!missing_.empty()) return stall(target, parent_state);

    if (walk_.observer != nullptr) report(packet);
    result_.cost += kTestCost * end + kFarM2LCost * sources_.far_list.size + kNearM2LCost * sources_.near_list.size;
    packet.expand(sources_, deferred_list);
    const int passed = bequeath(deferred_list);
    for (int lane = 0; lane < packet.count(); ++lane) {
      Expansion expansion;
      expansion.scale = packet.scale();
      DW_UNROLL for (int k = 0; k < kTerms; ++k) expansion.terms[k] = deferred_list.terms[k][lane];
      const ParentState share{expansion,
                              packet.tolerance(lane),
                              std::max(parent_state.pulls, packet.pulls(lane)),
                              parent_state.inner_pulls + packet.inner_pulls(lane),
                              parent_state.misplacement + packet.misplacement(lane),
                              claim(deferred_list, passed, lane, packet.cell(lane))};
      if (target.is_upper) {
        result_.spawned.push_back(job_for(packet.cell(lane), share));
      } else {
        if (lane + 1 < packet.count() && packet.cell(lane + 1).is_leaf)
          prefetch(std::span(packet.cell(lane + 1).leaf, 1));
        visit(packet.cell(lane), share, depth + 1);
      }
    }
  }

  void visit_leaf(const Cell& target, const ParentState& parent_state) {
    for (const uint32_t slot : target.leaf->slot)
      __builtin_prefetch(walk_.forces.data() + (slot < walk_.forces.size() ? slot : 0), 1);
    LeafTarget leaf(walk_.rules, target, parent_state.tolerance);
    const int end = choose_sources(leaf, target, parent_state.sources);
    if (walk_.observer != nullptr) report(target);
    leaf.pick_pairs(sources_, missing_);
    if (!missing_.empty()) {
      sources_.open_list.size = 0;
      return stall(target, parent_state);
    }
    LeafForces forces;
    leaf.finish(sources_, parent_state.expansion, forces);
    float pulls = parent_state.pulls;
    Errors errors;
    const float bound = std::max(pulls, parent_state.inner_pulls + leaf.bound_of_inner_pulls());
    const bool may_cancel =
        !walk_.rules.keeps_remainders || !all_exceed(target, forces, 1.01F * bound / walk_.rules.most_cancellation);
    if (may_cancel) {
      const float fast_pulls = leaf.inner_pulls_of_fast_pairs(sources_);
      const float inner_pulls = parent_state.inner_pulls + fast_pulls + leaf.inner_pulls(sources_, sources_.near_list) +
                                leaf.inner_pulls(sources_, sources_.open_list);
      if (walk_.rules.keeps_remainders) {
        pulls = std::max(pulls, inner_pulls);
      } else {
        const auto unseen = static_cast<float>(kRoundingOfATerm * inner_pulls + kErrorOfFastPairs * fast_pulls);
        errors.misplacement = leaf.misplacement(sources_);
        for (float& error : errors.misplacement) error += parent_state.misplacement + unseen;
      }
    }
    double cost = kLeafCost + end_leaf(target, end);
    const bool pulls_cancel = may_cancel && needs_own_walk(walk_.rules, target, forces, pulls);
    const auto is_doubtful = [&](int i) { return errors.is_doubtful(forces, i, walk_.rules.accuracy); };
    if (pulls_cancel) [[unlikely]] {
      Job job = job_for(target, parent_state);
      cost += refine(target, pulls, forces, errors);
      bool has_doubt = false;
      for (int i = 0; i < target.count; ++i) {
        // From version 9 on, a zero must show that it is not one of rounding.
        const bool is_suspect_zero =
            walk_.rules.keeps_remainders && errors.rounding[i] > 0 && length_at(forces, i) == 0;
        has_doubt |= is_doubtful(i) || is_suspect_zero;
      }
      if (has_doubt && walk_.rules.may_sum_directly && missing_.empty()) cost += sum_directly(target, forces, errors);
      if (!missing_.empty()) return result_.stalled.push_back({std::move(job), std::exchange(missing_, {}), true});
    }
    result_.cost += cost;
    for (int i = 0; i < target.count; ++i) {
      const uint32_t slot = target.leaf->slot[i];
      if (slot >= walk_.forces.size()) continue;
      walk_.forces[slot] = {{forces[0][i], forces[1][i], forces[2][i]}, forces[3][i]};
      if (walk_.rules.is_too_soft || (pulls_cancel && is_doubtful(i)) ||
          (!walk_.rules.keeps_remainders && errors.is_misplaced(target, forces, i, walk_.rules.accuracy)))
        result_.doubtful.push_back(slot);
    }
  }

  // Takes the first `end` sources of the queue down to those that act on the leaf. Returns the new end.
  // Gives up once that is over `most`.
  HWY_INLINE int choose_sources(LeafTarget& leaf, const Cell& target, int end, int most = INT_MAX) {
    for (int begin = 0; begin < end && end <= most;) {
      walk_.rules.mixed ? leaf.judge<true>(sources_, begin, end) : leaf.judge<false>(sources_, begin, end);
      begin = end;
      end = open(target, end);
    }
    leaf.find_remainders(sources_);
    return end;
  }

  // Frees the list of exact pairs for the next target. Returns the cost of the leaf's sources.
  double end_leaf(const Cell& target, int end) {
    return kTestCost * end + kFarM2PCost * sources_.far_list.size + kNearM2PCost * sources_.near_list.size +
           cost_of_pairs(walk_.rules, target) * sources_.fast_list.size +
           kExactPairsCost * std::exchange(sources_.open_list.size, 0);
  }

  // Where the pulls on a leaf all but cancel, errors that are small beside each pull are large beside their sum, and
  // that shows only once they are summed. So the leaf walks the whole tree alone, with ever finer tolerances, until its
  // accelerations no longer change. Returns the cost, and stops early if a cell is missing.
  HWY_NOINLINE double refine(const Cell& target, float pulls, LeafForces& forces, Errors& errors) {
    Rules rules = walk_.rules;
    rules.precise = true;
    errors.multipoles = rules.accuracy * pulls / rules.most_cancellation;
    double cost = 0;
    for (float reached = pulls; reached > kFinestShareOfPulls * pulls;) {
      const float allowed = std::max(rules.accuracy * typical_field(target, forces), kFinestShareOfPulls * pulls);
      const float wanted = kRefinement * std::min(reached, allowed);
      const LeafForces before = forces;
      // A walk that would meet too many cells is tried again more coarsely, and is then the last.
      float tolerance = wanted;
      for (; tolerance < reached; tolerance *= kCoarsening) {
        if (rules.plummer)
          rules.clearance = walk_.rules.clearance * std::sqrt(rules.accuracy * kRefinement * pulls / tolerance);
        if (walk_alone(rules, target, tolerance, forces, errors, cost)) break;
      }
      if (!missing_.empty() || tolerance >= reached) break;
      result_.refinements.push_back({&target, tolerance});
      const bool only_pairs = sources_.far_list.size + sources_.near_list.size == 0;
      const bool is_mild = rules.heeds_weakest_field && pulls <= kMildCancellation * typical_field(target, forces);
      const bool has_settled =
          only_pairs || (tolerance == wanted && (is_mild || mean_change(target, before, forces) <= rules.accuracy));
      errors.multipoles = has_settled ? 0 : kErrorOverTolerance * tolerance;
      if (has_settled || tolerance != wanted) break;
      reached = tolerance;
    }
    return cost;
  }

  // Sets the accelerations, unless a cell is missing. Returns false if the walk would meet too many cells.
  bool walk_alone(const Rules& rules, const Cell& target, float tolerance, LeafForces& forces, Errors& errors,
                  double& cost) {
    sources_.start(1, target.centre, [&](int) { return &walk_.root; });
    LeafTarget leaf(rules, target, tolerance);
    const int end = choose_sources(leaf, target, 1, rules.most_cells);
    if (end > rules.most_cells) {  // The missing cells could only add to them, so every server gives up alike.
      missing_.clear();
      cost += kTestCost * end;
      return false;
    }
    if (walk_.observer != nullptr) report_opened_leaves();
    leaf.pick_pairs(sources_, missing_);
    if (missing_.empty()) {
      errors.rounding = leaf.sum_in_doubles(sources_, forces);
      // A multipole, or the sum for a leaf, is only as precise as the pulls that cancel within it.
      const double hidden = rules.keeps_remainders ? leaf.inner_pulls(sources_, sources_.near_list) +
                                                         leaf.inner_pulls(sources_, sources_.open_list)
                                                   : 0;
      for (double& error : errors.rounding) error = std::max(error, hidden) * kRoundingOfATerm;
      if (!rules.keeps_remainders) errors.misplacement = leaf.misplacement(sources_);
    }
    cost += end_leaf(target, end);
    return true;
  }

  // Sets the accelerations, unless a cell is missing. Returns the cost.
  HWY_NOINLINE double sum_directly(const Cell& target, LeafForces& forces, Errors& errors) {
    std::vector<const Cell*> leaves;
    for (std::vector<const Cell*> cells{&walk_.root}; !cells.empty();) {
      const Cell& cell = *cells.back();
      cells.pop_back();
      if (cell.mass == 0) continue;
      if (walk_.observer != nullptr) walk_.observer->opened(cell);
      if (cell.is_stub()) {
        missing_.push_back(&cell);
      } else if (cell.is_leaf) {
        leaves.push_back(&cell);
      } else {
        cells.insert(cells.end(), {cell.children + 1, cell.children});
      }
    }
    if (!missing_.empty()) return 0;
    DirectSum sum(walk_.rules, target);
    for (const Cell* leaf : leaves) sum.add(*leaf);
    errors = {.rounding = sum.finish(forces)};
    return kDirectPairsCost * static_cast<double>(leaves.size());
  }

  HWY_INLINE int open(const Cell& target, int end) {
    return sources_.open(end, target.centre, missing_, walk_.observer);
  }

  // Moves the passed sources out of the queue, which the lanes are about to use. Returns their number.
  int bequeath(DeferredList& deferred_list) const {
    const int count = sources_.passed_list.size;
    if (deferred_list.cell.size() < static_cast<size_t>(count + kLanes)) {
      deferred_list.cell.resize(2 * count + kLanes);
      deferred_list.lanes.resize(2 * count + kLanes);
    }
    for (int i = 0; i < count; ++i) {
      deferred_list.cell[i] = sources_.cell[sources_.passed_list.items[i]];
      deferred_list.lanes[i] = sources_.small[sources_.passed_list.items[i]];
    }
    store(all_ints(0), &deferred_list.lanes[count]);
    return count;
  }

  // Puts one lane's part of a deferred list at the start of the queue. Returns its size.
  HWY_INLINE int claim(const DeferredList& deferred_list, int count, int lane, const Cell& target) {
    List places{sources_.far_list.items, 0};
    const int32_t* lanes = deferred_list.lanes.data();
    for (int i = 0; i < count; i += kWidth)
      append_nonzero(places, counting_from(i), load(lanes + i) & all_ints(1 << lane));
    const Cell* const* from = deferred_list.cell.data();
    sources_.start(places.size, target.centre, [=](int i) { return from[places.items[i]]; });
    return places.size;
  }

  Job job_for(const Cell& target, const ParentState& parent_state) const {
    return {&target,
            {sources_.cell, sources_.cell + parent_state.sources},
            parent_state.expansion,
            parent_state.tolerance,
            parent_state.pulls,
            parent_state.inner_pulls,
            parent_state.misplacement};
  }

  void stall(const Cell& target, const ParentState& parent_state) {
    result_.stalled.push_back({job_for(target, parent_state), std::exchange(missing_, {})});
  }

  void report(const Packet& packet) const {
    for (int lane = 0; lane < packet.count(); ++lane) {
      for (const int32_t i : std::span<const int32_t>(sources_.far_list)) {
        if (sources_.far[i] >> lane & 1) walk_.observer->met(packet.cell(lane), *sources_.cell[i]);
      }
      for (const int32_t i : std::span<const int32_t>(sources_.near_list)) {
        if (sources_.near[i] >> lane & 1) walk_.observer->met(packet.cell(lane), *sources_.cell[i]);
      }
    }
  }

  void report(const Cell& leaf) const {
    for (const std::span<const int32_t> list : {sources_.far_list, sources_.near_list, sources_.passed_list}) {
      for (const int32_t i : list) walk_.observer->met(leaf, *sources_.cell[i]);
    }
    report_opened_leaves();
  }

  void report_opened_leaves() const {
    for (const int32_t i : std::span<const int32_t>(sources_.passed_list)) walk_.observer->opened(*sources_.cell[i]);
  }

  const Walk& walk_;
  WalkMemory& memory_;
  Sources sources_;
  std::vector<const Cell*> missing_;
  JobResult result_;
};

}  // namespace

JobResult run_job_here(const Walk& walk, const Job& job, WalkMemory& memory) { return Walker(walk, memory).run(job); }

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace driftwell::fmm {

HWY_EXPORT(run_job_here);

Job root_job(const Cell& root) { return {&root, {&root}}; }

JobResult run_job(const Walk& walk, const Job& job, WalkMemory& memory) {
  return HWY_DYNAMIC_DISPATCH(run_job_here)(walk, job, memory);
}

}  // namespace driftwell::fmm
#endif
