#include "formats/weak_kicks.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>

#include "dynamics/external_field.h"
#include "gravity/force_pass.h"

namespace driftwell {
namespace {

// No more than this share of the particles may have an error of over this many times the accuracy.
struct Percentile {
  double share;
  double allowed_error;
};
constexpr Percentile kPercentiles[] = {{1e-2, 5}, {1e-3, 20}};
constexpr double kRoundingError = 0.5;  // In units of the grid.
constexpr size_t kMaxDirectSums = 128;
constexpr size_t kMostSuspects = 1 << 13;   // A thousandth of them is still several.
constexpr double kSuspectCancellation = 8;  // The sizes of the pulls over their sum, which sampling noise keeps low.

double finest_softening(const Physics& physics) {
  double finest = INFINITY;
  for (const double softening : physics.softening) {
    if (softening > 0) finest = std::min(finest, softening);
  }
  return finest;
}

// Sums the sizes of the pulls on one particle, with the finest softening. That is no less than its true kick, so no
// input is refused for a kick that the grid could resolve.
class KickBound {
 public:
  KickBound(const Survey::Specimen& target, uint64_t count, const Physics& physics)
      : position_(target.position),
        own_share_(target.mass / static_cast<double>(count)),
        g_dt_(physics.G * std::abs(physics.dt)),
        softening_(finest_softening(physics)) {
    const Vector external = external_force(physics, position_).acceleration;
    kick_ = std::hypot(external[0], external[1], external[2]) * std::abs(physics.dt);
  }

  // The target's mean pull on the others counts too, since no orbit depends on the recoil of a star from dust.
  void add(const double* position, double mass, double stands_for) {
    const double distance =
        std::hypot(position[0] - position_[0], position[1] - position_[1], position[2] - position_[2]);
    const double softened = std::max(distance, softening_);
    kick_ += g_dt_ * (mass + own_share_) * stands_for / softened / softened * (distance / softened);
  }

  double kick() const { return kick_; }

 private:
  Vector position_;
  double own_share_;
  double g_dt_;
  double softening_;
  double kick_ = 0;
};

// A particle on which nothing pulls gets its true kick on any grid.
bool is_weak(const KickBound& bound, double least_kick) { return bound.kick() > 0 && bound.kick() < least_kick; }

bool seems_weak(KickBound bound, const InputExtent& extent, double least_kick) {
  const std::vector<InputExtent::Body>& sample = extent.sample;
  for (size_t i = 0; i < sample.size() && bound.kick() < least_kick; ++i) {
    const double stands_for =
        i == 0 ? 1 : static_cast<double>(extent.count - 1) / static_cast<double>(sample.size() - 1);
    bound.add(sample[i].position.data(), sample[i].mass, stands_for);
  }
  return is_weak(bound, least_kick);
}

// The weak kicks among these, rising. Each is rounded down to a power of two, so that the order of the sum has no say.
std::vector<double> sum_directly(const ParticleSource& reader, std::vector<KickBound> bounds, double least_kick) {
  reader.read([&](const Batch& batch) {
    tbb::parallel_for(size_t{0}, bounds.size(), [&](size_t target) {
      KickBound bound = bounds[target];
      for (size_t i = 0; i < batch.size() && bound.kick() < least_kick; ++i)
        bound.add(&batch.position[3 * i], batch.mass[i], 1);
      bounds[target] = bound;
    });
  });
  std::vector<double> kicks;
  for (const KickBound& bound : bounds) {
    if (is_weak(bound, least_kick)) kicks.push_back(std::ldexp(1.0, std::ilogb(bound.kick())));
  }
  std::ranges::sort(kicks);
  return kicks;
}

// Sums the pulls on one place, with the finest softening and without G.
struct NetPull {
  void add(const double* source, double mass) {
    const Vector d{source[0] - position[0], source[1] - position[1], source[2] - position[2]};
    const double distance = length(d), softened = std::max(distance, softening);
    const double strength = mass / (softened * softened * softened);
    for (int axis = 0; axis < 3; ++axis) sum[axis] += strength * d[axis];
    sizes += strength * distance;
    squares += (strength * distance) * (strength * distance);
  }
  static double length(const Vector& v) { return std::sqrt(v[0] * v[0] + v[1] * v[1] + v[2] * v[2]); }

  Vector position;
  double softening;
  Vector sum{};
  double sizes = 0;
  double squares = 0;
};

// The first few sources rule out most places, by more than their noise.
bool seems_to_cancel(NetPull pull, std::span<const Survey::Specimen> sources) {
  for (size_t i = 0; i < sources.size(); ++i) {
    pull.add(sources[i].position.data(), sources[i].mass);
    if (i % 64 == 0 && NetPull::length(pull.sum) - 2 * std::sqrt(pull.squares) > pull.sizes / kSuspectCancellation)
      return false;
  }
  return kSuspectCancellation * NetPull::length(pull.sum) < pull.sizes;
}

}  // namespace

std::optional<double> unresolved_cancelled_kick(const ParticleSource& reader, std::vector<Survey::Specimen> specimens,
                                                const Physics& physics) {
  std::ranges::sort(specimens, {}, &Survey::Specimen::lot);
  specimens.resize(std::min(specimens.size(), kMostSuspects));
  std::vector<NetPull> suspects;
  size_t tried = 0;
  for (; tried < specimens.size() && suspects.size() < kMaxDirectSums; ++tried) {
    const NetPull pull{specimens[tried].position, finest_softening(physics)};
    if (seems_to_cancel(pull, specimens)) suspects.push_back(pull);
  }
  const size_t exempt = tried / 2000;  // Half of what a step allows, since this is a sample.
  if (suspects.size() <= exempt) return std::nullopt;

  reader.read([&](const Batch& batch) {
    tbb::parallel_for(size_t{0}, suspects.size(), [&](size_t target) {
      NetPull pull = suspects[target];
      for (size_t i = 0; i < batch.size(); ++i) pull.add(&batch.position[3 * i], batch.mass[i]);
      suspects[target] = pull;
    });
  });
  std::vector<double> weak;
  for (const NetPull& pull : suspects) {
    Vector kick = external_force(physics, pull.position).acceleration;
    for (int axis = 0; axis < 3; ++axis) kick[axis] = (kick[axis] + pull.sum[axis] * physics.G) * physics.dt;
    const double size = NetPull::length(kick);
    if (size > 0 && size < least_kick_in_units(physics) * physics.grid.velocity_unit)
      weak.push_back(std::ldexp(1.0, std::ilogb(size)));
  }
  std::ranges::sort(weak);
  return exempt < weak.size() ? std::optional(weak[exempt]) : std::nullopt;
}

std::optional<double> unresolved_weak_kick(const ParticleSource& reader, std::vector<Survey::Specimen> specimens,
                                           const InputExtent& extent, const Physics& physics) {
  const double least_kick = least_kick_in_units(physics) * physics.grid.velocity_unit;
  const auto drawn = static_cast<double>(specimens.size());
  std::erase_if(specimens, [&](const Survey::Specimen& specimen) {
    return !seems_weak({specimen, extent.count, physics}, extent, least_kick);
  });
  const double doubtful_share = static_cast<double>(specimens.size()) / drawn;
  if (doubtful_share <= std::ranges::min(kPercentiles, {}, &Percentile::share).share) return std::nullopt;

  std::ranges::sort(specimens, {}, &Survey::Specimen::lot);
  specimens.resize(std::min(specimens.size(), kMaxDirectSums));
  std::vector<KickBound> bounds;
  for (const Survey::Specimen& specimen : specimens) bounds.emplace_back(specimen, extent.count, physics);
  const std::vector<double> kicks = sum_directly(reader, std::move(bounds), least_kick);

  double needed = least_kick;
  for (const auto [share, allowed_error] : kPercentiles) {
    const auto rank = static_cast<size_t>(share / doubtful_share * static_cast<double>(specimens.size()));
    if (rank < kicks.size()) needed = std::min(needed, kicks[rank] * allowed_error / kRoundingError);
  }
  return needed < least_kick ? std::optional(needed) : std::nullopt;
}

std::optional<double> unresolved_cancelled_kick(const Particles& particles, const Physics& physics) {
  const std::vector<Force> forces = compute_forces(physics, particles);
  const double unit = force_units(physics).acceleration;
  const double least_kick = least_kick_in_units(physics) * physics.grid.velocity_unit;
  std::vector<double> weak;
  for (size_t i = 0; i < forces.size(); ++i) {
    Vector kick = external_force(physics, particles, i).acceleration;
    for (int axis = 0; axis < 3; ++axis) kick[axis] = (kick[axis] + forces[i].acceleration[axis] * unit) * physics.dt;
    const double size = std::sqrt(kick[0] * kick[0] + kick[1] * kick[1] + kick[2] * kick[2]);
    if (size > 0 && size < least_kick) weak.push_back(size);
  }
  std::ranges::sort(weak);
  const size_t exempt = particles.size() / 1000;
  return exempt < weak.size() ? std::optional(weak[exempt]) : std::nullopt;
}

}  // namespace driftwell
