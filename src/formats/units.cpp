#include "formats/units.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <sstream>

namespace driftwell {
namespace {

constexpr double kGInCgs = 6.672e-8;  // GADGET's value.
constexpr double kTolerance = 2e-3;
constexpr double kKiloparsec = Units{}.length_cm, kSolarMass = 1.989e33, kKmPerS = Units{}.velocity_cm_s;

// Whoever gives the G of one of these systems almost certainly means that system.
constexpr std::array kUsualSystems{Units{},
                                   Units{kKiloparsec, kSolarMass, kKmPerS},
                                   Units{1e-3 * kKiloparsec, kSolarMass, kKmPerS},
                                   Units{1e3 * kKiloparsec, kSolarMass, kKmPerS},
                                   Units{1e3 * kKiloparsec, 1e10 * kSolarMass, kKmPerS},
                                   Units{1e2, 1e3, 1e2},
                                   Units{1, 1, 1}};

}  // namespace

bool is_same_unit(double a, double b) { return std::abs(a / b - 1) < kTolerance; }

double Units::G() const { return kGInCgs * mass_g / (length_cm * velocity_cm_s * velocity_cm_s); }

bool Units::agree_with(double G) const { return is_same_unit(this->G(), G); }

std::optional<Units> Units::fitted_to(double G, Fixed fixed) const {
  if (agree_with(G)) return *this;
  if (*this == Units{} && !fixed.length && !fixed.mass && !fixed.velocity) {
    for (const Units& usual : kUsualSystems) {
      if (usual.agree_with(G)) return usual;
    }
  }
  const double excess = this->G() / G;
  if (!fixed.velocity) return Units{length_cm, mass_g, velocity_cm_s * std::sqrt(excess)};
  if (!fixed.mass) return Units{length_cm, mass_g / excess, velocity_cm_s};
  if (!fixed.length) return Units{length_cm * excess, mass_g, velocity_cm_s};
  return std::nullopt;
}

std::string Units::describe() const {
  return fmt::format("{:.4g} kpc, {:.4g} solar masses, {:.4g} km/s and {:.4g} Gyr", length_cm / kKiloparsec,
                     mass_g / kSolarMass, velocity_cm_s / kKmPerS, time_s() / kSecondsInGigayear);
}

std::string Units::encode() const { return fmt::format("{} {} {}", length_cm, mass_g, velocity_cm_s); }

Units Units::decode(const std::string& text) {
  Units units;
  std::istringstream stream(text);
  stream >> units.length_cm >> units.mass_g >> units.velocity_cm_s;
  return stream && units.length_cm > 0 && units.mass_g > 0 && units.velocity_cm_s > 0 ? units : Units{};
}

}  // namespace driftwell
