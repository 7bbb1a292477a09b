#include "dynamics/systems/velocity.h"

namespace driftwell {
namespace {

// Two means of the same velocity differ by this many of their rms errors once in 20,000 times.
constexpr double kAgreementInNoises = 2.75;

struct Estimate {
  Vector velocity{};
  double squared_noise = 0;
};

// Of the first so many shells, which must have mass.
Estimate estimate_of(const Shells& shells, size_t count, double mass) {
  const std::span inner = std::span(shells).first(count);
  Estimate estimate;
  for (const auto& shell : inner) {
    for (const ShellSums& motion : shell) {
      for (int axis = 0; axis < 3; ++axis) estimate.velocity[axis] += motion.momentum[axis] / mass;
    }
  }
  double variance = 0, particles = 0;
  for (const auto& shell : inner) {
    for (const ShellSums& motion : shell) {
      if (!(motion.mass > 0)) continue;
      double squares = motion.mass_times_squared_speed + motion.mass * squared_distance(estimate.velocity, {});
      for (int axis = 0; axis < 3; ++axis) squares -= 2 * motion.momentum[axis] * estimate.velocity[axis];
      squares = std::max(squares, 0.0) / mass;
      estimate.squared_noise += squares * (motion.mass / mass) / motion.count;
      variance += squares;
      particles += motion.count;
    }
  }
  // A black hole is no sample of anything, but it wanders as if it shared the energy of the stars about it.
  estimate.squared_noise = std::max(estimate.squared_noise, variance / particles);
  return estimate;
}

}  // namespace

Shells shells_of(const Physics& physics, const Particles& particles, const Vector& centre, double radius) {
  Shells shells{};
  for (size_t i = 0; i < particles.size(); ++i) {
    const Body body = body_of(physics, particles, i);
    const double ratio = distance(body.position, centre) / radius;
    const size_t shell = ratio < 1 ? 0 : 1 + static_cast<size_t>(std::ilogb(ratio));
    if (shell >= kShells) continue;
    ShellSums& motion = shells[shell][particles.type[i]];
    ++motion.count;
    motion.mass += body.mass;
    for (int axis = 0; axis < 3; ++axis) motion.momentum[axis] += body.mass * body.velocity[axis];
    motion.mass_times_squared_speed += body.mass * squared_distance(body.velocity, {});
  }
  return shells;
}

Vector velocity_of(const Shells& shells) {
  std::vector<Estimate> agreed;
  double mass = 0;
  for (size_t shell = 0; shell < kShells; ++shell) {
    const double before = mass;
    for (const ShellSums& motion : shells[shell]) mass += motion.mass;
    if (mass == before) continue;
    const Estimate wider = estimate_of(shells, shell + 1, mass);
    const auto disagrees = [&](const Estimate& inner) {
      return squared_distance(inner.velocity, wider.velocity) >
             kAgreementInNoises * kAgreementInNoises * std::max(inner.squared_noise, wider.squared_noise);
    };
    if (std::ranges::any_of(agreed, disagrees)) {
      if (agreed.size() > 1) agreed.pop_back();  // The drift that has now shown began further in.
      break;
    }
    agreed.push_back(wider);
  }
  return agreed.empty() ? Vector{NAN, NAN, NAN} : std::ranges::min(agreed, {}, &Estimate::squared_noise).velocity;
}

}  // namespace driftwell
