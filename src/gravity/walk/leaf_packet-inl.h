// The last stage of the walk for the ordinary leaves of one packet, in large runs from physics version 13 on. It does
// what `LeafTarget` does for one leaf, and sooner: all stay in the packet's frame and share its queue, their tests take
// a vector of sources at a time, and their pairs get the lean kernel. A leaf that turns out to be awkward, through a
// blurred pair or pulls that cancel, begins again as a `LeafTarget`.
#if defined(DRIFTWELL_GRAVITY_LEAF_PACKET_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_LEAF_PACKET_INL_H
#undef DRIFTWELL_GRAVITY_LEAF_PACKET_INL_H
#else
#define DRIFTWELL_GRAVITY_LEAF_PACKET_INL_H
#endif

#include "gravity/walk/leaf_sources-inl.h"
#include "gravity/walk/lean_pairs-inl.h"
#include "gravity/walk/packet-inl.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

class LeafPacket {
 public:
  // How a source acts on a leaf: as a multipole outside or inside the softening, or by one of two pair kernels.
  enum Kind { kFar, kNear, kLean, kFast, kKinds };

  // The packet must have judged all of its `end` sources. Until the leaves are finished, they must stay in the queue.
  HWY_INLINE LeafPacket(const Walk& walk, const Cell& target, const Packet& packet, Sources& sources, int end,
                        NeighbourColumns& columns)
      : rules_(walk.rules),
        observer_(walk.observer),
        target_(target),
        packet_(packet),
        sources_(sources),
        columns_(columns),
        size_(rules_.kernel_size[target.widest]),
        end_(end) {
    static_assert(std::tuple_size_v<decltype(columns.lists)> == kKinds);
    if (!rules_.has_leaf_packets || target.is_upper || target.finest != target.widest) return;
    const float least_radius = std::max(kLeastShareOfRadius * target.radius, kLeastRadius);
    for (int lane = 0; lane < packet.count(); ++lane)
      lanes_ |= packet.cell(lane).is_leaf && packet.cell(lane).radius > least_radius ? 1U << lane : 0;
  }

  uint32_t lanes() const { return lanes_; }  // Those that it takes.

  // Decides how each source acts on each leaf, and notes those that are hollow.
  HWY_NOINLINE void choose_sources(std::vector<const Cell*>& missing) {
    const List passed = sources_.passed_list;
    make_room(passed.size);
    const int32_t* masks = sources_.small;
    describe(0, passed.size, [=](int k) { return std::pair(passed.items[k], masks[passed.items[k]]); });
    shared_ = passed.size;
    for (uint32_t rest = lanes_; rest != 0; rest &= rest - 1) choose_for(std::countr_zero(rest), missing);
  }

  List list(int lane, Kind kind) const {
    return {columns_.lists[kind].data() + leaves_[lane].begin[kind],
            leaves_[lane].end[kind] - leaves_[lane].begin[kind]};
  }
  int tests(int lane) const { return leaves_[lane].tests; }
  bool has_fast_self(int lane) const { return leaves_[lane].self == kFast; }

  // Returns false if a pair may be blurred. The result is then void.
  HWY_NOINLINE bool finish(int lane, const DeferredList& deferred_list, LeafForces& result) {
    const Cell& leaf = packet_.cell(lane);
    LeafPulls pulls = start_pulls(lane);
    List close{sources_.open_list.items, 0};
    if (list(lane, kLean).size > 0)
      is_in_spline(leaf) ? add_pairs_in_spline(lane, pulls) : add_pairs_outside(lane, close, pulls);
    const Floats bias = all(is_in_spline(leaf) ? LeanLaw::kBiasInSpline : LeanLaw::kBiasOutside);
    LeafPulls errors;
    DW_UNROLL for (int part = 0; part < kLanes / kWidth; ++part) {
      errors[part] = {pulls[part].psi * all(kBiasOfPotential), scaled(pulls[part].outward, bias)};
    }
    if (!add_the_rest(lane, close, deferred_list, pulls, result)) return false;
    if (are_small(leaf, errors, result)) [[likely]]
      return true;
    do_without_lean_pairs(lane);
    pulls = start_pulls(lane);
    return add_the_rest(lane, {}, deferred_list, pulls, result);
  }

  // The sum of the sizes of the pulls on a leaf from inside the softening, and a bound that may only spare work.
  float inner_pulls(int lane) const {
    const Cell& leaf = packet_.cell(lane);
    float sum = has_fast_self(lane) ? hn::GetLane(inner_pulls_of(rules_, leaf, all(0), all(size_))) : 0;
    for (const Kind kind : {kNear, kLean, kFast})
      sum += inner_pulls_on(rules_, leaf, packet_.offset(lane), sources_, list(lane, kind));
    return sum;
  }
  float bound_of_inner_pulls(int lane) const { return leaves_[lane].bound_of_inner_pulls; }

 private:
  // A smaller leaf would be blurred in the packet's frame, or would need the remainders of its sources.
  static constexpr float kLeastShareOfRadius = 0x1p-5F;
  static constexpr float kLeastRadius = 0x1p14F * kGridStep;
  // In radii of the packet. The offsets of a wider source are too coarse for the lean kernel.
  static constexpr float kWidestLeanSource = 7;

  // In kernel sizes. A smaller leaf meets only the inside of the spline as pairs, where the law's potential is biased.
  static constexpr float kLeastRadiusInSpline = 0.6F;

  // Of the lean law's potential, as measured in a leaf that holds parts of two compact clumps.
  static constexpr float kBiasOfPotential = 0.07F;

  // Times the accuracy. See `are_small`.
  static constexpr float kNotableError = 4, kLargeError = 16;

  // A source's *tag* is its place in the queue, and these.
  static constexpr int32_t kPlaceBits = (1 << 27) - 1;
  static constexpr int32_t kHasCore = 1 << 27;  // See kMinMassForCore.
  static constexpr int32_t kIsWider = 1 << 28;  // In its softening.
  static constexpr int32_t kIsOdd = 1 << 29;    // It cannot get the lean kernel.
  static constexpr int32_t kNoSource = INT32_MIN;

  struct LeafLists {
    std::array<int, kKinds> begin, end;
    int tests;
    Kind self;  // How it meets its own particles, or kKinds if it does not.
    float bound_of_inner_pulls;
  };

  HWY_INLINE LeafPulls start_pulls(int lane) const {
    LeafPulls pulls;
    DW_UNROLL for (int first = 0; first < kLanes; first += kWidth) pulls[first / kWidth] =
        start_pull(rules_, packet_.cell(lane), leaves_[lane].self != kKinds, first);
    return pulls;
  }

  // Adds all but the lean pairs. Returns whether the others were clear of the blur.
  HWY_NOINLINE bool add_the_rest(int lane, List close, const DeferredList& deferred_list, LeafPulls& pulls,
                                 LeafForces& result) const {
    const Cell& leaf = packet_.cell(lane);
    const Float3 centre = packet_.offset(lane);
    bool is_clear = true;
    const Pairs fast{list(lane, kFast), has_fast_self(lane)};
    for (int first = 0; first < leaf.count; first += kWidth) {
      Pull& pull = pulls[first / kWidth];
      Floats3 offset = load(leaf.leaf->offset, first);
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) offset[axis] += all(centre[axis]);
      add_far_cells<true>(rules_, sources_, list(lane, kFar), offset, {}, pull);
      if (list(lane, kNear).size > 0) add_near_cells(rules_, leaf, sources_, list(lane, kNear), offset, {}, pull);
      for (const int32_t i : std::span<const int32_t>(close)) {
        const Mask lanes = mask_of(sources_.lanes[i] >> first);
        if (!hn::AllFalse(kFloats, lanes))
          is_clear &= add_close_pairs(rules_, leaf, sources_, i, offset, target_.radius, lanes, pull);
      }
      if (fast.others.size > 0 || fast.has_self)
        is_clear &= add_pairs<true>(rules_, leaf, sources_, fast, offset, target_.radius, first, pull);
      finish_pull(leaf, {deferred_list, lane, packet_.scale()}, pull, first, result);
    }
    return is_clear;
  }

  // The errors of the lean law cancel where the sources lie all around, and so do their pulls. Those of a compact
  // clump do not. So the law must not give much of the force on several particles, or nearly all of it on any, or much
  // of any potential.
  HWY_INLINE bool are_small(const Cell& leaf, const LeafPulls& errors, const LeafForces& forces) const {
    uint32_t notable = 0, large = 0;
    for (int first = 0; first < leaf.count; first += kWidth) {
      const auto size_of = [](const Floats3& v) DW_STAGE { return hn::Abs(v[0]) + hn::Abs(v[1]) + hn::Abs(v[2]); };
      const Floats error = size_of(errors[first / kWidth].outward);
      const Floats force = size_of({load(&forces[0][first]), load(&forces[1][first]), load(&forces[2][first])});
      notable |= bits_of(error > force * all(kNotableError * rules_.accuracy)) << first;
      large |= bits_of(error > force * all(kLargeError * rules_.accuracy)) << first;
      const Floats depth = hn::Neg(load(&forces[3][first]));
      large |= bits_of(errors[first / kWidth].psi > depth * all(kNotableError * rules_.accuracy)) << first;
    }
    const uint32_t used = (1U << leaf.count) - 1;
    return (large & used) == 0 && 4 * std::popcount(notable & used) <= leaf.count;
  }

  // Gives all of the leaf's pairs to the fast kernel.
  HWY_NOINLINE void do_without_lean_pairs(int lane) {
    LeafLists& lists = leaves_[lane];
    std::vector<int32_t>& fast = columns_.lists[kFast];
    const int begin = used_[kFast];
    fast.resize(std::max<size_t>(fast.size(), begin + lists.tests));
    for (const Kind kind : {kLean, kFast}) {
      for (const int32_t i : std::span<const int32_t>(list(lane, kind))) {
        if (sources_.cell[i] != &packet_.cell(lane)) fast[used_[kFast]++] = i;
      }
      lists.end[kind] = lists.begin[kind];
    }
    lists.begin[kFast] = begin;
    lists.end[kFast] = used_[kFast];
    if (lists.self != kKinds) lists.self = kFast;
  }

  bool is_in_spline(const Cell& leaf) const { return !rules_.plummer && leaf.radius <= kRadiusForNewton * size_; }

  HWY_INLINE void make_room(size_t count) {
    if (count + kLanes <= columns_.tag.size()) [[likely]]
      return;
    columns_.resize(2 * count + kLanes);
  }

  // Fills the columns from `first` on. `source_at(k)` gives a place in the queue, and the lanes that have that source.
  template <class SourceAt>
  HWY_INLINE void describe(int first, int count, const SourceAt& source_at) {
    const float blur = 4 * kBlur * target_.radius;
    const float widest = kWidestLeanSource * target_.radius;
    const uint8_t own_class = target_.widest;
    const Cell* const* cells = sources_.cell;
    const std::array<float, 4>* places = sources_.place;
    float *x = columns_.place[0].data() + first, *y = columns_.place[1].data() + first,
          *z = columns_.place[2].data() + first, *reach = columns_.reach.data() + first,
          *error_size = columns_.error_size.data() + first, *mass = columns_.mass.data() + first,
          *loads = columns_.load.data() + first;
    int32_t *tags = columns_.tag.data() + first, *lanes = columns_.lanes.data() + first;
    for (int k = 0; k < count; ++k) {
      const auto [i, mask] = source_at(k);
      const Cell& cell = *cells[i];
      const auto* below = reinterpret_cast<const char*>(cell.leaf);
      DW_UNROLL for (int line = 0; line < 4; ++line) __builtin_prefetch(below + 64 * line, 0, 2);
      x[k] = places[i][0];
      y[k] = places[i][1];
      z[k] = places[i][2];
      reach[k] = cell.radius + blur;
      error_size[k] = cell.error_size;
      mass[k] = cell.mass;
      loads[k] = load_of(cell);
      tags[k] = i | (!cell.is_leaf | (below == nullptr) | (cell.radius > widest) ? kIsOdd : 0);
      lanes[k] = cell.mass > 0 ? mask : 0;
      if (cell.widest > own_class) [[unlikely]] {
        tags[k] |= kIsWider | kIsOdd;
        if (cell.finest == cell.widest) continue;
        reach[k] = std::max(reach[k], rules_.kernel_size[cell.widest] * rules_.clearance + cell.radius);
        mass[k] = 0;  // So that it has no core.
      }
    }
    store(all_ints(0), lanes + count);
  }

  // With D the least distance to a particle, or the core's size if that is more, a source is accepted if
  //   m <r^3>_s < tolerance ((D^2 - r_s^2) / sharing)^(5/2).
  HWY_INLINE void choose_for(int lane, std::vector<const Cell*>& missing) {
    const Cell& leaf = packet_.cell(lane);
    LeafLists& lists = leaves_[lane];
    lists.begin = lists.end = used_;
    lists.tests = 0;
    lists.self = kKinds;
    float close_load = 0;
    // The children of the sources that this leaf opens follow the shared ones in the columns.
    for (int first = 0, count = shared_; count > 0; first = shared_) {
      const int tests = select(lane, first, count);
      lists.tests += tests;
      for (int kind = 0; kind < kKinds; ++kind) {
        if (columns_.lists[kind].size() < static_cast<size_t>(lists.end[kind] + tests + 2 * kLanes)) [[unlikely]]
          columns_.lists[kind].resize(2 * (lists.end[kind] + tests + kLanes));
      }
      const List odd = judge(lane, tests, close_load);
      for (const int32_t i : std::span<const int32_t>(odd)) place_odd(lane, i, missing);
      if (sources_.open_list.size == 0) break;
      const int begin = std::exchange(end_, sources_.open(end_, target_.centre, missing, observer_));
      DW_CHECK(end_ <= kPlaceBits);
      count = end_ - begin;
      make_room(shared_ + kLanes + count);
      describe(shared_ + kLanes, count, [=](int k) { return std::pair(begin + k, 1 << lane); });
    }
    lists.bound_of_inner_pulls = inner_pulls_at_most(rules_, leaf, close_load);
    used_ = lists.end;
  }

  // Copies the sources that a leaf has, with the squared distance that each needs. Returns their number.
  HWY_INLINE int select(int lane, int first, int count) const {
    const Floats error_factor =
        all(1 / rough_two_fifths_power(rules_.lower.octupole_share_for_particles * packet_.tolerance(lane)));
    const Floats least_mass = all(kMinMassForCore * packet_.cell(lane).heaviest);
    const Floats per_radius = all(sharing_per_radius(packet_.cell(lane).radius));
    if (first > 0) first += kLanes;
    const float *x = columns_.place[0].data(), *y = columns_.place[1].data(), *z = columns_.place[2].data(),
                *reach = columns_.reach.data(), *error_size = columns_.error_size.data(), *mass = columns_.mass.data(),
                *loads = columns_.load.data();
    const int32_t *tags = columns_.tag.data(), *lanes = columns_.lanes.data();
    std::array<int32_t*, NeighbourColumns::kSelected> to;
    DW_UNROLL for (size_t k = 0; k < to.size(); ++k) to[k] = columns_.selected[k].data();
    int size = 0;
    for (int k = first; k < first + count; k += kWidth) {
      const auto has = hn::TestBit(load(lanes + k), all_ints(1 << lane));
      const Floats radius = load(reach + k);
      const Floats needed = fma(load(error_size + k) * error_factor, sharing(radius * per_radius), radius * radius);
      const Ints tag =
          load(tags + k) | hn::IfThenElseZero(hn::RebindMask(kInts, load(mass + k) > least_mass), all_ints(kHasCore));
      const Floats values[] = {load(x + k), load(y + k), load(z + k), needed, load(loads + k)};
      DW_UNROLL for (int column = 0; column < 5; ++column)
          append(hn::BitCast(kInts, values[column]), has, to[column] + size);
      size += append(tag, has, to[5] + size);
    }
    store(all_ints(kNoSource), to[5] + size);
    return size;
  }

  // Puts the selected sources on the leaf's lists. Returns the refused ones that need a closer look.
  HWY_INLINE List judge(int lane, int count, float& close_load) {
    const Cell& leaf = packet_.cell(lane);
    const Float3 centre = packet_.offset(lane);
    alignas(64) std::array<Lanes<float>, 4> particles;  // -2 o, and o.o.
    DW_UNROLL for (int first = 0; first < kLanes; first += kWidth) {
      const Floats3 offset = load(leaf.leaf->offset, first);
      DW_UNROLL for (int axis = 0; axis < 3; ++axis) store(offset[axis] * all(-2), &particles[axis][first]);
      store(dot(offset, offset), &particles[3][first]);
    }
    const float size2 = size_ * size_, tolerance = packet_.tolerance(lane);
    const Floats core = all(size2 * rules_.core * rules_.core), softened = all(rules_.plummer ? INFINITY : size2);
    const Floats most_load = all(most_lean_load(leaf, tolerance));
    std::array<const int32_t*, NeighbourColumns::kSelected> from;
    DW_UNROLL for (size_t k = 0; k < from.size(); ++k) from[k] = columns_.selected[k].data();
    List lists[kFast], odd{columns_.odd.data(), 0};
    DW_UNROLL for (int kind = 0; kind < kFast; ++kind)
        lists[kind] = {columns_.lists[kind].data(), leaves_[lane].end[kind]};
    Floats close = all(0);
    for (int k = 0; k < count; k += kWidth) {
      std::atomic_signal_fence(std::memory_order_seq_cst);  // Loading a particle again is quicker than keeping it.
      const auto column = [&](int which) DW_STAGE { return hn::BitCast(kFloats, load(from[which] + k)); };
      const Floats3 s{column(0) - all(centre[0]), column(1) - all(centre[1]), column(2) - all(centre[2])};
      Floats least[2];
      DW_UNROLL for (int j = 0; j < kLanes; ++j) {
        const Floats part =
            fma(s[0], particles[0][j], fma(s[1], particles[1][j], fma(s[2], particles[2][j], all(particles[3][j]))));
        least[j % 2] = j < 2 ? part : hn::Min(least[j % 2], part);
      }
      const Ints tag = load(from[5] + k), places = tag & all_ints(kPlaceBits);
      const auto has = [&](int32_t flag) DW_STAGE { return hn::RebindMask(kFloats, hn::TestBit(tag, all_ints(flag))); };
      const Floats square = dot(s, s), nearest = hn::Min(least[0], least[1]) + square, loads = column(4);
      const Mask exists = hn::Not(has(kNoSource));
      const Mask refused = hn::And(exists, hn::IfThenElse(has(kHasCore), hn::Max(nearest, core), nearest) <= column(3));
      const Mask accepted = hn::AndNot(refused, exists), inside = hn::Or(nearest < softened, has(kIsWider));
      const Mask is_odd = hn::And(refused, hn::Or(hn::Or(has(kIsOdd), square == all(0)), loads >= most_load));
      const auto put = [&](List& list, Mask chosen) DW_STAGE {
        list.size += append(places, hn::RebindMask(kInts, chosen), list.items + list.size);
      };
      put(lists[kFar], hn::AndNot(inside, accepted));
      put(lists[kNear], hn::And(inside, accepted));
      put(lists[kLean], hn::AndNot(is_odd, refused));
      put(odd, is_odd);
      close += hn::IfThenElseZero(hn::And(exists, hn::Or(square < all(1.01F * size2), has(kIsWider))), loads);
    }
    DW_UNROLL for (int kind = 0; kind < kFast; ++kind) leaves_[lane].end[kind] = lists[kind].size;
    close_load += hn::GetLane(hn::SumOfLanes(kFloats, close));
    return odd;
  }

  // A source gets the lean law if its load is below this.
  HWY_INLINE float most_lean_load(const Cell& leaf, float tolerance) const {
    if (!is_in_spline(leaf)) return INFINITY;
    return leaf.radius > kLeastRadiusInSpline * size_ ? tolerance * size_ * size_ / LeanLaw::kErrorInSpline : 0;
  }

  HWY_INLINE void place_odd(int lane, int32_t i, std::vector<const Cell*>& missing) {
    const Cell &source = *sources_.cell[i], &leaf = packet_.cell(lane);
    LeafLists& lists = leaves_[lane];
    if (&source == &leaf) [[likely]] {
      lists.self = is_in_spline(leaf) && load_of(leaf) < most_lean_load(leaf, packet_.tolerance(lane)) ? kLean : kFast;
      if (lists.self == kLean) columns_.lists[kLean][lists.end[kLean]++] = i;
    } else if (!source.is_leaf) {
      sources_.open_list.items[sources_.open_list.size++] = i;
    } else if (source.leaf == nullptr) {
      missing.push_back(&source);
    } else {
      columns_.lists[kFast][lists.end[kFast]++] = i;
    }
  }

  HWY_NOINLINE void add_pairs_in_spline(int lane, LeafPulls& pulls) const {
    LeanSum<true> sum(rules_, packet_.cell(lane), packet_.offset(lane));
    sum.add(
        sources_, list(lane, kLean), [](const Cell&) { return 0.F; }, [](int32_t, uint32_t) {});
    if (leaves_[lane].self == kLean) sum.forget_own_depths();
    sum.add_to(pulls);
  }

  // Outside the spline, the law's error for the nearest pair must be within the tolerance.
  // Lanes in which it is not are left to the fast kernel: the source joins `close`, with them as its mask.
  HWY_NOINLINE void add_pairs_outside(int lane, List& close, LeafPulls& pulls) const {
    const Cell& leaf = packet_.cell(lane);
    // Nearer than 1/64 of the radius, the rounding of the squared distance would show.
    const float least = std::max(rules_.plummer ? 0 : size_, leaf.radius / 64);
    const float floor = std::max(least * least, clear_of_blur((1 + kWidestLeanSource) * target_.radius));
    const float square_per_load = LeanLaw::kErrorOutside / packet_.tolerance(lane);
    LeanSum<false> sum(rules_, leaf, packet_.offset(lane));
    sum.add(
        sources_, list(lane, kLean),
        [=](const Cell& source) { return std::max(floor, load_of(source) * square_per_load); },
        [&](int32_t i, uint32_t lanes) DW_STAGE {
          close.items[close.size++] = i;
          sources_.lanes[i] = static_cast<int32_t>(lanes);
        });
    sum.add_to(pulls);
  }

  const Rules& rules_;
  WalkObserver* observer_;
  const Cell& target_;
  const Packet& packet_;
  Sources& sources_;
  NeighbourColumns& columns_;
  float size_;
  int end_;         // Of the queue.
  int shared_ = 0;  // How many sources the packet has passed.
  uint32_t lanes_ = 0;
  std::array<int, kKinds> used_{};  // Of each list, by the leaves so far.
  Lanes<LeafLists> leaves_;
};

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
