#include "cosmology/periodic/kernels.h"

#include <algorithm>
#include <numbers>

#include "dynamics/portable_math.h"

namespace driftwell::periodic {
namespace {

using std::numbers::pi;

constexpr int kSide = 1 << kCoarsestLevel;
constexpr double kVolume = kSide * kSide * kSide;

// Ewald's sum splits 1 / r at a Gaussian cloud of this inverse size. What lies beyond the limits is below 1e-14.
constexpr double kAlpha = 2.5 / kSide;
constexpr double kLastImage = 6 / kAlpha;
constexpr int kLastWave = 6;

double square_of(const Vector& x) { return x[0] * x[0] + x[1] * x[1] + x[2] * x[2]; }

Vector as_vector(const Triple& x) { return {1.0 * x[0], 1.0 * x[1], 1.0 * x[2]}; }

// (d / r dr)^n of 1 / r.
std::vector<double> point_radials(int order, double square) {
  std::vector<double> radials{1 / std::sqrt(square)};
  for (int n = 1; n <= order; ++n) radials.push_back(-radials.back() * (2 * n - 1) / square);
  return radials;
}

// The same of erf(alpha r) / r, from the series of Boys' function, whose terms are all positive.
std::vector<double> cloud_radials(int order, double square) {
  std::vector<double> radials;
  const double t = kAlpha * kAlpha * square;
  double factor = 2 * kAlpha / std::sqrt(pi) * portable::exp(-t);
  for (int n = 0; n <= order; ++n) {
    double sum = 0, term = 1.0 / (2 * n + 1);
    for (int k = 1; sum + term != sum; ++k) {
      sum += term;
      term *= 2 * t / (2 * (n + k) + 1);
    }
    radials.push_back(factor * sum);
    factor *= -2 * kAlpha * kAlpha;
  }
  return radials;
}

void add_image(int order, const Triple& apart, Series& sum) {
  const Vector x = as_vector(apart);
  if (square_of(x) > kLastImage * kLastImage) return;
  std::vector<double> radials =
      is_within(apart, kWindowReach) ? std::vector<double>(order + 1) : point_radials(order, square_of(x));
  std::ranges::transform(radials, cloud_radials(order, square_of(x)), radials.begin(), std::minus());
  std::ranges::transform(sum, derivatives(radials, x), sum.begin(), std::plus());
}

void add_wave(int order, const Triple& apart, const Triple& wave, Series& sum) {
  constexpr double kUnit = 2 * pi / kSide;
  const double square = square_of(as_vector(wave)), k2 = kUnit * kUnit * square;
  if (square == 0 || square > kLastWave * kLastWave) return;
  const double weight = 4 * pi / (kVolume * k2) * portable::exp(-k2 / (4 * kAlpha * kAlpha));
  const auto phase = portable::direction((wave[0] * apart[0] + wave[1] * apart[1] + wave[2] * apart[2]) / (1. * kSide));
  const std::array cycle{phase.cos, -phase.sin, -phase.cos, phase.sin};
  std::array<std::array<double, 2 * kMaxOrder + 1>, 3> k_to_the{{{1}, {1}, {1}}};
  for (int axis = 0; axis < 3; ++axis) {
    for (int n = 1; n <= order; ++n) k_to_the[axis][n] = k_to_the[axis][n - 1] * kUnit * wave[axis];
  }
  for (const Powers& p : powers_up_to(order)) {
    if (p[2] > 2) continue;
    sum[term_of(p)] += weight * cycle[fmm::degree(p) % 4] * k_to_the[0][p[0]] * k_to_the[1][p[1]] * k_to_the[2][p[2]];
  }
}

// The integrals of the derivatives of 1 / r over a quarter of the face x = `half` of a cube, by Gauss's rule.
Series over_quarter_of_face(int order, double half) {
  constexpr int kIntervals = 12;
  const double step = half / kIntervals, node = step / 2 * std::sqrt(0.6);
  std::vector<std::pair<double, double>> rule;
  for (int i = 0; i < kIntervals; ++i) {
    for (const int side : {-1, 0, 1})
      rule.emplace_back((i + 0.5) * step + side * node, step * (side == 0 ? 8 : 5) / 18);
  }
  Series sum(terms_up_to(order));
  for (const auto& [y, y_weight] : rule) {
    for (const auto& [z, z_weight] : rule) {
      const Vector x{half, y, z};
      const Series part = derivatives(point_radials(order, square_of(x)), x);
      for (size_t k = 0; k < sum.size(); ++k) sum[k] += y_weight * z_weight * part[k];
    }
  }
  return sum;
}

bool is_even(const Powers& powers) { return (powers[0] | powers[1] | powers[2]) % 2 == 0; }

}  // namespace

Series point_kernel(int order, const Triple& apart) {
  return derivatives(point_radials(order, square_of(as_vector(apart))), as_vector(apart));
}

Series lattice_kernel(int order, const Triple& apart) {
  Series sum(terms_up_to(order));
  sum[0] = -pi / (kAlpha * kAlpha * kVolume);
  for_cube(static_cast<int>(kLastImage) / kSide + 1, [&](const Triple& image) {
    add_image(order, plus(apart, {kSide * image[0], kSide * image[1], kSide * image[2]}), sum);
  });
  for_cube(kLastWave, [&](const Triple& wave) { add_wave(order, apart, wave, sum); });
  return sum;
}

double laplacian_of_lattice_kernel() { return 4 * pi / kVolume; }

// By the divergence theorem, each derivative is an integral over two opposite faces. Those of the third degree and
// above obey Laplace's equation.
Series uniform_window(int order) {
  constexpr double kHalf = kWindowReach + 0.5;
  const Series quarter = over_quarter_of_face(order, kHalf);
  std::vector<double> free;
  for (Powers powers : free_powers_up_to(order)) {
    std::ranges::sort(powers, std::greater());
    const bool counts = is_even(powers) && fmm::degree(powers) > 2;
    free.push_back(counts ? 8 * quarter[term_of(fmm::raised(powers, 0, -1))] : 0);
  }
  Series local(terms_up_to(order));
  add_unfolded(order, free, local);
  local[0] = 12 * kHalf * quarter[0];
  for (int axis = 0; axis < 3; ++axis) local[term_of(fmm::raised({}, axis, 2))] = -4 * pi / 3;
  return local;
}

Series uniform_block(int order) {
  Series moments;
  for (const Powers& powers : powers_up_to(order)) {
    double moment = is_even(powers) ? 1 : 0;
    for (const int power : powers) {
      for (int n = 1; n <= power; ++n) moment /= 2 * (n + 1);
    }
    moments.push_back(moment);
  }
  return moments;
}

}  // namespace driftwell::periodic
