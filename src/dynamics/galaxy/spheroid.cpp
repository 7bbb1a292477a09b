// Eddington's inversion (Binney and Tremaine 2008, section 4.3.1) is done in a discrete form that needs no derivatives.
// The distribution function is constant in each interval between the potentials of two neighbouring radii. The density
// at a radius involves only the intervals of higher energy, so the values follow one by one from the outside inward.
#include "dynamics/galaxy/spheroid.h"

#include <cmath>

#include "dynamics/galaxy/params.h"

namespace driftwell::galaxy {
namespace {

// The volume of velocity space in which the kinetic energy is below this, up to a constant factor.
double velocity_volume(double kinetic) { return kinetic * std::sqrt(kinetic); }

// Element [k][j] is the density at radius k of the particles whose energy is below potential k + j.
using CumulativeDensities = std::vector<std::vector<double>>;

CumulativeDensities invert(const SpheroidShape& shape, const DensityLaw& law, const std::vector<double>& radii) {
  const size_t intervals = law.potentials.size() - 1;
  std::vector<double> f(intervals);
  CumulativeDensities cumulative(intervals);
  for (size_t k = intervals; k-- > 0;) {
    const auto volume_of = [&](size_t j) {
      return velocity_volume(law.potentials[j + 1] - law.potentials[k]) -
             velocity_volume(law.potentials[j] - law.potentials[k]);
    };
    double from_outside = 0;
    for (size_t j = k + 1; j < intervals; ++j) from_outside += f[j] * volume_of(j);
    if (from_outside > kMaxDensityExcess * law.densities[k]) {
      throw InputError(
          "its {0} has no positive distribution function inside radius {1:.3g}, because its density is too flat for "
          "the potential there; raise {0}_slope, or make the rest of the galaxy less concentrated",
          shape.name, radii[k]);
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
    return r * r * law(potential(r * std::sqrt(1 - cosine * cosine), r * cosine));
  };
  return {std::move(edges), 1, kSpheroidVerticalCells, weight};
}

class SpheroidSampler {
 public:
  SpheroidSampler(const SpheroidShape& shape, std::shared_ptr<const Potential> potential)
      : potential_(std::move(potential)),
        law_(shape, *potential_),
        cumulative_(invert(shape, law_, potential_->radii())),
        positions_(tabulate_positions(law_, *potential_)) {}

  MeridionalPoint operator()(MassFractions fractions, RandomStream& random) const {
    const auto [r, cosine] = positions_.at(fractions);
    const double R = r * std::sqrt(1 - cosine * cosine), z = r * cosine;
    const double speed = draw_speed((*potential_)(R, z), random);
    const double vertical = 2 * random.uniform() - 1;
    const double planar = speed * std::sqrt(1 - vertical * vertical);
    const portable::Direction heading = portable::direction(random.uniform());
    return {R, z, planar * heading.cos, planar * heading.sin, speed * vertical};
  }

 private:
  // Draws an energy as if the particle were at the next deeper potential in the table, and corrects that by rejection.
  double draw_speed(double potential, RandomStream& random) const {
    // Only a particle at the very edge, where speeds are near zero, can fail this often.
    constexpr int kMaxTries = 64;
    const std::vector<double>& levels = law_.potentials;
    potential = std::max(potential, levels.front());
    const size_t k = interval_of(levels, potential);
    for (int tries = 0; tries < kMaxTries; ++tries) {
      const size_t j = k + interval_of(cumulative_[k], random.uniform() * cumulative_[k].back());
      const double low = velocity_volume(levels[j] - levels[k]), high = velocity_volume(levels[j + 1] - levels[k]);
      const double proposed = square(portable::cbrt(low + random.uniform() * (high - low)));
      const double kinetic = proposed - (potential - levels[k]);
      if (square(random.uniform()) * proposed < kinetic) return std::sqrt(2 * kinetic);
    }
    return 0;
  }

  std::shared_ptr<const Potential> potential_;
  DensityLaw law_;
  CumulativeDensities cumulative_;
  PositionTable positions_;
};

}  // namespace

DensityLaw::DensityLaw(const SpheroidShape& shape, const Potential& potential) {
  const std::vector<double>& radii = potential.radii();
  const size_t last = interval_of(radii, shape.edge());
  for (size_t i = 0; i <= last; ++i) {
    // In a flat core, rounding can give neighbouring radii the same potential.
    const double above_previous = i == 0 ? -INFINITY : std::nextafter(potentials.back(), INFINITY);
    potentials.push_back(std::max(potential.monopole()[i], above_previous));
    densities.push_back(shape.density(radii[i], radii[last]));
  }
}

double DensityLaw::operator()(double potential) const {
  const size_t i = interval_of(potentials, potential);
  const double t = std::clamp((potential - potentials[i]) / (potentials[i + 1] - potentials[i]), 0.0, 1.0);
  return densities[i] + t * (densities[i + 1] - densities[i]);
}

Sampler spheroid_sampler(const SpheroidShape& shape, std::shared_ptr<const Potential> potential) {
  return SpheroidSampler(shape, std::move(potential));
}

}  // namespace driftwell::galaxy
