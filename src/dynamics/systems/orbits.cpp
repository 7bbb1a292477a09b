#include "dynamics/systems/orbits.h"

#include <numeric>

#include "base/errors.h"
#include "base/give_way.h"

namespace driftwell {
namespace {

constexpr size_t kParts = 512;  // That gives a speed of escape to about 1.5%.
constexpr double kPointsBeyondRadii = 2;

// Systems that move as one.
struct Family {
  std::vector<size_t> systems;
  double mass = 0;
  Vector velocity{};

  void add(const Family& other) {
    systems.insert(systems.end(), other.systems.begin(), other.systems.end());
    mass += other.mass;
    for (int axis = 0; axis < 3; ++axis) velocity[axis] += other.mass / mass * (other.velocity[axis] - velocity[axis]);
  }
};

double kinetic_energy(double mass, const Vector& velocity, double other_mass, const Vector& other_velocity) {
  return mass / (mass + other_mass) * other_mass * squared_distance(velocity, other_velocity) / 2;
}

double mutual_potential_energy(double G, const Outline& a, const Outline& b) {
  give_way();
  double sum = 0;
  for (const Body& one : a.parts) {
    for (const Body& other : b.parts) {
      const double softening = std::max(one.softening, other.softening);
      sum += one.mass * other.mass / std::sqrt(squared_distance(one.position, other.position) + softening * softening);
    }
  }
  return -G * sum;
}

// Minus the greatest energy of their orbit with which the two stay together. Systems of similar masses that overlap
// lose much of that energy to each other's particles, so two equal ones merge at up to about 1.16 times the speed of
// escape.
double binding_of(double G, const Outline& a, const Outline& b) {
  constexpr double kLostByEquals = 0.35;
  constexpr double kError = 0.04;  // So a parabolic orbit counts as bound, and not by chance.
  const double apart = distance(a.middle.position, b.middle.position);
  if (apart > kPointsBeyondRadii * (a.radius + b.radius)) return -(1 + kError) * G * a.mass * b.mass / apart;
  const double energy = mutual_potential_energy(G, a, b);
  const double overlap = std::max(1 + energy * apart / (G * a.mass * b.mass), 0.0);
  const double likeness = 4 * a.mass / (a.mass + b.mass) * b.mass / (a.mass + b.mass);
  return (1 + kError + likeness * std::min(overlap, kLostByEquals)) * energy;
}

class Families {
 public:
  Families(double G, std::span<const Outline> systems)
      : potentials_(systems.size(), std::vector<double>(systems.size())) {
    for (size_t a = 0; a < systems.size(); ++a) {
      families_.push_back({{a}, systems[a].mass, systems[a].middle.velocity});
      for (size_t b = 0; b < a; ++b) potentials_[a][b] = potentials_[b][a] = binding_of(G, systems[a], systems[b]);
    }
  }

  // The pair with the deepest mutual potential for its reduced mass comes first, so a binary moves as one.
  void join_bound_pairs() {
    while (true) {
      give_way();
      std::tuple<double, size_t, size_t> tightest;
      for (size_t a = 0; a < families_.size(); ++a) {
        for (size_t b = 0; b < a; ++b) {
          const double energy = potentials_[a][b] + kinetic_of(families_[a], families_[b]);
          tightest = std::min(tightest, {energy * (1 / families_[a].mass + 1 / families_[b].mass), a, b});
        }
      }
      const auto [energy, a, b] = tightest;
      if (!(energy < 0)) return;
      families_[b].add(families_[a]);
      for (size_t c = 0; c < families_.size(); ++c)
        potentials_[c][b] = potentials_[b][c] += c == b ? 0 : potentials_[a][c];
      remove(a);
    }
  }

  // In a cluster no two need be bound, and yet none escapes. So the families are unbound as particles are.
  Family heaviest() {
    Family best;
    while (!families_.empty()) {
      give_way();
      Family all;
      for (const Family& family : families_) all.add(family);
      std::pair<double, size_t> loosest;
      for (size_t a = 0; a < families_.size() && families_.size() > 1; ++a) {
        const Family& one = families_[a];
        const double potential = std::accumulate(potentials_[a].begin(), potentials_[a].end(), 0.0);
        // In the frame of the others, with the reduced mass.
        const double kinetic = one.mass / (1 - one.mass / all.mass) * squared_distance(one.velocity, all.velocity) / 2;
        loosest = std::max(loosest, {(kinetic + potential) / one.mass, a});
      }
      if (!(loosest.first > 0)) return all.mass > best.mass ? all : best;
      if (families_[loosest.second].mass > best.mass) best = families_[loosest.second];
      remove(loosest.second);
    }
    return best;
  }

 private:
  static double kinetic_of(const Family& a, const Family& b) {
    return kinetic_energy(a.mass, a.velocity, b.mass, b.velocity);
  }

  void remove(size_t family) {
    const auto at = static_cast<ptrdiff_t>(family);
    families_.erase(families_.begin() + at);
    potentials_.erase(potentials_.begin() + at);
    for (std::vector<double>& row : potentials_) row.erase(row.begin() + at);
  }

  std::vector<Family> families_;
  std::vector<std::vector<double>> potentials_;  // Between each two of them.
};

}  // namespace

// The bodies are taken by their distance from the middle, so that the parts have the system's profile without noise.
Outline::Outline(std::span<const Body> bodies) : middle(mean_of(bodies)) {
  for (const Body& body : bodies) mass += body.mass;
  DW_CHECK(mass > 0);
  const double part = mass / kParts;
  double passed = 0, taken = 0;
  for (const Body& body : nearest_of(bodies, middle.position, bodies.size())) {
    passed += body.mass;
    const double count = std::round(passed / part) - taken;
    if (count == 0) continue;
    if (taken < 0.9 * kParts) radius = distance(body.position, middle.position);
    taken += count;
    parts.emplace_back(body).mass = count * part;
  }
}

bool are_bound(double G, const Outline& a, const Outline& b) {
  return kinetic_energy(a.mass, a.middle.velocity, b.mass, b.middle.velocity) + binding_of(G, a, b) < 0;
}

std::vector<size_t> heaviest_family(double G, std::span<const Outline> systems) {
  Families families(G, systems);
  families.join_bound_pairs();
  std::vector<size_t> indices = families.heaviest().systems;
  std::ranges::sort(indices);
  return indices;
}

}  // namespace driftwell
