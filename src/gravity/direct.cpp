#include "gravity/direct.h"

#include <tbb/parallel_for.h>

#include <algorithm>

#include "gravity/rules.h"
#include "gravity/simd.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "gravity/direct.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace driftwell::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::CappedTag<double, 8> kDoubles;
constexpr size_t kWidth = hn::MaxLanes(kDoubles);
using Doubles = hn::Vec<decltype(kDoubles)>;

HWY_INLINE Doubles all(double value) { return hn::Set(kDoubles, value); }

// The halves of a coordinate are exact as doubles, so a difference is rounded only once.
double high_half(int64_t coordinate) { return static_cast<double>(coordinate & ~int64_t{UINT32_MAX}); }
double low_half(int64_t coordinate) { return static_cast<double>(coordinate & UINT32_MAX); }

// For a unit mass: minus the potential, and the acceleration over the separation.
struct Pair {
  Doubles depth;
  Doubles strength;
};

HWY_INLINE Pair newtonian(Doubles square) {
  const Doubles depth = all(1) / hn::Sqrt(square);
  return {depth, depth * depth * depth};
}

HWY_INLINE Pair spline(Doubles square, Doubles reach) {
  const Pair far = newtonian(square);
  const auto inside = square < reach * reach;
  if (hn::AllFalse(kDoubles, inside)) return far;
  const Doubles w = all(1) / reach, w3 = w * w * w, u = hn::Sqrt(square) * w, u2 = u * u;
  const Pair core{(all(2.8) - u2 * (all(16. / 3) + u2 * (all(6.4) * u - all(9.6)))) * w,
                  (all(32. / 3) + u2 * (all(32) * u - all(38.4))) * w3};
  const Pair rim{
      (all(3.2) - u2 * (all(32. / 3) + u * (all(-16) + u * (all(9.6) - all(32. / 15) * u)))) * w -
          far.depth * all(1. / 15),
      (all(64. / 3) + u * (all(-48) + u * (all(38.4) - all(32. / 3) * u))) * w3 - far.strength * all(1. / 15)};
  const auto in_core = u < all(0.5);
  return {hn::IfThenElse(inside, hn::IfThenElse(in_core, core.depth, rim.depth), far.depth),
          hn::IfThenElse(inside, hn::IfThenElse(in_core, core.strength, rim.strength), far.strength)};
}

// One vector of probes. Lengths are in grid steps.
class ProbeLanes {
 public:
  ProbeLanes(const Physics& physics, std::span<const Probe> probes) : physics_(physics), count_(probes.size()) {
    for (size_t lane = 0; lane < kWidth; ++lane) {
      const Probe& probe = probes[std::min(lane, count_ - 1)];
      for (int axis = 0; axis < 3; ++axis) {
        high_[axis][lane] = high_half(probe.position[axis]);
        low_[axis][lane] = low_half(probe.position[axis]);
      }
      softening_[lane] = probe.softening / physics.grid.position_unit;
      id_[lane] = probe.id.value_or(0);
      has_id_[lane] = probe.id ? UINT64_MAX : 0;
    }
  }

  void sum(const Particles& sources, Field* fields) const {
    const double inverse_unit = 1 / physics_.grid.position_unit;
    Doubles sums[4] = {all(0), all(0), all(0), all(0)};
    for (size_t j = 0; j < sources.size(); ++j) {
      Doubles terms[4];
      find_terms(sources, j, inverse_unit, terms);
      for (int axis = 0; axis < 3; ++axis) sums[axis] += terms[axis];
      sums[3] -= terms[3];
    }
    double lanes[4][kWidth];
    const double potential_unit = physics_.G * inverse_unit;
    for (int i = 0; i < 4; ++i)
      hn::StoreU(sums[i] * all(potential_unit) * all(i < 3 ? inverse_unit : 1), kDoubles, lanes[i]);
    for (size_t lane = 0; lane < count_; ++lane)
      fields[lane] = {{lanes[0][lane], lanes[1][lane], lanes[2][lane]}, lanes[3][lane]};
  }

  void list_pulls(const Particles& sources, size_t first_probe, const PullSink& sink) const {
    constexpr size_t kSourcesAtOnce = 200;  // Their pulls fit in the fastest cache.
    const double inverse_unit = 1 / physics_.grid.position_unit;
    const Doubles acceleration_unit = all(physics_.G * inverse_unit * inverse_unit);
    const Doubles potential_unit = all(-physics_.G * inverse_unit);
    double pulls[4][kWidth][kSourcesAtOnce];
    for (size_t first = 0; first < sources.size(); first += kSourcesAtOnce) {
      const size_t count = std::min(kSourcesAtOnce, sources.size() - first);
      for (size_t j = 0; j < count; ++j) {
        Doubles terms[4];
        find_terms(sources, first + j, inverse_unit, terms);
        for (int axis = 0; axis < 4; ++axis) {
          double lanes[kWidth];
          hn::StoreU(terms[axis] * (axis < 3 ? acceleration_unit : potential_unit), kDoubles, lanes);
          for (size_t lane = 0; lane < kWidth; ++lane) pulls[axis][lane][j] = lanes[lane];
        }
      }
      for (size_t lane = 0; lane < count_; ++lane) {
        for (int axis = 0; axis < 4; ++axis) sink(first_probe + lane, axis, {pulls[axis][lane], count});
      }
    }
  }

 private:
  // The acceleration due to source j, and then minus its potential, without G.
  HWY_INLINE void find_terms(const Particles& sources, size_t j, double inverse_unit, Doubles* terms) const {
    const hn::RebindToUnsigned<decltype(kDoubles)> ids;
    Doubles d[3];
    for (int axis = 0; axis < 3; ++axis) {
      const int64_t x = sources.position[axis][j];
      d[axis] =
          (all(high_half(x)) - hn::LoadU(kDoubles, high_[axis])) + (all(low_half(x)) - hn::LoadU(kDoubles, low_[axis]));
    }
    const Doubles square = d[0] * d[0] + d[1] * d[1] + d[2] * d[2];
    const Doubles length =
        hn::Max(hn::LoadU(kDoubles, softening_), all(physics_.softening[sources.type[j]] * inverse_unit));
    const Pair pair = physics_.kernel == Kernel::plummer ? newtonian(square + length * length)
                                                         : spline(square, length * all(fmm::kSplineReach));
    const auto itself =
        hn::And(hn::LoadU(ids, id_) == hn::Set(ids, sources.id[j]), hn::MaskFromVec(hn::LoadU(ids, has_id_)));
    const Doubles mass = hn::IfThenZeroElse(hn::RebindMask(kDoubles, itself), all(sources.mass[j]));
    for (int axis = 0; axis < 3; ++axis) terms[axis] = mass * pair.strength * d[axis];
    terms[3] = mass * pair.depth;
  }

  const Physics& physics_;
  size_t count_;
  double high_[3][kWidth], low_[3][kWidth], softening_[kWidth];
  uint64_t id_[kWidth], has_id_[kWidth];
};

}  // namespace

void sum_directly(const Physics& physics, const Particles& sources, std::span<const Probe> probes, Field* fields) {
  for (size_t first = 0; first < probes.size(); first += kWidth) {
    ProbeLanes(physics, probes.subspan(first, std::min(kWidth, probes.size() - first))).sum(sources, fields + first);
  }
}

void list_pulls(const Physics& physics, const Particles& sources, std::span<const Probe> probes, size_t first_probe,
                const PullSink& sink) {
  for (size_t first = 0; first < probes.size(); first += kWidth) {
    ProbeLanes(physics, probes.subspan(first, std::min(kWidth, probes.size() - first)))
        .list_pulls(sources, first_probe + first, sink);
  }
}

}  // namespace driftwell::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace driftwell {

HWY_EXPORT(sum_directly);
HWY_EXPORT(list_pulls);

constexpr size_t kProbesInTask = 8;

Probe probe_of(const Physics& physics, const Particle& particle) {
  return {particle.position, physics.softening[particle.type], particle.id};
}

std::vector<Field> direct_field(const Physics& physics, const Particles& sources, std::span<const Probe> probes) {
  std::vector<Field> fields(probes.size());
  tbb::parallel_for(size_t{0}, probes.size(), kProbesInTask, [&](size_t first) {
    const auto some = probes.subspan(first, std::min(kProbesInTask, probes.size() - first));
    HWY_DYNAMIC_DISPATCH(sum_directly)(physics, sources, some, &fields[first]);
  });
  return fields;
}

void direct_pulls(const Physics& physics, const Particles& sources, std::span<const Probe> probes,
                  const PullSink& sink) {
  tbb::parallel_for(size_t{0}, probes.size(), kProbesInTask, [&](size_t first) {
    const auto some = probes.subspan(first, std::min(kProbesInTask, probes.size() - first));
    HWY_DYNAMIC_DISPATCH(list_pulls)(physics, sources, some, first, sink);
  });
}

}  // namespace driftwell
#endif
