#include "dynamics/systems/clumps.h"

#include "base/errors.h"
#include "base/give_way.h"
#include "dynamics/portable_math.h"
#include "dynamics/unbinding.h"

namespace driftwell {
namespace {

// A clump that is not round binds more than its spherical potential says. The true unbinding comes later.
constexpr double kDeepening = 1.25;
constexpr int kMaxRounds = 20;
constexpr double kSettled = 0.003;  // Of the count.
constexpr size_t kShareInCore = 4;
// A host that cannot bind its own particles still has a claim to them. This is a share of its potential at the clump.
constexpr double kLeastBinding = 0.1;

// A unit vector across both, or zero if both are.
Vector axis_across(const Vector& a, const Vector& b) {
  for (const Vector& axis :
       {cross(a, b), cross(a, {0, 0, 1}), cross(a, {1, 0, 0}), cross(b, {0, 0, 1}), cross(b, {1, 0, 0})}) {
    if (const double length = distance(axis, {}); length > 0)
      return {axis[0] / length, axis[1] / length, axis[2] / length};
  }
  return {};
}

struct Vote {
  double rank = 0;
  double mass = 0;  // Negative for a body in a control.

  auto operator<=>(const Vote&) const = default;
};

// They rise, and the last is an empty one at the rank 0.
std::vector<Vote> votes_on(const Clump& clump, std::span<const Body> near, const Background& background,
                           const std::optional<Clump>& last) {
  const double least_mass = clump.mass() * 1e-12;  // So tracers decide where no mass does.
  std::vector<Vote> votes{{0, 0}};
  for (const Body& body : near) {
    if (const double rank = clump.rank_of(body); rank < 0) votes.push_back({rank, std::max(body.mass, least_mass)});
  }
  for (size_t control = 0; control < background.controls.size(); ++control) {
    const Phase place = control_place(background.centre, clump.middle(), control);
    for (const Body& body : background.controls[control]) {
      // The clump's own bodies may be in a control too, but are far more tightly bound where they belong.
      const double rank = clump.rank_about(place, body);
      if (rank < 0 && (last ? !last->holds(body) : 2 * rank < clump.rank_of(body)))
        votes.push_back({rank, -std::max(body.mass, least_mass)});
    }
  }
  std::ranges::sort(votes);
  return votes;
}

// Each body below a limit scores for it, and each in a mean control twice against it. The score is flat about its
// greatest value, whose place is thus mostly noise. So all limits are averaged that score as well within that noise.
double limit_of(std::span<const Vote> votes, size_t controls) {
  constexpr double kNegligible = 30;  // In units of the noise.
  const double share = 1 / static_cast<double>(controls);
  std::vector<double> scores;  // Of the votes before each.
  double score = 0, variance = 0, best = 0, noise = 0, limit = 0;
  for (const auto& [rank, mass] : votes) {
    if (score >= best) std::tie(best, limit, noise) = std::tuple(score, rank, std::sqrt(variance));
    scores.push_back(score);
    score += mass > 0 ? mass : 2 * share * mass;
    variance += mass > 0 ? 0 : share * mass * mass;
  }
  if (noise == 0) return limit;
  double weights = 0, mean = 0;
  for (size_t i = 0; i < votes.size(); ++i) {
    if (votes[i].mass < 0 || best - scores[i] > kNegligible * noise) continue;
    const double weight = portable::exp((scores[i] - best) / noise);
    weights += weight;
    mean += weight * static_cast<double>(i);
  }
  return weights > 0 ? votes[static_cast<size_t>(std::round(mean / weights))].rank : limit;
}

bool has_mass(std::span<const Body> bodies) {
  return std::ranges::any_of(bodies, [](const Body& body) { return body.mass > 0; });
}

}  // namespace

Clump::Clump(Well well, std::vector<Well> hosts) : well_(std::move(well)), hosts_(std::move(hosts)) {
  double depth = 0;
  for (const Well& host : hosts_)
    depth = std::max(depth, -host.potential_at(distance(host.middle().position, middle().position)));
  if (depth > 0) least_unit_ = kLeastBinding * depth;
}

double Clump::rank_about(const Phase& place, const Phase& body) const {
  const double energy = well_.energy_about(place, body);
  if (energy >= 0) return energy;
  double binding = 0;
  for (const Well& host : hosts_) binding = std::max(binding, -host.energy_of(body));
  return energy / (least_unit_ + binding);
}

void Clump::set_limit(double rank) {
  DW_CHECK(rank <= 0);
  limit_ = rank;
  well_.set_limit(rank * least_unit_);
}

Phase control_place(const Phase& host, const Phase& clump, size_t control) {
  // Cosines and sines of no simple fraction of a turn, at which initial conditions might have another clump.
  constexpr std::array<std::pair<double, double>, kControls> kTurns{
      {{-0.6, 0.8}, {-0.6, -0.8}, {9. / 41, 40. / 41}, {9. / 41, -40. / 41}, {-0.96, 0.28}}};
  const auto [cos, sin] = kTurns.at(control);
  const Vector offset = minus(clump.position, host.position), motion = minus(clump.velocity, host.velocity);
  const Vector axis = axis_across(offset, motion), offset_ahead = cross(axis, offset),
               motion_ahead = cross(axis, motion);
  Phase place = host;
  for (int i = 0; i < 3; ++i) {
    place.position[i] += cos * offset[i] + sin * offset_ahead[i];
    place.velocity[i] += cos * motion[i] + sin * motion_ahead[i];
  }
  return place;
}

std::optional<Clump> fit_clump(double G, std::span<const Body> near, const Background& background, Phase middle,
                               double reach) {
  DW_CHECK(!background.controls.empty());
  const Phase first = middle;
  std::vector<Body> members(near.begin(), near.end());
  std::optional<Clump> last;
  for (int round = 1; members.size() >= kFewestInASystem && has_mass(members); ++round) {
    give_way();
    Clump clump({kDeepening * G, members, middle, reach}, background.hosts);
    double limit = limit_of(votes_on(clump, near, background, last), background.controls.size());
    for (const Phase& other : background.heavier) limit = std::min(limit, clump.rank_of(other));
    clump.set_limit(limit);
    const auto before = static_cast<double>(members.size());
    members.clear();
    std::vector<double> energies;
    for (const Body& body : near) {
      if (!clump.holds(body)) continue;
      members.push_back(body);
      energies.push_back(clump.well().energy_of(body));
    }
    if (members.size() < kFewestInASystem) break;
    const double change = std::abs(static_cast<double>(members.size()) - before);
    if ((round > 1 && change <= kSettled * before) || round == kMaxRounds) return clump;
    middle = mean_of(gather(members, least_of(energies, std::max(kFewestInASystem, members.size() / kShareInCore))));
    last = std::move(clump);
    if (distance(middle.position, first.position) > reach / 2) break;  // It has slid off, toward its host.
  }
  return std::nullopt;
}

Well well_of_host(double G, std::span<const Body> bodies, const Phase& middle) {
  return {kDeepening * G, bodies, middle, INFINITY};
}

}  // namespace driftwell
