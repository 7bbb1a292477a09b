// Lets the particles of a wide, sparse leaf act on a packet's expansions one by one (P2L), in large runs from physics
// version 13 on.
//
// A disc or a satellite of light particles lies among the leaves of a coarse halo, whose multipoles it must refuse. A
// leaf cannot be opened, so each of the thousands of small leaves would meet each of those as pairs.
#if defined(DRIFTWELL_GRAVITY_WIDE_LEAVES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_WIDE_LEAVES_INL_H
#undef DRIFTWELL_GRAVITY_WIDE_LEAVES_INL_H
#else
#define DRIFTWELL_GRAVITY_WIDE_LEAVES_INL_H
#endif

#include "gravity/walk/packet-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

class WideLeaves {
 public:
  // A source leaf, and the lanes that have accepted all its particles.
  struct Accepted {
    const Cell* leaf;
    int32_t lanes;
  };

  // The packet must have judged all of its `end` sources. Accepted particles join the queue and its lists as cells of
  // no size, which last until the next packet's. Leaves that are hollow are noted.
  HWY_INLINE WideLeaves(const Walk& walk, const Cell& target, const Packet& packet, Sources& sources, int end,
                        std::deque<Cell>& points, std::vector<const Cell*>& missing)
      : packet_(packet), sources_(sources), points_(points), first_point_(end), end_(end) {
    if (!walk.rules.bounds_errors || !walk.rules.has_shortcuts || target.is_upper) return;
    float least_radius = INFINITY;
    for (int lane = 0; lane < packet.count(); ++lane) least_radius = std::min(least_radius, packet.cell(lane).radius);
    for (int k = 0; k < sources.passed_list.size; ++k) {
      const int32_t i = sources.passed_list.items[k];
      const Cell& source = *sources.cell[i];
      if (source.radius > kRatioOfWideLeaves * least_radius && source.is_leaf) [[unlikely]]
        offer(target, i, walk.observer, missing);
    }
  }

  int end() const { return end_; }  // Of the queue.
  bool is_point(int32_t place) const { return place >= first_point_; }
  std::span<const Accepted> accepted() const { return accepted_; }

 private:
  // A leaf's particles cost a packet about as much as they cost six leaves as pairs.
  static constexpr int kFewestParticlesToPay = 6 * kLanes;

  bool pays_for(uint32_t lanes) const {
    int particles = 0;
    for (; lanes != 0; lanes &= lanes - 1) particles += packet_.cell(std::countr_zero(lanes)).count;
    return particles >= kFewestParticlesToPay;
  }

  HWY_NOINLINE void offer(const Cell& target, int32_t i, WalkObserver* observer, std::vector<const Cell*>& missing) {
    const Cell& leaf = *sources_.cell[i];
    int32_t lanes = 0;
    for (int lane = 0; lane < packet_.count(); ++lane)
      lanes |= leaf.radius > kRatioOfWideLeaves * packet_.cell(lane).radius ? 1 << lane : 0;
    lanes &= sources_.small[i];
    if (!pays_for(lanes)) return;
    if (observer != nullptr) observer->opened(leaf);
    if (leaf.is_stub()) return missing.push_back(&leaf);

    const int end = append_particles(leaf, target.centre);
    packet_.judge(sources_, end_, end);
    for (int k = end_; k < end; ++k) lanes &= sources_.far[k];
    if (!pays_for(lanes)) return;
    for (int k = end_; k < end; ++k) {
      sources_.near[k] &= lanes;
      sources_.far[k] = lanes ^ sources_.near[k];
      if (sources_.far[k] != 0) sources_.far_list.items[sources_.far_list.size++] = k;
      if (sources_.near[k] != 0) sources_.near_list.items[sources_.near_list.size++] = k;
    }
    sources_.small[i] ^= lanes;
    accepted_.push_back({&leaf, lanes});
    end_ = end;
  }

  // Puts those that have mass after the end of the queue, and returns where they end.
  int append_particles(const Cell& leaf, const GridVector& origin) {
    sources_.reserve(end_ + kLanes);
    points_.resize(std::max<size_t>(points_.size(), end_ - first_point_ + kLanes));
    const std::array position{exact_positions(leaf, 0), exact_positions(leaf, 1), exact_positions(leaf, 2)};
    int end = end_;
    for (int j = 0; j < leaf.count; ++j) {
      if (!(leaf.leaf->mass[j] > 0)) continue;
      Cell& point = points_[end - first_point_];
      point.centre = {position[0][j], position[1][j], position[2][j]};
      point.mass = leaf.leaf->mass[j];
      point.finest = point.widest = leaf.widest;
      sources_.put(end++, &point, origin);
    }
    return end;
  }

  const Packet& packet_;
  Sources& sources_;
  std::deque<Cell>& points_;
  int first_point_;  // Its place in the queue.
  int end_;
  std::vector<Accepted> accepted_;
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
