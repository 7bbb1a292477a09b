#include "dynamics/galaxy/potential.h"

#include <cmath>
#include <numbers>

#include "dynamics/galaxy/params.h"

namespace driftwell::galaxy {
namespace {

using std::numbers::pi;

// P_0(x) to P_order(x), by Bonnet's recurrence.
std::vector<double> legendre(size_t order, double x) {
  std::vector<double> p{1, x};
  for (size_t l = 1; l < order; ++l) {
    const auto n = static_cast<double>(l);
    p.push_back(((2 * n + 1) * x * p[l] - n * p[l - 1]) / (n + 1));
  }
  return p;
}

std::vector<std::vector<double>> even_legendre(size_t terms, const std::vector<double>& points) {
  std::vector<std::vector<double>> table(terms);
  for (const double x : points) {
    const std::vector<double> p = legendre(2 * terms, x);
    for (size_t term = 0; term < terms; ++term) table[term].push_back(p[2 * term]);
  }
  return table;
}

struct GaussNode {
  double x;
  double weight;
};

// The root of P_order with this index, counted from x = 1, by Newton's method from the usual first guess.
GaussNode gauss_node(size_t order, size_t index) {
  constexpr int kNewtonSteps = 6;
  const auto n = static_cast<double>(order);
  double x = portable::direction((static_cast<double>(index) + 0.75) / (2 * n + 1)).cos;
  double slope = 0;
  for (int step = 0; step < kNewtonSteps; ++step) {
    const std::vector<double> p = legendre(order, x);
    slope = n * (x * p[order] - p[order - 1]) / (x * x - 1);
    x -= p[order] / slope;
  }
  return {x, 2 / ((1 - x * x) * slope * slope)};
}

// One step of the integral of s(x') exp(-rate |x - x'|) over x' = ln r. It is exact if s is linear between the radii,
// which keeps it accurate for high multipoles, whose kernel is narrower than a step.
struct RadialStep {
  explicit RadialStep(size_t rate) {
    if (rate == 0) return;
    const double a = static_cast<double>(rate) * kLogRadiusStep;
    decay = portable::exp(-a);
    far = kLogRadiusStep * (1 - (1 + a) * decay) / (a * a);
    near = kLogRadiusStep * (1 - decay) / a - far;
  }

  double operator()(double integral, double s_before, double s_here) const {
    return decay * integral + far * s_before + near * s_here;
  }

  double decay = 1;
  double far = kLogRadiusStep / 2;
  double near = kLogRadiusStep / 2;
};

// The sum of the integrals over the matter inside and outside each radius. Inside the first radius, the source is taken
// to shrink by the factor `inward_ratio` with every step.
std::vector<double> integrate_radially(const std::vector<double>& source, size_t l, double inward_ratio) {
  const RadialStep outward(l + 1), inward(l);
  std::vector<double> sums{outward(0, source[0] * inward_ratio, source[0]) / (1 - outward.decay * inward_ratio)};
  for (size_t i = 1; i < source.size(); ++i) sums.push_back(outward(sums.back(), source[i - 1], source[i]));
  double outside = 0;
  for (size_t i = source.size() - 1; i-- > 0;) {
    outside = inward(outside, source[i + 1], source[i]);
    sums[i] += outside;
  }
  return sums;
}

}  // namespace

Potential::Potential(const std::vector<double>& radii) : radii_(radii), table_(radii.size(), kLatitudeNodes) {}

double Potential::operator()(double R, double z) const {
  const double r = std::max(std::sqrt(R * R + z * z), radii_.front());
  const double log_range = kLogRadiusStep * static_cast<double>(radii_.size() - 1);
  return table_(portable::log(r / radii_.front()) / log_range, std::sqrt(std::abs(z) / r));
}

Potential& Potential::operator+=(const Potential& other) {
  for (size_t i = 0; i < radii_.size(); ++i) {
    monopole_[i] += other.monopole_[i];
    for (size_t column = 0; column < kLatitudeNodes; ++column) table_.at(i, column) += other.table_.at(i, column);
  }
  return *this;
}

PoissonSolver::PoissonSolver(double G, double innermost, double outermost, size_t order)
    : G_(G), terms_(order / 2 + 1), radii_{innermost} {
  while (radii_.back() < outermost) {
    radii_.push_back(innermost * portable::exp(kLogRadiusStep * static_cast<double>(radii_.size())));
  }
  // A quarter more nodes than terms keep the multipoles that are dropped from being mistaken for lower ones.
  const size_t nodes = terms_ + terms_ / 4;
  for (size_t index = 0; index < nodes; ++index) {
    const GaussNode node = gauss_node(2 * nodes, index);
    cosines_.push_back(node.x);
    weights_.push_back(node.weight);
  }
  at_cosines_ = even_legendre(terms_, cosines_);

  std::vector<double> columns;
  for (size_t column = 0; column < kLatitudeNodes; ++column) columns.push_back(square(node_at(column, kLatitudeNodes)));
  at_columns_ = even_legendre(terms_, columns);
}

PoissonSolver::Samples PoissonSolver::sample(const std::function<double(double R, double z)>& function) const {
  Samples samples;
  for (const double r : radii_) {
    for (const double cosine : cosines_) samples.push_back(function(r * std::sqrt(1 - cosine * cosine), r * cosine));
  }
  return samples;
}

std::vector<double> PoissonSolver::project(const Samples& density, size_t term) const {
  std::vector<double> source;
  for (size_t i = 0; i < radii_.size(); ++i) {
    const double* shell = &density[i * cosines_.size()];
    double mean = 0;
    for (size_t j = 0; j < cosines_.size(); ++j) mean += weights_[j] * at_cosines_[term][j] * shell[j];
    source.push_back(mean * square(radii_[i]));
  }
  return source;
}

double PoissonSolver::mass_of(const Samples& density) const {
  const std::vector<double> source = project(density, 0);
  double mass = 0;
  for (size_t i = 0; i < radii_.size(); ++i) mass += 4 * pi * source[i] * radii_[i] * kLogRadiusStep;
  return mass;
}

Potential PoissonSolver::solve(const Samples& density) const {
  Potential potential(radii_);
  double inward_ratio = 0;
  for (size_t term = 0; term < terms_; ++term) {
    const std::vector<double> source = project(density, term);
    if (term == 0) inward_ratio = std::min(1.0, source[0] / source[1]);
    const std::vector<double> integrals = integrate_radially(source, 2 * term, inward_ratio);
    for (size_t i = 0; i < radii_.size(); ++i) {
      const double amplitude = -4 * pi * G_ * integrals[i];
      if (term == 0) potential.monopole_.push_back(amplitude);
      for (size_t column = 0; column < kLatitudeNodes; ++column) {
        potential.table_.at(i, column) += amplitude * at_columns_[term][column];
      }
    }
  }
  return potential;
}

Potential PoissonSolver::tabulate(const std::function<double(double R, double z)>& function) const {
  Potential potential(radii_);
  const double at_infinity = function(kHostZeroOverOutermost * radii_.back(), 0);
  const std::vector<double> means = project(sample(function), 0);
  for (size_t i = 0; i < radii_.size(); ++i) {
    const double r = radii_[i];
    potential.monopole_.push_back(means[i] / square(r) - at_infinity);
    for (size_t column = 0; column < kLatitudeNodes; ++column) {
      const double cosine = square(node_at(column, kLatitudeNodes));
      potential.table_.at(i, column) = function(r * std::sqrt(1 - cosine * cosine), r * cosine) - at_infinity;
    }
  }
  return potential;
}

}  // namespace driftwell::galaxy
