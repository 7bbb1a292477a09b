// Tables that stand in for functions which are slow to compute. Like everything in this folder they use only IEEE basic
// operations and portable_math.h, so they give the same bits on every machine. They can be read from several threads.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "dynamics/sampler.h"

namespace driftwell::galaxy {

inline double square(double x) { return x * x; }

// The position of node `index` among `count` nodes that run evenly from 0 to 1.
inline double node_at(size_t index, size_t count) {
  return static_cast<double>(index) / static_cast<double>(count - 1);
}

// The four nodes and weights of cubic Lagrange interpolation at x, which is clamped to [0, 1].
struct Stencil {
  Stencil(double x, size_t nodes) {
    const double place = std::clamp(x, 0.0, 1.0) * static_cast<double>(nodes - 1);
    first = std::clamp<size_t>(static_cast<size_t>(place), 1, nodes - 3) - 1;
    const double a = place - static_cast<double>(first), b = a - 1, c = a - 2, d = a - 3;
    weights = {b * c * d * (-1. / 6), a * c * d * 0.5, a * b * d * -0.5, a * b * c * (1. / 6)};
  }

  double apply(const double* values) const {
    values += first;
    return weights[0] * values[0] + weights[1] * values[1] + weights[2] * values[2] + weights[3] * values[3];
  }

  size_t first;
  std::array<double, 4> weights;
};

// A smooth function on [0, 1].
struct Table1D {
  double operator()(double x) const { return Stencil(x, values.size()).apply(values.data()); }

  std::vector<double> values;
};

// A smooth function on the unit square.
class Table2D {
 public:
  Table2D(size_t rows, size_t columns) : rows_(rows), columns_(columns), values_(rows * columns) {}

  double& at(size_t row, size_t column) { return values_[row * columns_ + column]; }
  double at(size_t row, size_t column) const { return values_[row * columns_ + column]; }

  double operator()(double x, double y) const {
    const Stencil down(x, rows_), across(y, columns_);
    double sum = 0;
    for (size_t i = 0; i < 4; ++i) sum += down.weights[i] * across.apply(&values_[(down.first + i) * columns_]);
    return sum;
  }

 private:
  size_t rows_;
  size_t columns_;
  std::vector<double> values_;
};

// Turns fractions of the mass into a radius and a height, for a density that is symmetric about the plane. What the two
// coordinates mean is up to the caller. The height runs from -top to top, in cells that are finest near the plane.
class PositionTable {
 public:
  // The mass for each unit of radius and of height, up to a constant factor.
  using Weight = std::function<double(double radius, double height)>;

  PositionTable(std::vector<double> radial_edges, double top, size_t vertical_cells, const Weight& weight);

  struct Position {
    double radius;
    double height;
  };
  Position at(MassFractions fractions) const;

 private:
  std::vector<double> radial_edges_;
  std::vector<double> vertical_edges_;
  std::vector<double> mass_within_;              // At each radial edge.
  std::vector<std::vector<double>> mass_below_;  // For each radial cell, from the plane to each vertical edge.
};

// For values that never fall: the interval [i, i + 1] that holds x, or else the nearest one.
inline size_t interval_of(const std::vector<double>& rising, double x) {
  return std::upper_bound(rising.begin() + 1, rising.end() - 1, x) - rising.begin() - 1;
}

}  // namespace driftwell::galaxy
