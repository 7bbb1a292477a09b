// Eddington's inversion (Binney and Tremaine 2008, section 4.3.1) is done in a discrete form that needs no derivatives.
// The distribution function is constant in each interval between the potentials of two neighbouring radii. The density
// at a radius involves only the intervals of higher energy, so the values follow one by one from the outside inward.
#include "dynamics/galaxy/spheroid.h"

#include <cmath>

#include "dynamics/galaxy/params.h"

namespace driftwell::galaxy {
namespace {

// It is exactly 1 for an exponent of 0, so the terms for anisotropy leave the bits of isotropic models alone.
double power(double base, double exponent) {
  if (exponent == 0) return 1;
  return base > 0 ? portable::exp(exponent * portable::log(base)) : 0;
}

// The volume of velocity space in which the kinetic energy is below this, weighted by L^(-2 beta), up to a constant
// factor.
double velocity_volume(double kinetic, double beta) { return kinetic * std::sqrt(kinetic) * power(kinetic, -beta); }

double kinetic_energy_of(double volume, double beta) {
  const double isotropic = square(portable::cbrt(volume));
  return isotropic * power(isotropic, beta / (1.5 - beta));
}

// Element [k][j] is the density at radius k of the particles whose energy is below potential k + j.
using CumulativeDensities = std::vector<std::vector<double>>;

CumulativeDensities invert(const SpheroidShape& shape, const DensityLaw& law, const std::vector<double>& radii) {
  const size_t intervals = law.potentials.size() - 1;
  std::vector<double> f(intervals);
  CumulativeDensities cumulative(intervals);
  for (size_t k = intervals; k-- > 0;) {
    const auto volume_of = [&](size_t j) {
      return velocity_volume(law.potentials[j + 1] - law.potentials[k], law.beta) -
             velocity_volume(law.potentials[j] - law.potentials[k], law.beta);
    };
    double from_outside = 0;
    for (size_t j = k + 1; j < intervals; ++j) from_outside += f[j] * volume_of(j);
    if (from_outside > kMaxDensityExcess * law.densities[k]) {
      throw InputError(
          "its {0} has no positive distribution function inside radius {1:.3g}, because its density is too flat for "
          "the potential there; raise {0}_slope, or make {2}",
          shape.name, radii[k],
          shape.is_isotropic() ? "the rest of the galaxy less concentrated" : "it less anisotropic");
    }
    f[k] = std::max(0.0, law.densities[k] - from_outside) / volume_of(k);

    cumulative[k].push_back(0);
    for (size_t j = k; j < intervals; ++j) cumulative[k].push_back(cumulative[k].back() + f[j] * volume_of(j));
  }
  return cumulative;
}

PositionTable tabulate_positions(const DensityLaw& law, const Potential& potential) {
  const double innermost = potential.radii().front();
  const double log_range = portable::log(potential.radii().back() / innermost);
  std::vector<double> edges{0};
  for (size_t i = 0; i < kRadialCells; ++i) {
    edges.push_back(innermost * portable::exp(log_range * node_at(i, kRadialCells)));
  }
  const auto weight = [&](double r, double cosine) {
    return r * r * law(potential(r * std::sqrt(1 - cosine * cosine), r * cosine), r);
  };
  return {std::move(edges), 1, kSpheroidVerticalCells, weight};
}

class SpheroidSampler {
 public:
  SpheroidSampler(const SpheroidShape& shape, std::shared_ptr<const Potential> potential)
      : potential_(std::move(potential)),
        law_(shape, *potential_),
        cumulative_(invert(shape, law_, potential_->radii())),
        positions_(tabulate_positions(law_, *potential_)),
        is_isotropic_(shape.is_isotropic()) {}

  MeridionalPoint operator()(MassFractions fractions, RandomStream& random) const {
    const auto [r, cosine] = positions_.at(fractions);
    const double R = r * std::sqrt(1 - cosine * cosine), z = r * cosine;
    const double speed = draw_speed((*potential_)(R, z), random);
    if (!is_isotropic_) return draw_anisotropic(r, R, z, speed, random);
    const double vertical = 2 * random.uniform() - 1;
    const double planar = speed * std::sqrt(1 - vertical * vertical);
    const portable::Direction heading = portable::direction(random.uniform());
    return {R, z, planar * heading.cos, planar * heading.sin, speed * vertical};
  }

 private:
  // The angle from the radius has the density sin^(1 - 2 beta), before the tangential speed is scaled down.
  MeridionalPoint draw_anisotropic(double r, double R, double z, double speed, RandomStream& random) const {
    portable::Direction angle = portable::direction(random.uniform() / 2);
    while (random.uniform() > power(angle.sin, 1 - 2 * law_.beta)) angle = portable::direction(random.uniform() / 2);
    const double outward = speed * angle.cos;
    const double tangential = speed * angle.sin / std::sqrt(1 + square(r / law_.anisotropy_radius));
    const portable::Direction heading = portable::direction(random.uniform());
    const double southward = tangential * heading.cos;
    return {R, z, (outward * R + southward * z) / r, tangential * heading.sin, (outward * z - southward * R) / r};
  }

  // Draws an energy as if the particle were at the next deeper potential in the table, and corrects that by rejection.
  double draw_speed(double potential, RandomStream& random) const {
    // Only a particle at the very edge, where speeds are near zero, can fail this often.
    constexpr int kMaxTries = 64;
    const std::vector<double>& levels = law_.potentials;
    potential = std::max(potential, levels.front());
    const size_t k = interval_of(levels, potential);
    for (int tries = 0; tries < kMaxTries; ++tries) {
      const size_t j = k + interval_of(cumulative_[k], random.uniform() * cumulative_[k].back());
      const double low = velocity_volume(levels[j] - levels[k], law_.beta);
      const double high = velocity_volume(levels[j + 1] - levels[k], law_.beta);
      const double proposed = kinetic_energy_of(low + random.uniform() * (high - low), law_.beta);
      const double kinetic = proposed - (potential - levels[k]);
      if (square(random.uniform()) * proposed < kinetic * power(kinetic / proposed, -2 * law_.beta))
        return std::sqrt(2 * kinetic);
    }
    return 0;
  }

  std::shared_ptr<const Potential> potential_;
  DensityLaw law_;
  CumulativeDensities cumulative_;
  PositionTable positions_;
  bool is_isotropic_;
};

// Reversing some of the orbits that turn one way changes neither the density nor the equilibrium (Lynden-Bell 1960).
Sampler with_spin(double G, const SpheroidShape& shape, const Sampler& sampler) {
  constexpr uint64_t kDraws = 1 << 16;  // They give the spin to 0.5%.
  double count = 0, momentum = 0;
  for (uint64_t i = 0; i < kDraws; ++i) {
    RandomStream random(0, 0, i);
    const double vertical = random.uniform();
    const MeridionalPoint point = sampler({(static_cast<double>(i) + 0.5) / kDraws, vertical}, random);
    if (square(point.R) + square(point.z) > square(shape.virial_radius)) break;
    ++count;
    momentum += point.R * std::abs(point.v_phi);
  }
  const double greatest = momentum / count / std::sqrt(2 * G * shape.mass * count / kDraws * shape.virial_radius);
  if (!(std::abs(shape.spin) <= greatest)) {
    throw InputError("{}_spin can be at most {:.3g}, at which all its orbits turn one way", shape.name, greatest);
  }
  return [sampler, share = shape.spin / greatest](MassFractions fractions, RandomStream& random) {
    MeridionalPoint point = sampler(fractions, random);
    if (random.uniform() < std::abs(share)) point.v_phi = std::copysign(point.v_phi, share);
    return point;
  };
}

}  // namespace

DensityLaw::DensityLaw(const SpheroidShape& shape, const Potential& potential)
    : beta(shape.beta), anisotropy_radius(shape.anisotropy_radius) {
  const std::vector<double>& radii = potential.radii();
  const size_t last = interval_of(radii, shape.edge());
  for (size_t i = 0; i <= last; ++i) {
    // In a flat core, rounding can give neighbouring radii the same potential.
    const double above_previous = i == 0 ? -INFINITY : std::nextafter(potentials.back(), INFINITY);
    potentials.push_back(std::max(potential.monopole()[i], above_previous));
    densities.push_back(shape.density(radii[i], radii[last]) / radial_factor(radii[i]));
  }
}

double DensityLaw::radial_factor(double r) const {
  return power(r, -2 * beta) * (std::isinf(anisotropy_radius) ? 1 : power(1 + square(r / anisotropy_radius), beta - 1));
}

double DensityLaw::operator()(double potential, double r) const {
  const size_t i = interval_of(potentials, potential);
  const double t = std::clamp((potential - potentials[i]) / (potentials[i + 1] - potentials[i]), 0.0, 1.0);
  return (densities[i] + t * (densities[i + 1] - densities[i])) * radial_factor(r);
}

Sampler spheroid_sampler(double G, const SpheroidShape& shape, std::shared_ptr<const Potential> potential) {
  const Sampler sampler = SpheroidSampler(shape, std::move(potential));
  return shape.spin == 0 ? sampler : with_spin(G, shape, sampler);
}

}  // namespace driftwell::galaxy
