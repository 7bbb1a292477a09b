#include "query/holder/expansion.h"

#include <algorithm>
#include <cmath>

#include "query/holder/fill_column.h"

namespace driftwell {
namespace {

size_t index_of(const pb::Expansion& expansion, size_t n, size_t l, size_t m) {
  return (n * (expansion.lmax() + 1) + l) * (expansion.lmax() + 1) + m;
}

size_t count_of(const pb::Expansion& expansion) { return index_of(expansion, expansion.nmax() + 1, 0, 0); }

// first (first + 1) (first + 2) ..., with so many factors.
double rising_product(double first, size_t factors) {
  double product = 1;
  for (size_t i = 0; i < factors; ++i) product *= first + static_cast<double>(i);
  return product;
}

// The harmonic's normalisation over the integral of a basis function's density times its potential.
double normalisation(size_t radial_order, size_t angular_order, size_t m) {
  const auto n = static_cast<double>(radial_order), l = static_cast<double>(angular_order);
  const double K = n * (n + 4 * l + 3) / 2 + (l + 1) * (2 * l + 1);
  const double gamma = rising_product(0.5, 2 * angular_order + 1);  // Gamma(2 l + 3/2), over the root of pi.
  const double integral = std::ldexp(K, -8 * static_cast<int>(angular_order) - 5) *
                          rising_product(n + 1, 4 * angular_order + 2) / ((n + 2 * l + 1.5) * gamma * gamma);
  return std::sqrt((2 * l + 1) / rising_product(l - static_cast<double>(m) + 1, 2 * m)) / integral;
}

}  // namespace

Expander::Expander(const pb::Expansion& expansion, const Grid& grid)
    : expansion_(expansion), columns_(ReferenceFrame::of(expansion.frame()), grid) {
  if (!(expansion.scale() > 0) || expansion.nmax() > kMaxRadialOrder || expansion.lmax() > kMaxAngularOrder) {
    throw DataError("an expansion is malformed");
  }
  azimuthal_.resize(expansion.lmax() + 1);
  radial_.resize(expansion.nmax() + 1);
}

// At the origin there is no direction, but only l = 0 counts there.
void Expander::find_directions() {
  const size_t size = columns_.size();
  Column x, y;
  const auto divide = [&](pb::Quantity quantity, Column& out) {
    fill_column(out.data(), size, [along = columns_[quantity], r = columns_[pb::QUANTITY_R]](size_t i) {
      return r[i] > 0 ? along[i] / r[i] : 0;
    });
  };
  divide(pb::QUANTITY_X, x);
  divide(pb::QUANTITY_Y, y);
  divide(pb::QUANTITY_Z, cos_theta_);
  azimuthal_[0][0].fill(1);
  for (size_t m = 1; m < azimuthal_.size(); ++m) {
    const double *cos = azimuthal_[m - 1][0].data(), *sin = azimuthal_[m - 1][1].data();
    fill_column(azimuthal_[m][0].data(), size, [=, &x, &y](size_t i) { return cos[i] * x[i] - sin[i] * y[i]; });
    fill_column(azimuthal_[m][1].data(), size, [=, &x, &y](size_t i) { return sin[i] * x[i] + cos[i] * y[i]; });
  }
}

// With s = r / scale, they are s^l / (1 + s)^(2 l + 1) times Gegenbauer's polynomials of (s - 1) / (s + 1). It must be
// called for each l in turn.
void Expander::find_radial_functions(size_t l) {
  const size_t size = columns_.size();
  const double *r = columns_[pb::QUANTITY_R], a = expansion_.scale(), alpha = 2 * static_cast<double>(l) + 1.5;
  Column masses;
  fill_column(radial_[0].data(), size, [=, before = l == 0 ? columns_.masses(masses) : radial_[0].data()](size_t i) {
    return before[i] * a / (a + r[i]) * (l == 0 ? 1 : r[i] / (a + r[i]));
  });
  for (size_t order = 1; order < radial_.size(); ++order) {
    const auto n = static_cast<double>(order);
    const double of_last = 2 * (n + alpha - 1) / n, of_earlier = order > 1 ? (n + 2 * alpha - 2) / n : 0;
    const double *last = radial_[order - 1].data(), *earlier = radial_[std::max<size_t>(order, 2) - 2].data();
    fill_column(radial_[order].data(), size,
                [=](size_t i) { return of_last * (r[i] - a) / (r[i] + a) * last[i] - of_earlier * earlier[i]; });
  }
}

void Expander::find_harmonic(size_t l, size_t m, bool is_sine, Column& out) const {
  const size_t size = columns_.size();
  // The associated Legendre functions of the last two degrees, without their factor sin^m(theta).
  std::array<Column, 2> legendre;
  std::fill_n(legendre[m % 2].begin(), size,
              (m % 2 == 0 ? 1 : -1) * std::ldexp(rising_product(0.5, m), static_cast<int>(m)));
  std::fill_n(legendre[1 - m % 2].begin(), size, 0);
  for (size_t k = m + 1; k <= l; ++k) {
    const auto share = [&](size_t factor) { return static_cast<double>(factor) / static_cast<double>(k - m); };
    fill_column(legendre[k % 2].data(), size,
                [of_last = share(2 * k - 1), of_earlier = share(k + m - 1), cos = cos_theta_.data(),
                 last = legendre[1 - k % 2].data(), earlier = legendre[k % 2].data()](size_t i) {
                  return of_last * cos[i] * last[i] - of_earlier * earlier[i];
                });
  }
  fill_column(out.data(), size,
              [polar = legendre[l % 2].data(), around = azimuthal_[m][is_sine ? 1 : 0].data()](size_t i) {
                return polar[i] * around[i];
              });
}

void Expander::take(uint8_t, const Particles& particles, IndexSpan indices) {
  sums_.moments.resize(2 * count_of(expansion_));
  columns_.load(particles, indices);
  find_directions();
  Column harmonic, terms;
  for (size_t l = 0; l <= expansion_.lmax(); ++l) {
    find_radial_functions(l);
    for (size_t m = 0; m <= l; ++m) {
      for (size_t part = 0; part < (m == 0 ? 1 : 2); ++part) {
        find_harmonic(l, m, part == 1, harmonic);
        for (size_t n = 0; n < radial_.size(); ++n) {
          fill_column(terms.data(), indices.size(),
                      [&harmonic, radial = radial_[n].data()](size_t i) { return radial[i] * harmonic[i]; });
          sums_.moments[2 * index_of(expansion_, n, l, m) + part] +=
              ReproducibleSum::of({terms.data(), indices.size()});
        }
      }
    }
  }
}

Coefficients coefficients_of(const pb::Expansion& expansion, const Sums& sums) {
  Coefficients found{std::vector<double>(count_of(expansion)), std::vector<double>(count_of(expansion))};
  if (sums.moments.empty()) return found;
  if (sums.moments.size() != 2 * count_of(expansion)) throw DataError("an expansion has the wrong size");
  for (size_t n = 0; n <= expansion.nmax(); ++n) {
    for (size_t l = 0; l <= expansion.lmax(); ++l) {
      for (size_t m = 0; m <= l; ++m) {
        const size_t index = index_of(expansion, n, l, m);
        found.cos[index] = normalisation(n, l, m) * sums.moments[2 * index].value();
        found.sin[index] = normalisation(n, l, m) * sums.moments[2 * index + 1].value();
      }
    }
  }
  return found;
}

}  // namespace driftwell
