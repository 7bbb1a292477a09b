// How finely each part of a periodic force calculation works. journal/decisions/cosmological-boxes.md has the figures.
//
// All of it follows from the *strength* of the field: the median acceleration, over 4 pi G times the mean density times
// a block's side. The pulls within a window are of the order of 1 in those units, so they cancel to that strength.
#pragma once

#include "cosmology/periodic/periodic_gravity.h"
#include "gravity/rules.h"

namespace driftwell::periodic {

// The rounding of floats leaves a median error of a third of this, in those units.
constexpr double kRoundingOfWindow = 6e-8;

int choose_level(const PeriodicSettings& settings, size_t count);

// What the plan needs to know of the particles and their field.
struct FieldScale {
  fmm::Cell box;  // It stands for the root of the whole tree, which no walk visits.
  size_t count = 0;
  int level = 0;
  double peak_contrast = 0;  // The heaviest block's mass over the mean, less 1.
  double unit = 0;           // The acceleration at a strength of 1, in the tree's units.
  double strength = 0;
  double lower_quartile = 0;  // Of the accelerations, in the same units. Voids have far less than the median.
};

// Of the far field's series.
int choose_order(double accuracy, const FieldScale& scale);

// Each attempt is finer than the one before. The last leaves little but the rounding.
constexpr int kAttempts = 4;
// `rules` are those that the trees were built with.
fmm::Rules rules_for_attempt(const fmm::Rules& rules, const FieldScale& scale, int attempt);
// For the sample of leaves that checks that attempt.
fmm::Rules rules_for_sample(const fmm::Rules& rules, const FieldScale& scale, int attempt);

}  // namespace driftwell::periodic
