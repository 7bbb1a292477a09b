#include "dynamics/systems/clumps.h"

#include "base/give_way.h"
#include "dynamics/unbinding.h"

namespace driftwell {
namespace {

// A clump that is not round binds more than its spherical potential says. The true unbinding comes later.
constexpr double kDeepening = 1.25;
constexpr int kMaxRounds = 20;
constexpr double kSettled = 0.003;  // Of the count.
constexpr size_t kShareInCore = 4;

Vector minus(const Vector& a, const Vector& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

Vector cross(const Vector& a, const Vector& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

// A unit vector across both, or zero if both are.
Vector axis_across(const Vector& a, const Vector& b) {
  for (const Vector& axis :
       {cross(a, b), cross(a, {0, 0, 1}), cross(a, {1, 0, 0}), cross(b, {0, 0, 1}), cross(b, {1, 0, 0})}) {
    if (const double length = distance(axis, {}); length > 0)
      return {axis[0] / length, axis[1] / length, axis[2] / length};
  }
  return {};
}

// Each body in the well counts for the clump, and each in the control twice against it. The limit gives the best score.
double limit_of(const Well& well, std::span<const Body> near, std::span<const Body> control, const Phase& place) {
  const double least_weight = well.mass() * 1e-12;  // So tracers decide where no mass does.
  std::vector<std::pair<double, double>> scores;
  for (const Body& body : near) {
    if (const double energy = well.energy_of(body); energy < 0)
      scores.emplace_back(energy, std::max(body.mass, least_weight));
  }
  for (const Body& body : control) {
    // The clump's own bodies may be in the control too, but are far more tightly bound where they belong.
    const double energy = well.energy_about(place, body);
    if (energy < 0 && 2 * energy < well.energy_of(body))
      scores.emplace_back(energy, -2 * std::max(body.mass, least_weight));
  }
  scores.emplace_back(0, 0);
  std::ranges::sort(scores);
  double score = 0, best = 0, limit = 0;
  for (const auto& [energy, gain] : scores) {
    if (score >= best) std::tie(best, limit) = std::pair(score, energy);
    score += gain;
  }
  return limit;
}

bool has_mass(std::span<const Body> bodies) {
  return std::ranges::any_of(bodies, [](const Body& body) { return body.mass > 0; });
}

}  // namespace

Phase control_place(const Phase& host, const Phase& clump) {
  // No simple fraction of a turn, at which initial conditions might have another clump.
  constexpr double kCos = -0.6, kSin = 0.8;
  const Vector offset = minus(clump.position, host.position), motion = minus(clump.velocity, host.velocity);
  const Vector axis = axis_across(offset, motion), offset_ahead = cross(axis, offset),
               motion_ahead = cross(axis, motion);
  Phase place = host;
  for (int i = 0; i < 3; ++i) {
    place.position[i] += kCos * offset[i] + kSin * offset_ahead[i];
    place.velocity[i] += kCos * motion[i] + kSin * motion_ahead[i];
  }
  return place;
}

std::optional<Well> fit_clump(double G, std::span<const Body> near, std::span<const Body> control, Phase clump,
                              const Phase& host, std::span<const Phase> heavier, double reach) {
  const Phase first = clump;
  std::vector<Body> members(near.begin(), near.end());
  for (int round = 1; members.size() >= kFewestInASystem && has_mass(members); ++round) {
    give_way();
    Well well(kDeepening * G, members, clump, reach);
    double limit = limit_of(well, near, control, control_place(host, clump));
    for (const Phase& other : heavier) limit = std::min(limit, well.energy_of(other));
    well.set_limit(limit);
    const auto before = static_cast<double>(members.size());
    members.clear();
    std::vector<double> energies;
    for (const Body& body : near) {
      if (!well.holds(body)) continue;
      members.push_back(body);
      energies.push_back(well.energy_of(body));
    }
    if (members.size() < kFewestInASystem) break;
    const double change = std::abs(static_cast<double>(members.size()) - before);
    if ((round > 1 && change <= kSettled * before) || round == kMaxRounds) return well;
    clump = mean_of(gather(members, least_of(energies, std::max(kFewestInASystem, members.size() / kShareInCore))));
    if (distance(clump.position, first.position) > reach / 2) break;  // It has slid off, toward its host.
  }
  return std::nullopt;
}

}  // namespace driftwell
