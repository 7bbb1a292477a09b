#include "dynamics/unbinding.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <unordered_set>
#include <vector>

#include "dynamics/neighbours.h"
#include "dynamics/systems/patches.h"
#include "dynamics/systems/peak.h"
#include "dynamics/weights.h"
#include "gravity/direct.h"
#include "gravity/force_pass.h"

namespace driftwell {
namespace {

// The median velocity of this many of the deepest particles is a first estimate of the frame.
constexpr size_t kSeedParticles = 31;
// The frame is the mean velocity of at least this many, if so many are bound. A noisier one wears a small remnant away.
constexpr size_t kFewestForVelocity = 100;
// Most selections settle within twenty rounds. By this one, a round removes only a handful of particles.
constexpr int kMaxRounds = 100;
constexpr int kMaxRestarts = 8;
constexpr double kNearlyAll = 0.99;  // If this share of the mass is bound, no other frame is worth its cost.
// The centre of mass gives a frame only to a system that keeps this share. Otherwise debris sets it, by chance.
constexpr double kMostOfIt = 2.0 / 3;
constexpr size_t kMostHeavyBodies = 3;  // As many as `is_dominated` allows.
constexpr double kLightShare =
    0.05;  // Of a heavy body's mass. What is lighter does not compete with it for the centre.

// Subtracting the potential of so many particles from all others takes about as long as computing theirs anew.
constexpr size_t kMostToSubtract = 500;

std::vector<double> potentials_of(const Physics& physics, const Particles& particles) {
  const double unit = force_units(physics).potential;
  std::vector<double> potentials;
  for (const Force& force : compute_forces(physics, particles)) potentials.push_back(unit * force.potential);
  return potentials;
}

// What all passes over one set of particles share.
struct Start {
  const Physics& physics;
  const Particles& particles;
  Support support;
  std::vector<double> potentials;  // Empty until the first pass has computed them.
};

// The first particles of an order, with their weights.
struct Core {
  std::vector<size_t> members;
  std::vector<double> weights;

  template <class Value>
  Vector mean(const Value& value_of) const {
    const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
    Vector mean{};
    for (size_t k = 0; k < members.size(); ++k) {
      for (int axis = 0; axis < 3; ++axis) mean[axis] += weights[k] / total * value_of(members[k], axis);
    }
    return mean;
  }
};

std::vector<double> masses_of(const Particles& particles, std::span<const size_t> some) {
  std::vector<double> masses;
  for (const size_t i : some) masses.push_back(particles.mass[i]);
  return masses;
}

// `weights` are those of `order`, and some must be positive.
Core core_of(std::vector<size_t> order, std::span<const double> weights, size_t fewest) {
  order.resize(size_of_core(weights, fewest));
  std::vector<double> in_core = weights_in_core(weights.first(order.size()));
  return {std::move(order), std::move(in_core)};
}

// Takes the bodies that have most of the mass out of `order`, if there are such. Their place in it means nothing, since
// the potential that they lie in is not their own.
Core take_heavy_bodies(const Particles& particles, std::vector<size_t>& order) {
  if (!is_dominated(masses_of(particles, order))) return {};
  std::vector<size_t> heavy = order;
  std::ranges::stable_sort(heavy, std::greater(), [&](size_t i) { return particles.mass[i]; });
  heavy.resize(kMostHeavyBodies);
  const double light = kLightShare * particles.mass[heavy.front()];
  std::erase_if(heavy, [&](size_t i) { return particles.mass[i] < light; });
  std::erase_if(order, [&](size_t i) { return std::ranges::count(heavy, i) > 0; });
  return {heavy, masses_of(particles, heavy)};
}

// The heavy body, or the close pair, that the deepest light particles surround. There is none if these lie to one side,
// for then they are a nucleus by themselves, unless all the rest weighs next to nothing.
Core heavy_nucleus_of(const Grid& grid, const Particles& particles, const Core& heavy, const Core& light) {
  constexpr double kMostLopsided = 0.75;  // The length of the mean direction, which is 1 for a distant clump.
  if (heavy.members.empty()) return {};
  const auto place = [&](size_t i) { return position_of(grid, particles, i); };
  const auto distance = [&](size_t i, size_t k) { return std::sqrt(squared_distance(place(i), place(k))); };
  const auto holder_of = [&](size_t i) {
    return std::ranges::min(heavy.members, {}, [&](size_t body) { return distance(i, body) / particles.mass[body]; });
  };
  const size_t deepest = light.members.front(), holder = holder_of(deepest);
  Core nucleus{heavy.members, {}};
  std::erase_if(nucleus.members, [&](size_t body) { return distance(body, holder) > distance(deepest, holder); });
  nucleus.weights = masses_of(particles, nucleus.members);

  const double rest = std::accumulate(particles.mass.begin(), particles.mass.end(), 0.0) -
                      std::accumulate(heavy.weights.begin(), heavy.weights.end(), 0.0);
  if (rest < kLightShare * particles.mass[holder]) return nucleus;

  const Vector centre = nucleus.mean([&](size_t i, int axis) { return place(i)[axis]; });
  Vector directions{};
  double count = 0;
  for (const size_t i : light.members) {
    if (std::ranges::count(nucleus.members, holder_of(i)) == 0) continue;
    ++count;
    const double radius = std::sqrt(squared_distance(place(i), centre));
    for (int axis = 0; axis < 3 && radius > 0; ++axis) directions[axis] += (place(i)[axis] - centre[axis]) / radius;
  }
  return std::sqrt(squared_distance(directions, {})) < kMostLopsided * count ? nucleus : Core{};
}

// The core may lie in several nuclei, and its mean in the empty space between them. This keeps the part that is about
// as near to its first particle as a core of that count would be, or of that mass if the nucleus is coarser.
Core first_nucleus_of(const Grid& grid, const Particles& particles, const Core& core) {
  constexpr double kReachInRadii = 2;
  const auto has_weight = [](double weight) { return weight > 0; };
  const size_t first = core.members[std::ranges::find_if(core.weights, has_weight) - core.weights.begin()];
  const Vector origin = position_of(grid, particles, first);
  const auto squared_radius = [&](size_t i) { return squared_distance(position_of(grid, particles, i), origin); };
  std::vector<std::pair<double, double>> shells(particles.size());  // Squared radii and masses.
  for (size_t i = 0; i < particles.size(); ++i) shells[i] = {squared_radius(i), particles.mass[i]};
  std::partial_sort(shells.begin(), shells.begin() + std::ssize(core.members), shells.end());
  const std::vector<double> masses = masses_of(particles, core.members);
  const double heaviest = std::ranges::max(masses), mass = std::accumulate(masses.begin(), masses.end(), 0.0);
  double squared_reach = 0, within = 0;
  for (size_t k = 0; k < masses.size() && within <= mass; ++k) {
    squared_reach = kReachInRadii * kReachInRadii * shells[k].first;
    within += std::min(shells[k].second, heaviest);
  }
  Core nucleus;
  for (size_t k = 0; k < core.members.size(); ++k) {
    if (squared_radius(core.members[k]) > squared_reach) continue;
    nucleus.members.push_back(core.members[k]);
    nucleus.weights.push_back(core.weights[k]);
  }
  return nucleus;
}

// One pass from all the particles to those that stay bound.
class Unbinding {
 public:
  enum class Frame {
    nucleus,         // The mean velocity of the deepest bound particles, in whichever nuclei they lie.
    fixed,           // The `first_frame`.
    centre_of_mass,  // That of all that remain. A `first_frame` takes its place in the first round.
  };

  Unbinding(Start& start, const std::optional<Vector>& anchor, Frame frame,
            const std::optional<Vector>& first_frame = std::nullopt)
      : start_(start),
        physics_(start.physics),
        remaining_(start.particles),
        anchor_(anchor),
        frame_rule_(frame),
        first_frame_(first_frame) {}

  void run_round();
  bool finished() const { return finished_ || rounds_ == kMaxRounds; }
  const Particles& remaining() const { return remaining_; }
  const Vector& nucleus_velocity() const { return nucleus_velocity_; }
  BoundSystem system() const { return {remaining_, mass_of(remaining_), centre_, frame_}; }

 private:
  bool is_bound(size_t i, const Vector& frame) const;
  Vector median_velocity(std::span<const size_t> some) const;
  std::vector<size_t> innermost_first() const;
  void find_nucleus();
  void update_potentials();
  void remove_unbound();

  Start& start_;
  const Physics& physics_;
  Particles remaining_;
  Particles removed_;               // By the last round.
  std::vector<double> potentials_;  // Of the remaining particles. Between rounds they still include `removed_`.
  double mass_ = 0;                 // During a round, of the remaining particles.
  double computed_mass_ = 0;        // Of those that remained when the potentials were last computed anew.
  std::optional<Vector> anchor_;
  const Frame frame_rule_;
  const std::optional<Vector> first_frame_;
  Vector frame_{};
  Vector nucleus_velocity_{};
  Vector centre_{};
  int rounds_ = 0;
  bool finished_ = false;
};

// A particle orbits the others with its reduced mass. That matters only for a black hole that outweighs its stars.
// A body with all the mass lies in no potential, but it is what holds its tracers.
bool Unbinding::is_bound(size_t i, const Vector& frame) const {
  if (mass_ > 0 && remaining_.mass[i] == mass_) return true;
  double kinetic = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double speed = physics_.grid.velocity(remaining_.velocity[axis][i]) - frame[axis];
    kinetic += speed * speed / 2;
  }
  const double potential =
      potentials_[i] + (start_.support ? start_.support(position_of(physics_.grid, remaining_, i)) : 0);
  return potential < 0 && kinetic * (1 - remaining_.mass[i] / mass_) < -potential;
}

Vector Unbinding::median_velocity(std::span<const size_t> some) const {
  Vector median{};
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<int64_t> values;
    for (const size_t i : some) values.push_back(remaining_.velocity[axis][i]);
    std::ranges::sort(values);
    median[axis] = physics_.grid.velocity(values[values.size() / 2]);
  }
  return median;
}

std::vector<size_t> Unbinding::innermost_first() const {
  std::vector<std::pair<double, size_t>> keyed(remaining_.size());
  for (size_t i = 0; i < keyed.size(); ++i) {
    keyed[i] = {anchor_ ? squared_distance(position_of(physics_.grid, remaining_, i), *anchor_) : potentials_[i], i};
  }
  std::ranges::sort(keyed);
  std::vector<size_t> order(keyed.size());
  std::ranges::transform(keyed, order.begin(), [](const auto& one) { return one.second; });
  return order;
}

// Most of the particles may be a tidal stream or a host's halo, so a fixed fraction of them all would reach beyond a
// small remnant.
void Unbinding::find_nucleus() {
  std::vector<size_t> order = innermost_first();
  // The mean of what a noisy estimate binds leans toward that estimate, so a known frame takes its place.
  const Vector estimate = frame_rule_ == Frame::fixed
                              ? *first_frame_
                              : median_velocity(std::span(order).first(std::min(kSeedParticles, order.size())));
  const auto bound = std::stable_partition(order.begin(), order.end(), [&](size_t i) { return is_bound(i, estimate); });
  const auto massive = std::ranges::find_if(order, [&](size_t i) { return remaining_.mass[i] > 0; });
  if (massive == order.end()) return;  // Nothing is bound, in any frame.
  order.erase(std::max({bound, order.begin() + kFewestInASystem, massive + 1}), order.end());

  const Grid& grid = physics_.grid;
  const auto position = [&](size_t i, int axis) { return grid.position(axis, remaining_.position[axis][i]); };
  const auto velocity = [&](size_t i, int axis) { return grid.velocity(remaining_.velocity[axis][i]); };
  const Core heavy = take_heavy_bodies(remaining_, order);
  // What is left beside heavy bodies may be massless.
  const std::vector<double> weights =
      heavy.members.empty() ? weights_of(masses_of(remaining_, order)) : std::vector(order.size(), 1.0);
  const Core core = core_of(order, weights, kFewestInASystem), wider_core = core_of(order, weights, kFewestForVelocity);
  if (const Core nucleus = heavy_nucleus_of(grid, remaining_, heavy, core); !nucleus.members.empty()) {
    frame_ = heavy.mean(velocity);
    centre_ = nucleus.mean(position);
    return;
  }
  frame_ = wider_core.mean(velocity);
  centre_ = first_nucleus_of(grid, remaining_, core).mean(position);
}

// A difference keeps the errors of the greater potential, so it serves only while most of the mass remains.
void Unbinding::update_potentials() {
  if (rounds_ == 0) {
    if (start_.potentials.empty()) start_.potentials = potentials_of(physics_, remaining_);
    potentials_ = start_.potentials;
    computed_mass_ = mass_;
  } else if (removed_.size() > kMostToSubtract || 2 * mass_ < computed_mass_) {
    potentials_ = potentials_of(physics_, remaining_);
    computed_mass_ = mass_;
  } else if (!removed_.empty()) {
    std::vector<Probe> probes(remaining_.size());
    for (size_t i = 0; i < probes.size(); ++i) probes[i] = probe_of(physics_, remaining_.get(i));
    const std::vector<Field> gone = direct_field(physics_, removed_, probes);
    for (size_t i = 0; i < gone.size(); ++i) potentials_[i] -= gone[i].potential;
  }
}

void Unbinding::remove_unbound() {
  Particles bound;
  std::vector<double> potentials;
  removed_ = {};
  for (size_t i = 0; i < remaining_.size(); ++i) {
    const bool stays = is_bound(i, frame_);
    (stays ? bound : removed_).push_back(remaining_.get(i));
    if (stays) potentials.push_back(potentials_[i]);
  }
  remaining_ = std::move(bound);
  potentials_ = std::move(potentials);
}

void Unbinding::run_round() {
  if (remaining_.size() >= kFewestInASystem) {
    mass_ = mass_of(remaining_);
    update_potentials();
    find_nucleus();
    if (frame_rule_ == Frame::centre_of_mass && mass_ > 0)
      frame_ = rounds_ == 0 && first_frame_ ? *first_frame_ : bulk_velocity(physics_.grid, remaining_);
    nucleus_velocity_ = frame_;
    if (frame_rule_ == Frame::fixed) frame_ = *first_frame_;
    remove_unbound();
    ++rounds_;
    if (removed_.empty()) {
      finished_ = !anchor_;
      anchor_.reset();
    }
  }
  if (remaining_.size() < kFewestInASystem) {
    remaining_ = {};
    centre_ = frame_ = {NAN, NAN, NAN};
    finished_ = true;
  }
}

bool include_most_of(const BoundSystem& system, const Particles& particles) {
  const std::unordered_set<uint64_t> members(system.members.id.begin(), system.members.id.end());
  double shared = 0;
  for (size_t i = 0; i < particles.size(); ++i) shared += members.contains(particles.id[i]) ? particles.mass[i] : 0;
  return shared >= system.mass / 2;
}

// Looks for the frame in which a system's own nucleus rests. That is not the frame that binds most, for one that moves
// toward a tidal tail binds the tail too. See journal/decisions/frame-of-an-unbinding.md.
class FrameSearch {
 public:
  FrameSearch(Start& start, const RoundRunner& run) : start_(start), run_(run) {}

  BoundSystem find(const Hint& hint) {
    std::optional<Unbinding> first;
    if (hint.velocity) first.emplace(in_frame(*hint.velocity));
    if (!first || first->remaining().empty())
      first.emplace(finish(Unbinding(start_, hint.place, Unbinding::Frame::nucleus)));
    const BoundSystem found = settle(*first);
    if (has_nearly_all(found.mass) || start_.potentials.empty()) return found;

    // In a disc, a frame that is a little off unbinds the side that moves against it. The nucleus of what stays then
    // lies on the other side, and moves faster still. The peak of all the particles does not depend on what stays.
    const Phase peak = peak_of_all(hint);
    if (const std::optional<Phase> centre = centre_if_a_patch(found, peak)) return in_frame(centre->velocity).system();
    const Unbinding at_peak = in_frame(peak.velocity, found.mass / kNearlyAll);
    if (!at_peak.finished() || at_peak.remaining().empty()) return found;
    const BoundSystem other = settle(at_peak);
    if (const std::optional<Phase> centre = centre_if_a_patch(other, peak)) return in_frame(centre->velocity).system();
    return other.mass > found.mass ? other : found;
  }

 private:
  bool has_nearly_all(double mass) const { return mass >= kNearlyAll * mass_of(start_.particles); }

  // A pass only loses mass. It is left unfinished once it has less than it needs to matter.
  Unbinding finish(Unbinding pass, double least_mass = 0) const {
    while (!pass.finished() && mass_of(pass.remaining()) >= least_mass)
      run_(pass.remaining().size(), [&] { pass.run_round(); });
    return pass;
  }

  Unbinding in_frame(const Vector& frame, double least_mass = 0) const {
    return finish(Unbinding(start_, std::nullopt, Unbinding::Frame::fixed, frame), least_mass);
  }

  // A frame is a guess, and what it has cost never returns. So all begin again in the frame that it has led to, until
  // that changes nothing.
  BoundSystem settle(const Unbinding& first) const {
    if (first.remaining().empty() || has_nearly_all(mass_of(first.remaining()))) return first.system();
    std::optional<Unbinding> last(first);
    for (int restart = 0; restart < kMaxRestarts; ++restart) {
      const Unbinding next = in_frame(last->nucleus_velocity());
      if (next.remaining().empty()) break;
      const auto [less, more] = std::minmax({mass_of(last->remaining()), mass_of(next.remaining())});
      last.emplace(next);
      if (less >= kNearlyAll * more) break;
    }
    return last->system();
  }

  Phase peak_of_all(const Hint& hint) const {
    constexpr size_t kPasses = 4;
    const Particles& all = start_.particles;
    const auto deepest = static_cast<size_t>(std::ranges::min_element(start_.potentials) - start_.potentials.begin());
    const Vector start = hint.place.value_or(position_of(start_.physics.grid, all, deepest));
    Phase middle;
    run_(kPasses * all.size(), [&] {
      const Peak peak = peak_near(start_.physics, all, std::vector(all.size(), 1.0), start);
      middle = {peak.nucleus.centre, velocity_of(peak.shells)};
    });
    if (std::isnan(middle.velocity[0])) middle.velocity = bulk_velocity(start_.physics.grid, all);
    return middle;
  }

  std::optional<Phase> centre_if_a_patch(const BoundSystem& system, const Phase& peak) const {
    if (!(system.mass > 0)) return std::nullopt;
    const Physics& physics = start_.physics;
    std::optional<Phase> found;
    run_(start_.particles.size(), [&] {
      const Well well = well_of(physics.G, bodies_of(physics, system.members), {system.nucleus, system.frame});
      found = centre_of_its_disc(well, bodies_of(physics, start_.particles), peak);
    });
    return found;
  }

  Start& start_;
  const RoundRunner& run_;
};

}  // namespace

double mass_of(const Particles& particles) {
  return std::accumulate(particles.mass.begin(), particles.mass.end(), 0.0);
}

Vector bulk_velocity(const Grid& grid, const Particles& particles) {
  const double mass = mass_of(particles);
  Vector mean{};
  for (int axis = 0; axis < 3; ++axis) {
    for (size_t i = 0; i < particles.size(); ++i)
      mean[axis] += particles.mass[i] / mass * grid.velocity(particles.velocity[axis][i]);
  }
  return mean;
}

BoundSystem unbind_about_nucleus(const Physics& physics, const Particles& particles, const Hint& hint,
                                 const RoundRunner& run) {
  Start start{physics, particles};
  return FrameSearch(start, run).find(hint);
}

BoundSystem unbind(const Physics& physics, const Particles& particles, const Hint& hint, const RoundRunner& run,
                   const Support& support) {
  Start start{physics, particles, support};
  BoundSystem system = FrameSearch(start, run).find(hint);
  const std::optional<Vector>& anchor = hint.place;
  const auto gains_from = [&](const std::optional<Vector>& first_frame) {
    if (system.mass >= kNearlyAll * mass_of(particles)) return false;
    Unbinding other(start, system.members.empty() ? anchor : system.nucleus, Unbinding::Frame::centre_of_mass,
                    first_frame);
    bool may_win = true;
    while (may_win && !other.finished()) {
      run(other.remaining().size(), [&] {
        other.run_round();
        may_win = mass_of(other.remaining()) > std::max(system.mass, kMostOfIt * mass_of(particles)) &&
                  (!anchor || include_most_of(system, other.remaining()));
      });
    }
    if (may_win) system = other.system();
    return may_win;
  };
  // What has gone had its part in the first centre of mass, so the system's own may hold more.
  if (gains_from(std::nullopt)) gains_from(bulk_velocity(physics.grid, system.members));
  return system;
}

}  // namespace driftwell
