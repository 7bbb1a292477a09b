#include "dynamics/galaxy/host_potential.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "dynamics/external_field.h"
#include "dynamics/galaxy/params.h"
#include "dynamics/galaxy/tables.h"

namespace driftwell::galaxy {
namespace {

using Kind = ExternalPotential::Kind;

constexpr const char* kNoPotential = "none";

// Whether the term is the same in every direction within the x-y plane, and whether it is along z too.
bool is_round(const ExternalPotential& term) { return term.kind != Kind::logarithmic || term.parameters[2] == 1; }
bool is_sphere(const ExternalPotential& term) {
  if (term.kind == Kind::miyamoto_nagai) return term.parameters[1] == 0;
  return is_round(term) && (term.kind != Kind::logarithmic || term.parameters[3] == 1);
}

Vector along(int axis, double length, Vector from = {}) {
  from[axis] += length;
  return from;
}

}  // namespace

bool HostPotential::is_spherical() const { return std::ranges::all_of(physics_.external.terms(), is_sphere); }

bool HostPotential::is_axisymmetric() const {
  const bool is_upright = std::abs(placement_.tilt.cos) == 1;
  return is_spherical() || (is_upright && std::ranges::all_of(physics_.external.terms(), is_round));
}

double HostPotential::operator()(double R, double z) const {
  const int azimuths = is_axisymmetric() ? 1 : kHostAzimuths;
  double sum = 0;
  for (int i = 0; i < azimuths; ++i) {
    const portable::Direction toward = portable::direction(static_cast<double>(i) / azimuths);
    sum += external_force(physics_, placement_.rotate({R * toward.cos, R * toward.sin, z})).potential;
  }
  return sum / azimuths;
}

bool is_held_within(const Physics& physics, const Placement& placement, double radius) {
  double energy = external_force(physics, placement.centre).potential;
  for (const double speed : placement.motion) energy += square(speed) / 2;
  return std::ranges::all_of(std::array{0, 1, 2},
                             [&](int axis) { return energy < external_force(physics, along(axis, radius)).potential; });
}

double tide_at(const Physics& physics, const Placement& placement, double radius) {
  double tide = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const auto pull = [&](double offset) {
      return external_force(physics, along(axis, offset, placement.centre)).acceleration[axis];
    };
    tide = std::max(tide, std::abs(pull(radius) - pull(-radius)) / 2);
  }
  return tide;
}

std::string external_as_value(const ExternalPotentials& external) {
  std::string value = fmt::format("{}", fmt::join(external.texts(), ";"));
  std::ranges::replace(value, ',', ';');
  return external.empty() ? kNoPotential : value;
}

ExternalPotentials external_from_value(const std::string& value) {
  ExternalPotentials external;
  if (value == kNoPotential) return external;
  std::vector<std::string> texts;
  std::istringstream list(value);
  for (std::string item; std::getline(list, item, ';');) {
    if (texts.empty() || item.find(':') != std::string::npos) {
      texts.push_back(item);
    } else {
      texts.back() += "," + item;
    }
  }
  for (const std::string& text : texts) external.add(ExternalPotential::parse(text));
  return external;
}

}  // namespace driftwell::galaxy
