// The queue of source cells that a packet or a leaf works through, breadth first.
#if defined(DRIFTWELL_GRAVITY_SOURCES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DRIFTWELL_GRAVITY_SOURCES_INL_H
#undef DRIFTWELL_GRAVITY_SOURCES_INL_H
#else
#define DRIFTWELL_GRAVITY_SOURCES_INL_H
#endif

#include <optional>
#include <span>

#include "gravity/lanes-inl.h"
#include "gravity/walk/pipeline-inl.h"
#include "gravity/walk/walk.h"

HWY_BEFORE_NAMESPACE();
namespace driftwell::fmm::HWY_NAMESPACE {

using Losses = std::optional<Floats3>;  // See Sources::from_centre_of_mass.

struct List {
  int32_t* items;
  int size;

  operator std::span<const int32_t>() const { return {items, static_cast<size_t>(size)}; }
};

// Plain pointers into a SourceColumns, which the compiler can keep in registers.
class Sources {
 public:
  const Cell** cell;
  std::array<float, 4>*place, *remainder;
  int32_t *lanes, *far, *near, *small;

  List far_list{};     // Accepted outside the softening.
  List near_list{};    // Accepted inside it.
  List passed_list{};  // Left to the next stage: a packet's lanes, or a leaf's particles.
  List open_list{};    // To be replaced by their children. Then, the passed leaves that need the exact kernel,
  List fast_list{};    // and those that do not, but for the target itself.

  Sources(const Rules& rules, SourceColumns& columns) : columns_(columns), compact_(rules.compact) {
    point_at_columns();
  }

  // Makes room for this many sources, and a vector more.
  HWY_INLINE void reserve(size_t count) {
    if (count + kLanes > columns_.cell.size()) [[unlikely]]
      grow(2 * count + kLanes);
  }

  // Starts the queue of a target with this centre, from `source_at(0)` to `source_at(count - 1)`.
  template <class SourceAt>
  HWY_INLINE void start(int count, const GridVector origin, const SourceAt& source_at) {
    reserve(count);
    far_list.size = near_list.size = passed_list.size = 0;
    const Sources queue = *this;
    for (int i = 0; i < count; ++i) queue.put(i, source_at(i), origin);
  }

  // A loop fills the lists of a copy, whose sizes stay in registers.
  HWY_INLINE void take_sizes_from(const Sources& copy) {
    far_list.size = copy.far_list.size;
    near_list.size = copy.near_list.size;
    passed_list.size = copy.passed_list.size;
    open_list.size = copy.open_list.size;
  }

  // Only a source that acts as a multipole needs its remainder.
  HWY_INLINE void find_remainders(std::span<const int32_t> list, const GridVector origin) const {
    const Cell* const* cells = cell;
    std::array<float, 4>* out = remainder;
#if HWY_TARGET <= HWY_AVX2
    if (compact_) [[likely]] {
      const std::array<float, 4>* rounded = place;
      for (const int32_t i : list) {
        const auto exact = exact_steps(origin, *cells[i]);
        const auto lost = narrowed(
            exact - hn::PromoteTo(kWideQuad, hn::LoadU(kQuad, rounded[i].data()) * hn::Set(kQuad, 1 / kGridStep)));
        static_assert(offsetof(Cell, quadrupole) ==
                      offsetof(Cell, remainder) + sizeof(Float3));  // It fills the fourth.
        hn::StoreU(lost + hn::LoadU(kQuad, cells[i]->remainder.data()), kQuad, out[i].data());
      }
      return;
    }
#endif
    for (const int32_t i : list) {
      for (int axis = 0; axis < 3; ++axis)
        out[i][axis] = lost_steps(origin[axis], cells[i]->centre[axis]) + cells[i]->remainder[axis];
    }
  }

  // From source i to targets at these offsets.
  HWY_INLINE Floats3 separation(int i, const Floats3& offset) const {
    return {offset[0] - all(place[i][0]), offset[1] - all(place[i][1]), offset[2] - all(place[i][2])};
  }

  // The same for offsets that have been multiplied by `scale`.
  HWY_INLINE Floats3 separation(int i, const Floats3& offset, float scale) const {
    return {fma(all(place[i][0]), -scale, offset[0]), fma(all(place[i][1]), -scale, offset[1]),
            fma(all(place[i][2]), -scale, offset[2])};
  }

  // From the centre of mass of source i to targets at these offsets, which lack `lost` through rounding. The small
  // parts come last, so the result is as precise as a float can be however far both are from the target's centre.
  // That needs `find_remainders` first. Without `lost`, this is the plain separation.
  HWY_INLINE Floats3 from_centre_of_mass(int i, const Floats3& offset, const Losses& lost) const {
    Floats3 d = separation(i, offset);
    if (!lost) return d;
    DW_UNROLL for (int axis = 0; axis < 3; ++axis) d[axis] += fma(all(remainder[i][axis]), -kGridStep, (*lost)[axis]);
    return d;
  }

  // Appends the children of the open list, for the lanes in `lanes`, and returns the new end.
  HWY_INLINE int open(int end, const GridVector origin, std::vector<const Cell*>& missing, WalkObserver* observer) {
    reserve(end + 2 * open_list.size);
    const Sources queue = *this;
    const Cell** cells = cell;
    int32_t* masks = lanes;
    for (const int32_t i : std::span<const int32_t>(open_list)) {
      const Cell* children = cells[i]->children;
      if (observer != nullptr) [[unlikely]]
        observer->opened(*cells[i]);
      if (children == nullptr) [[unlikely]] {
        missing.push_back(cells[i]);
        continue;
      }
      DW_UNROLL for (int line = 0; line < 4; ++line)
          __builtin_prefetch(reinterpret_cast<const char*>(children) + 64 * line);
      queue.put(end, children, origin);
      queue.put(end + 1, children + 1, origin);
      masks[end] = masks[end + 1] = masks[i];
      end += 2;
    }
    open_list.size = 0;
    return end;
  }

  // Sets one place of the queue, for which there must be room.
  HWY_INLINE void put(int i, const Cell* source, const GridVector& origin) const {
    cell[i] = source;
#if HWY_TARGET <= HWY_AVX2
    if (compact_) [[likely]]
      return hn::StoreU(rounded_steps(origin, *source) * hn::Set(kQuad, kGridStep), kQuad, place[i].data());
#endif
    for (int axis = 0; axis < 3; ++axis) place[i][axis] = steps_between(origin[axis], source->centre[axis]) * kGridStep;
  }

 private:
#if HWY_TARGET <= HWY_AVX2
  static constexpr hn::FixedTag<float, 4> kQuad{};
  static constexpr hn::FixedTag<double, 4> kWideQuad{};
  using WideQuad = hn::Vec<decltype(kWideQuad)>;

  // Three axes at once: an integer below 2^51, added to the bits of this double, adds to its value.
  static HWY_INLINE WideQuad exact_steps(const GridVector& origin, const Cell& source) {
    using Words = uint64_t __attribute__((vector_size(32)));
    constexpr double kCarrier = 0x1.8p52;
    constexpr auto kBits = std::bit_cast<uint64_t>(kCarrier);
    const Words shift{kBits - origin[0], kBits - origin[1], kBits - origin[2], kBits}, three{~0UL, ~0UL, ~0UL, 0};
    Words centre;
    std::memcpy(&centre, &source, sizeof centre);
    return {reinterpret_cast<__m256d>((centre & three) + shift) - kCarrier};
  }
  static HWY_INLINE hn::Vec<decltype(kQuad)> narrowed(WideQuad values) { return hn::DemoteTo(kQuad, values); }

  static HWY_INLINE hn::Vec<decltype(kQuad)> rounded_steps(const GridVector& origin, const Cell& source) {
#if HWY_TARGET <= HWY_AVX3
    const __m256i centre = _mm256_load_si256(reinterpret_cast<const __m256i*>(&source));
    return {_mm256_cvtepi64_ps(_mm256_sub_epi64(centre, _mm256_setr_epi64x(origin[0], origin[1], origin[2], 0)))};
#else
    return narrowed(exact_steps(origin, source));
#endif
  }
#endif

  HWY_NOINLINE void grow(size_t size) {
    columns_.cell.resize(size);
    columns_.place.resize(size);
    columns_.remainder.resize(size);
    for (auto* column : {&columns_.lanes, &columns_.far, &columns_.near, &columns_.small}) column->resize(size);
    for (auto& list : columns_.lists) list.resize(size);
    point_at_columns();
  }

  void point_at_columns() {
    cell = columns_.cell.data();
    place = columns_.place.data();
    remainder = columns_.remainder.data();
    lanes = columns_.lanes.data();
    far = columns_.far.data();
    near = columns_.near.data();
    small = columns_.small.data();
    far_list.items = columns_.lists[0].data();
    near_list.items = columns_.lists[1].data();
    passed_list.items = columns_.lists[2].data();
    open_list.items = columns_.lists[3].data();
    fast_list.items = columns_.lists[4].data();
  }

  SourceColumns& columns_;
  bool compact_;
};

// Appends the places at which a mask has any bit.
HWY_INLINE void append_nonzero(List& list, Ints places, Ints masks) {
  list.size += append(places, masks > all_ints(0), list.items + list.size);
}

inline bool needs_far_remainders(const Rules& rules) {
  return rules.keeps_far_remainders || (rules.keeps_remainders && rules.precise);
}

// Without remainders: how far a source may be from where it acts, if floats of this length go into its separation.
inline float rounding_of_places(float length) { return 0.5F * kGridStep + 0x1p-25F * length; }

// The sum of the sizes of the pulls of a source's particles inside a kernel, roughly. Its monopole would not show those
// that cancel about its centre. `square` is the squared distance to that.
HWY_INLINE Floats inner_pulls_of(const Rules& rules, const Cell& source, Floats square, Floats size) {
  const float extent = source.radius > 0 ? source.variance / source.radius : 0;  // At most the mean distance.
  square += all(extent * extent);
  const Floats softened = fma(size * size, rules.plummer ? 1 : kSplineAsPlummer, square);
  return times_inverse_root_cubed(hn::Sqrt(square) * all(source.mass * kInverseRootCubedUnit), softened);
}

// See kRatioOfSharedErrors.
HWY_INLINE Floats sharing(Floats unlimited) { return hn::Min(hn::Max(unlimited, all(1)), all(kMostForSharedErrors)); }

// The softened core of a source counts only if it outweighs the target's heaviest particle this many times. Otherwise
// it might be mostly that particle, whose potential would then drown in its own.
constexpr float kMinMassForCore = 4;

}  // namespace driftwell::fmm::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
