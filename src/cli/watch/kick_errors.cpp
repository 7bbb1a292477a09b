#include "cli/watch/kick_errors.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "dynamics/external_field.h"
#include "dynamics/motion.h"

namespace driftwell {
namespace {

constexpr double kWrongOverAccuracy = 5;
// Where pulls cancel, no method has a small relative error, so an error is compared with at least this share of them.
constexpr double kShareOfPulls = 0.1;
// A kick is rounded to the velocity grid, and so is that of the external potentials.
constexpr double kRoundingInVelocityUnits = 2;

constexpr size_t kMinConclusiveSample = 24;

constexpr double kMaxUnexplained = 0.5;
constexpr double kAboutAsWell = 1.5;

double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
double length(const Vector& v) { return std::hypot(v[0], v[1], v[2]); }

Vector whole_pull(const CheckedKick& kick) {
  Vector sum{};
  for (const auto& [lab, pull] : kick.pull_by_lab) {
    for (int axis = 0; axis < 3; ++axis) sum[axis] += pull[axis];
  }
  return sum;
}

struct Residual {
  Vector error;  // The applied acceleration minus the true one.
  double scale;  // What it is compared with.
  bool has_drifted_rightly;
};

Residual residual_of(const Physics& physics, const CheckedKick& kick) {
  Particles both;
  both.push_back(kick.before);
  both.push_back(kick.after);
  const Motion motion(physics);
  const bool is_on_grid =
      !motion.drift(both, 0, 1, Direction::forward) && !motion.drift(both, 1, 2, Direction::backward);

  const Vector pull = whole_pull(kick), external = external_force(physics, both, 1).acceleration;
  Residual residual{.scale = std::max(length(pull), kShareOfPulls * kick.sum_of_pulls) + least_judged_pull(physics),
                    .has_drifted_rightly = is_on_grid && both.get(0).position == both.get(1).position};
  for (int axis = 0; axis < 3; ++axis) {
    // False velocities may be too far apart for a signed difference.
    const auto change = static_cast<int64_t>(static_cast<uint64_t>(kick.after.velocity[axis]) -
                                             static_cast<uint64_t>(kick.before.velocity[axis]));
    residual.error[axis] = physics.grid.velocity(change) / physics.dt - external[axis] - pull[axis];
  }
  return residual;
}

// The share of the squared errors that is left after the best multiple of `pattern` has been taken from them.
double unexplained_by(const Physics& physics, std::span<const CheckedKick> kicks,
                      const std::function<Vector(const CheckedKick&)>& pattern) {
  double errors = 0, patterns = 0, products = 0;
  for (const CheckedKick& kick : kicks) {
    const Residual residual = residual_of(physics, kick);
    const Vector expected = pattern(kick);
    const double weight = 1 / (residual.scale * residual.scale);
    errors += weight * dot(residual.error, residual.error);
    patterns += weight * dot(expected, expected);
    products += weight * dot(residual.error, expected);
  }
  return errors * patterns > 0 ? 1 - products * products / (errors * patterns) : 1;
}

}  // namespace

bool KickErrors::is_suspicious() const { return wrong > 0 && 4 * wrong >= count; }

bool KickErrors::is_conclusive() const { return count >= kMinConclusiveSample && 3 * wrong >= count; }

KickErrors measure_errors(const Physics& physics, std::span<const CheckedKick> kicks) {
  std::vector<double> relative;
  for (const CheckedKick& kick : kicks) {
    const Residual residual = residual_of(physics, kick);
    const double error = length(residual.error) / residual.scale;
    relative.push_back(residual.has_drifted_rightly && !std::isnan(error) ? error : INFINITY);
  }
  return summarize_errors(physics, std::move(relative));
}

double least_judged_pull(const Physics& physics) {
  const double rounding = kRoundingInVelocityUnits * physics.grid.velocity_unit / std::abs(physics.dt);
  return rounding / (kWrongOverAccuracy * physics.accuracy);
}

KickErrors summarize_errors(const Physics& physics, std::vector<double> relative) {
  KickErrors errors{.count = relative.size()};
  for (const double error : relative) errors.wrong += error > kWrongOverAccuracy * physics.accuracy;
  std::ranges::sort(relative);
  if (!relative.empty()) errors.median = relative[relative.size() / 2];
  return errors;
}

std::optional<std::string> lab_that_explains(const Physics& physics, std::span<const CheckedKick> kicks,
                                             const std::string& own_lab) {
  if (kicks.empty()) return std::nullopt;
  std::optional<std::string> best;
  double least = std::min(kMaxUnexplained, kAboutAsWell * unexplained_by(physics, kicks, whole_pull));
  for (const auto& entry : kicks.front().pull_by_lab) {
    const std::string& lab = entry.first;
    if (lab == own_lab) continue;
    const double left =
        unexplained_by(physics, kicks, [&](const CheckedKick& kick) { return kick.pull_by_lab.at(lab); });
    if (left >= least) continue;
    least = left;
    best = lab;
  }
  return best;
}

}  // namespace driftwell
