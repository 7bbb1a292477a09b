#include "dynamics/systems/ellipsoid.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/errors.h"

namespace driftwell {
namespace {

constexpr double kThinnest = 1e-6;

// Jacobi's rotation in the plane of two axes, which takes their mixed moment to 0.
void rotate(Matrix& moments, Matrix& axes, int p, int q) {
  if (moments[p][q] == 0) return;
  const double cot_double = (moments[q][q] - moments[p][p]) / (2 * moments[p][q]);
  const double tan = std::copysign(1, cot_double) / (std::abs(cot_double) + std::sqrt(cot_double * cot_double + 1));
  const double cos = 1 / std::sqrt(tan * tan + 1), sin = tan * cos;
  const auto turn = [&](double& a, double& b) { std::tie(a, b) = std::pair(cos * a - sin * b, sin * a + cos * b); };
  for (int k = 0; k < 3; ++k) turn(moments[p][k], moments[q][k]);
  for (int k = 0; k < 3; ++k) turn(moments[k][p], moments[k][q]);
  for (int k = 0; k < 3; ++k) turn(axes[p][k], axes[q][k]);
}

}  // namespace

double Ellipsoid::length(int k) const { return std::max(lengths[k], kThinnest); }

double Ellipsoid::difference_from(const Ellipsoid& other) const {
  const auto element = [](const Ellipsoid& of, int i, int j) {
    double sum = 0;
    for (int k = 0; k < 3; ++k) sum += of.lengths[k] * of.axes[k][i] * of.axes[k][j];
    return sum;
  };
  double greatest = 0;
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j <= i; ++j) greatest = std::max(greatest, std::abs(element(*this, i, j) - element(other, i, j)));
  }
  return greatest;
}

double Ellipsoid::strain_from(const Ellipsoid& other) const {
  Matrix stretched{};  // Its semi-axes, in the frame in which the other is the unit sphere.
  for (int k = 0; k < 3; ++k) {
    for (int i = 0; i < 3; ++i) {
      for (int axis = 0; axis < 3; ++axis)
        stretched[k][i] += length(k) * axes[k][axis] * other.axes[i][axis] / other.length(i);
    }
  }
  double greatest = 0;
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j <= i; ++j) {
      double moment = i == j ? -1 : 0;
      for (const Vector& axis : stretched) moment += axis[i] * axis[j];
      greatest = std::max(greatest, std::abs(moment) / 2);
    }
  }
  return greatest;
}

Ellipsoid ellipsoid_of(Matrix moments) {
  constexpr int kSweeps = 8;  // Each doubles the digits.
  DW_CHECK(moments[0][0] + moments[1][1] + moments[2][2] > 0);
  Matrix axes = Ellipsoid().axes;
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (int p = 0; p < 3; ++p) rotate(moments, axes, p, (p + 1) % 3);
  }
  std::array order{0, 1, 2};
  std::ranges::stable_sort(order, std::greater(), [&](int k) { return moments[k][k]; });
  Ellipsoid ellipsoid;
  for (int rank = 0; rank < 3; ++rank) {
    const int k = order[rank];
    ellipsoid.lengths[rank] = std::sqrt(std::max(moments[k][k], 0.0) / moments[order[0]][order[0]]);
    const double greatest = std::ranges::max(axes[k], {}, [](double component) { return std::abs(component); });
    for (int i = 0; i < 3; ++i) ellipsoid.axes[rank][i] = greatest < 0 ? -axes[k][i] : axes[k][i];
  }
  return ellipsoid;
}

}  // namespace driftwell
