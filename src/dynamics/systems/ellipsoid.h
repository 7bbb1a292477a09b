// The ellipsoid that has a given tensor of second moments. The results have the same bits on every machine.
#pragma once

#include <array>

#include "dynamics/neighbours.h"

namespace driftwell {

using Matrix = std::array<Vector, 3>;

struct Ellipsoid {
  // Unit vectors along the long, the middle and the short axis. The greatest component of each is positive.
  Matrix axes{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};
  Vector lengths{1, 1, 1};  // Over that of the long axis.

  // The same, but never 0, since a sheet of no thickness cannot be stretched into a sphere.
  double length(int k) const;
  // The greatest change of an element of its tensor, in which the long axis counts as 1. So turning a round one, or
  // turning a disc about its pole, is no change.
  double difference_from(const Ellipsoid& other) const;
  // About the greatest share by which its radius differs from the other's, in any direction. So a thin one must match
  // in its thickness too.
  double strain_from(const Ellipsoid& other) const;
};

// The tensor must be symmetric, and have a positive trace.
Ellipsoid ellipsoid_of(Matrix moments);

}  // namespace driftwell
