// The formulas are those of Binney and Tremaine (2008), sections 2.2.2 and 2.3.
#include "dynamics/external_field.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "dynamics/portable_math.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// A logarithmic potential has no escape speed. This fall is from e^128 core radii, which is wider than any grid.
constexpr double kLogarithmicFallOverSpeed = 16;

// What one term gives at one point. In every kind, the acceleration along an axis is -stiffness * coordinate.
struct Pull {
  double stiffness_x;
  double stiffness_y;
  double stiffness_z;
  double potential;
};

Pull spherical(double stiffness, double potential) { return {stiffness, stiffness, stiffness, potential}; }

// A cusp pulls in no particular direction at its very centre, so the force there is taken as zero.
double inverse_or_zero(double r) { return r > 0 ? 1 / r : 0; }

struct Nfw {
  double gm;
  double scale;

  Pull operator()(double x, double y, double z) const {
    // Below this radius the closed forms lose digits by cancellation, and their series are used.
    constexpr double kSeriesBelow = 0.01;
    constexpr std::array kDepthSeries{1., 1. / 2, 1. / 3, 1. / 4, 1. / 5, 1. / 6, 1. / 7};
    constexpr std::array kForceSeries{1. / 2, 2. / 3, 3. / 4, 4. / 5, 5. / 6, 6. / 7, 7. / 8};

    const double r = std::sqrt(x * x + y * y + z * z);
    const double inverse_r = inverse_or_zero(r);
    const double s = r * (1 / scale);
    const double inverse_s = scale * inverse_r;
    const double closed_depth = portable::log(1 + s) * inverse_s;
    const double closed_force = (closed_depth - 1 / (1 + s)) * inverse_s;
    const double depth = s < kSeriesBelow ? portable::polynomial(kDepthSeries, -s) : closed_depth;
    const double force = s < kSeriesBelow ? portable::polynomial(kForceSeries, -s) : closed_force;
    return spherical(gm / (scale * scale) * force * inverse_r, -gm / scale * depth);
  }
};

struct Hernquist {
  double gm;
  double scale;

  Pull operator()(double x, double y, double z) const {
    const double r = std::sqrt(x * x + y * y + z * z);
    const double inverse = 1 / (r + scale);
    return spherical(gm * inverse * inverse * inverse_or_zero(r), -gm * inverse);
  }
};

struct Plummer {
  double gm;
  double scale;

  Pull operator()(double x, double y, double z) const {
    const double inverse = 1 / std::sqrt(x * x + y * y + z * z + scale * scale);
    return spherical(gm * inverse * inverse * inverse, -gm * inverse);
  }
};

struct MiyamotoNagai {
  double gm;
  double a;
  double b;

  Pull operator()(double x, double y, double z) const {
    const double height = std::sqrt(z * z + b * b);
    const double inverse = 1 / std::sqrt(x * x + y * y + (a + height) * (a + height));
    const double stiffness = gm * inverse * inverse * inverse;
    return {stiffness, stiffness, stiffness * (a + height) / height, -gm * inverse};
  }
};

struct Logarithmic {
  double speed_squared;
  double core;
  double weight_y;  // 1 / qy^2.
  double weight_z;

  Pull operator()(double x, double y, double z) const {
    const double size_squared = core * core + x * x + weight_y * y * y + weight_z * z * z;
    const double stiffness = speed_squared / size_squared;
    return {stiffness, stiffness * weight_y, stiffness * weight_z, speed_squared / 2 * portable::log(size_squared)};
  }
};

// Calls `visit` with the function object of each term, in the order in which the user gave them.
template <class Visit>
void for_each_term(const Physics& physics, const Visit& visit) {
  using enum ExternalPotential::Kind;
  for (const ExternalPotential& term : physics.external.terms()) {
    const auto& p = term.parameters;
    switch (term.kind) {
      case nfw:
        visit(Nfw{physics.G * p[0], p[1]});
        break;
      case hernquist:
        visit(Hernquist{physics.G * p[0], p[1]});
        break;
      case plummer:
        visit(Plummer{physics.G * p[0], p[1]});
        break;
      case miyamoto_nagai:
        visit(MiyamotoNagai{physics.G * p[0], p[1], p[2]});
        break;
      case logarithmic:
        visit(Logarithmic{p[0] * p[0], p[1], 1 / (p[2] * p[2]), 1 / (p[3] * p[3])});
        break;
    }
  }
}

template <class Term>
void add_pull(const Term& term, size_t i, ExternalField& field) {
  const double x = field.position[0][i], y = field.position[1][i], z = field.position[2][i];
  const Pull pull = term(x, y, z);
  field.acceleration[0][i] -= pull.stiffness_x * x;
  field.acceleration[1][i] -= pull.stiffness_y * y;
  field.acceleration[2][i] -= pull.stiffness_z * z;
  field.potential[i] += pull.potential;
}

}  // namespace

ExternalForce external_force(const Physics& physics, const Vector& position) {
  ExternalForce force;
  for_each_term(physics, [&](const auto& term) {
    const Pull pull = term(position[0], position[1], position[2]);
    force.acceleration[0] -= pull.stiffness_x * position[0];
    force.acceleration[1] -= pull.stiffness_y * position[1];
    force.acceleration[2] -= pull.stiffness_z * position[2];
    force.potential += pull.potential;
  });
  return force;
}

ExternalForce external_force(const Physics& physics, const Particles& particles, size_t index) {
  if (physics.external.empty()) return {};
  Vector position;
  for (int axis = 0; axis < 3; ++axis) position[axis] = physics.grid.position(axis, particles.position[axis][index]);
  return external_force(physics, position);
}

ExternalField::ExternalField(const Physics& physics, const Particles& particles, size_t begin, size_t end) {
  const size_t count = end - begin;
  DW_CHECK(count <= kMaxParticles);
  vectorized([&] {
    const Grid grid = physics.grid;
    for (int axis = 0; axis < 3; ++axis) {
      const int64_t* integers = particles.position[axis].data() + begin;
#pragma omp simd
      for (size_t i = 0; i < count; ++i) position[axis][i] = grid.position(axis, integers[i]);
      std::fill_n(acceleration[axis].begin(), count, 0.0);
    }
    std::fill_n(potential.begin(), count, 0.0);
    for_each_term(physics, [&](const auto term) {
#pragma omp simd
      for (size_t i = 0; i < count; ++i) add_pull(term, i, *this);
    });
  });
}

double core_of(const ExternalPotential& term) {
  return term.parameters[term.kind == ExternalPotential::Kind::miyamoto_nagai ? 2 : 1];
}

Physics with_only(Physics physics, const ExternalPotential& term) {
  physics.external = {};
  physics.external.add(term);
  return physics;
}

double external_fall_speed(const Physics& physics, double closest) {
  double speed_squared = 0;
  for_each_term(physics, [&]<class Term>(const Term& term) {
    if constexpr (std::is_same_v<Term, Logarithmic>) {
      speed_squared += kLogarithmicFallOverSpeed * kLogarithmicFallOverSpeed * term.speed_squared;
    } else {
      speed_squared -= 2 * term(closest, 0, 0).potential;
    }
  });
  return std::sqrt(speed_squared);
}

}  // namespace driftwell
