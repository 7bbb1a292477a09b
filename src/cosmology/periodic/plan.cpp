#include "cosmology/periodic/plan.h"

#include <algorithm>

#include "base/errors.h"
#include "cosmology/periodic/blocks.h"
#include "cosmology/periodic/series.h"

namespace driftwell::periodic {
namespace {

// Smaller blocks make the walk cheaper and the far field dearer. They gain nothing once the field is this strong,
constexpr double kAmpleStrength = 0.1;
// unless they hold so many particles that the far field costs less than the images do.
constexpr size_t kAmpleParticlesInBlock = 16384;
constexpr size_t kFewestParticlesInBlock = 24;

// The far field's median error at the fourth order, in the units of the strength: a part from the uniform lattice, and
// one that grows with the contrast. Each further order divides both by the third number.
constexpr int kLowestOrder = 4;
constexpr double kErrorOfLattice = 2.3e-5, kErrorOverStrength = 2.1e-4, kGainOfOrder = 3.3;
constexpr double kShareOfFarField = 0.2;  // Of the accuracy.
// The same for the greatest errors, which come from a unit of contrast on the corner of a block.
constexpr double kErrorOfPeak = 3e-4, kGainOfOrderAtPeak = 2.9;

// The fast pair kernel's median error on a lattice, in the same units.
constexpr double kErrorOfFastPairs = 5.7e-6;
constexpr double kShareOfFastPairs = 0.45;

// What one interaction may err by, over the accuracy times the lower quartile of the accelerations. Errors above the
// buckets are shared by many particles, and cost little to avoid.
constexpr double kTolerance = 0.25, kUpperShare = 0.125;
constexpr double kWeakStrength = 0.06;
constexpr float kStepBetweenAttempts = 4;
constexpr float kFinerInSample = 4;

void scale_tolerances(fmm::Rules& rules, float factor) {
  for (fmm::Criteria* criteria : {&rules.upper, &rules.lower}) {
    criteria->tolerance *= factor;
    criteria->least_tolerance *= factor;
  }
}

// The ordinary criteria are wary of a lane's own field and of pulls that cancel. In a box, most of both is the mean
// density's, which the far field takes away again. A finer tolerance without that wariness costs a fifth less.
void follow_field_alone(fmm::Rules& rules) {
  constexpr float kShareOfTolerance = 0.5F;
  for (fmm::Criteria* criteria : {&rules.upper, &rules.lower})
    criteria->graininess = criteria->cancellation = criteria->share_of_pulls = 0;
  scale_tolerances(rules, kShareOfTolerance);
}

// For errors that are `margin` times smaller than the attempt's.
fmm::Rules rules_with_margin(fmm::Rules rules, const FieldScale& scale, int attempt, float margin) {
  rules.walks_again = false;  // The sample takes the place of those walks.
  rules.most_cancellation = INFINITY;
  rules.precise |= attempt >= 2 || kErrorOfFastPairs * margin > kShareOfFastPairs * rules.accuracy * scale.strength;
  rules.has_shortcuts = false;  // Their errors add up on a lattice, and later we measured no gain from them.
  rules = rules.for_tree(scale.box, scale.count);
  if (scale.strength >= kAmpleStrength) follow_field_alone(rules);

  // A weak field takes more interactions, whose errors add up. A lane's own rough estimate of it is then too high.
  const double weakness = std::min(1.0, scale.strength / kWeakStrength);
  scale_tolerances(rules, static_cast<float>(weakness));
  // A finer accuracy takes more interactions too.
  const double fineness = std::min(1.0, std::sqrt(rules.accuracy / 1e-3));
  const double least = kTolerance * std::sqrt(weakness) * fineness * rules.accuracy * scale.lower_quartile * scale.unit;
  rules.lower.least_tolerance = static_cast<float>(least);
  rules.upper.least_tolerance = static_cast<float>(least * kUpperShare);
  for (int i = 0; i < attempt; ++i) margin *= kStepBetweenAttempts;
  scale_tolerances(rules, 1 / margin);
  return rules;
}

}  // namespace

int choose_level(const PeriodicSettings& settings, size_t count) {
  const double side = std::ldexp(settings.physics.grid.position_unit, settings.bits);
  const double spline = fmm::kSplineReach * std::ranges::max(settings.physics.softening);
  static_assert(kWidestSplineInBox == 1.0 * kWindowReach / (1 << kCoarsestLevel));
  DW_CHECK(spline <= kWidestSplineInBox * side);
  const auto may_have = [&](int level) {  // The far field is Newton's, so the spline must end within the window.
    return level <= kFinestLevel && blocks_at(level) * kFewestParticlesInBlock <= count &&
           spline <= std::ldexp(kWindowReach * side, -level);
  };
  const auto gains_from_more = [&](int level) {
    return std::ldexp(settings.displacement, level) < kAmpleStrength ||
           blocks_at(level) * kAmpleParticlesInBlock < count;
  };
  int level = kCoarsestLevel;
  while (may_have(level + 1) && gains_from_more(level)) ++level;
  return level;
}

int choose_order(double accuracy, const FieldScale& scale) {
  int order = kLowestOrder;
  double typical = kErrorOfLattice / scale.strength + kErrorOverStrength;
  double of_peak = kErrorOfPeak * scale.peak_contrast / scale.strength;
  for (; order < kMaxOrder && (typical > kShareOfFarField * accuracy || of_peak > accuracy); ++order) {
    typical /= kGainOfOrder;
    of_peak /= kGainOfOrderAtPeak;
  }
  return order;
}

fmm::Rules rules_for_attempt(const fmm::Rules& rules, const FieldScale& scale, int attempt) {
  return rules_with_margin(rules, scale, attempt, 1);
}

fmm::Rules rules_for_sample(const fmm::Rules& rules, const FieldScale& scale, int attempt) {
  return rules_with_margin(rules, scale, attempt, kFinerInSample);
}

}  // namespace driftwell::periodic
