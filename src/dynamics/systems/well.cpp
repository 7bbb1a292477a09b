#include "dynamics/systems/well.h"

#include <map>

#include "base/errors.h"

namespace driftwell {

Well::Well(double G, std::span<const Body> bodies, const Phase& middle, double reach)
    : middle_(middle), softening_(INFINITY), reach_(reach) {
  constexpr int kShellsInAnOctave = 4;  // Of the squared radius.
  for (const Body& body : bodies) {
    if (body.mass > 0) softening_ = std::min(softening_, body.softening);
    mass_ += body.mass;
  }
  DW_CHECK(mass_ > 0);
  std::map<int, std::pair<double, double>> sums;  // Of the masses, and of each over its radius.
  for (const Body& body : bodies) {
    if (body.mass == 0) continue;
    const double squared_radius = squared_distance(body.position, middle.position) + body.softening * body.softening;
    int octave = 0;
    const double fraction = 2 * std::frexp(squared_radius, &octave) - 1;
    auto& [mass, depth] = sums[kShellsInAnOctave * octave + static_cast<int>(kShellsInAnOctave * fraction)];
    mass += body.mass;
    depth += body.mass / std::sqrt(squared_radius);
  }
  double within = 0;
  for (const auto& [key, sum] : sums) {
    shells_.push_back({sum.first / sum.second, within, -G * sum.second});
    within += G * sum.first;
  }
  shells_.push_back({INFINITY, within, 0});
  for (size_t k = shells_.size() - 1; k > 0; --k) shells_[k - 1].outer_potential += shells_[k].outer_potential;
}

double Well::half_mass_radius() const {
  return std::prev(std::ranges::lower_bound(shells_, shells_.back().mass_within / 2, {}, &Shell::mass_within))->radius;
}

double Well::potential_at(double radius) const {
  const double softened = std::sqrt(radius * radius + softening_ * softening_);
  const Shell& next = *std::ranges::lower_bound(shells_, softened, {}, &Shell::radius);
  return next.outer_potential - next.mass_within / softened;
}

double Well::energy_about(const Phase& middle, const Phase& body) const {
  return squared_distance(body.velocity, middle.velocity) / 2 + potential_at(distance(body.position, middle.position));
}

// Of the limits that give the same mass, that which is nearest to 0 serves massless particles best.
void Well::limit_to_mass(std::span<const Body> bodies, double mass) {
  std::vector<std::pair<double, double>> masses_by_energy;
  for (const Body& body : bodies) {
    if (body.mass > 0 && distance(body.position, middle_.position) <= reach_)
      masses_by_energy.emplace_back(energy_of(body), body.mass);
  }
  std::ranges::sort(masses_by_energy);
  limit_ = 0;
  for (const auto& [energy, its_mass] : masses_by_energy) {
    if (its_mass / 2 > mass) {
      limit_ = std::min(limit_, energy);
      return;
    }
    mass -= its_mass;
    limit_ = std::max(limit_, std::nextafter(energy, INFINITY));
  }
}

bool Well::holds(const Phase& body) const {
  return squared_distance(body.position, middle_.position) <= reach_ * reach_ && energy_of(body) < limit_;
}

Ball Well::ball() const { return {middle_, reach_, std::sqrt(2 * std::max(limit_ - potential_at(0), 0.0))}; }

Well well_of(double G, std::span<const Body> members, const Phase& middle) {
  return {G, members, middle, kMarginOfASample * farthest(members, &Phase::position, middle.position)};
}

}  // namespace driftwell
