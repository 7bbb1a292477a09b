#include "formats/zero_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace driftwell {
namespace {

constexpr uint64_t kLeastRows = 16;     // A few bodies are typed in, and often end with massless or resting ones.
constexpr uint64_t kLeastZeroRows = 2;  // One is a central body, or a test particle.
constexpr uint64_t kMostPrimaries = 2;  // The restricted problem has one or two bodies, and then tracers.
constexpr double kLeastChance = 1e-6;   // Zeros that are scattered over a table may also fall at its end.
constexpr size_t kMostSampledRows = 1024;
// The dynamical mass, r v^2 / G, is under twice the mass that binds the particles, and about 0.3 of that of a sphere in
// equilibrium. These limits leave room for discs and for encounters.
constexpr double kLeastDynamicalShare = 1.0 / 16, kMostDynamicalShare = 4;
// The particles of a galaxy's components seldom differ in mass by more.
constexpr double kMostOrdinaryMassRatio = 100;
// A host's tide cannot explain the motions within a cloud that is this small beside its distance.
constexpr double kCompactShare = 0.1;

template <class Value>
double median(const std::vector<Vector>& points, const Value& value) {
  std::vector<double> values(points.size());
  std::ranges::transform(points, values.begin(), value);
  const auto middle = values.begin() + static_cast<ptrdiff_t>(values.size() / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// The median point, and the median distance from it.
std::pair<Vector, double> centre_and_radius(const std::vector<Vector>& points) {
  Vector centre{};
  for (int axis = 0; axis < 3; ++axis) centre[axis] = median(points, [&](const Vector& x) { return x[axis]; });
  const auto distance = [&](const Vector& x) {
    return std::hypot(x[0] - centre[0], x[1] - centre[1], x[2] - centre[2]);
  };
  return {centre, median(points, distance)};
}

void keep_every_other(std::vector<Vector>& points) {
  for (size_t i = 0; i < points.size() / 2; ++i) points[i] = points[2 * i];
  points.resize(points.size() / 2);
}

}  // namespace

void ZeroRowFinder::Table::add(const std::vector<double>& values, size_t columns) {
  for (size_t first = 0; first < values.size(); first += columns) {
    const bool is_zero = std::ranges::all_of(std::span(&values[first], columns), [](double x) { return x == 0; });
    ++rows;
    zero_rows += is_zero ? 1 : 0;
    last_zero_rows = is_zero ? last_zero_rows + 1 : 0;
  }
}

bool ZeroRowFinder::Table::has_only_primaries() const { return rows - last_zero_rows <= kMostPrimaries; }

bool ZeroRowFinder::Table::ends_in_unexpected_zeros() const {
  if (last_zero_rows < kLeastZeroRows || is_all_zeros()) return false;
  const double earlier_share =
      static_cast<double>(zero_rows - last_zero_rows) / static_cast<double>(rows - last_zero_rows);
  return std::pow(earlier_share, static_cast<double>(last_zero_rows)) < kLeastChance;
}

void ZeroRowFinder::add(const Batch& batch) {
  Type& type = types_[batch.type];
  for (size_t i = 0; i < batch.size(); ++i) {
    type.mass += batch.mass[i];
    if (((type.masses.rows + i) & (type.stride - 1)) != 0) continue;
    std::copy_n(&batch.position[3 * i], 3, type.sampled_positions.emplace_back().begin());
    std::copy_n(&batch.velocity[3 * i], 3, type.sampled_velocities.emplace_back().begin());
    if (type.sampled_positions.size() < kMostSampledRows) continue;
    keep_every_other(type.sampled_positions);
    keep_every_other(type.sampled_velocities);
    type.stride *= 2;
  }
  type.coordinates.add(batch.position, 3);
  type.velocities.add(batch.velocity, 3);
  type.masses.add(batch.mass, 1);
}

// For a type of which only the first rows have mass: whether they are too light to hold the rest, and are better
// explained as the first of many equal particles.
bool ZeroRowFinder::tracers_move_as_if_massive(int type) const {
  const Type& own = types_[type];
  const auto [centre, radius] = centre_and_radius(own.sampled_positions);
  const double speed = centre_and_radius(own.sampled_velocities).second;
  const double dynamical_mass = radius * speed * speed / G_;
  if (own.mass == 0 || !(dynamical_mass > kMostDynamicalShare * own.mass)) return false;

  const auto massive = [](const Type& of) { return of.masses.rows - of.masses.zero_rows; };
  const auto particle_mass = [&](const Type& of) { return of.mass / static_cast<double>(massive(of)); };
  const double share = dynamical_mass / (particle_mass(own) * static_cast<double>(totals_[type]));
  if (share > kMostDynamicalShare) return false;
  double other_mass = 0;
  for (const Type& other : types_) {
    if (massive(other) >= kLeastRows && particle_mass(own) < kMostOrdinaryMassRatio * particle_mass(other)) return true;
    if (&other != &own) other_mass += other.mass;
  }
  if (dynamical_mass < kMostDynamicalShare * other_mass) return false;
  if (has_external_ && radius > kCompactShare * std::hypot(centre[0], centre[1], centre[2])) return false;
  return share > kLeastDynamicalShare;
}

std::optional<std::string> ZeroRowFinder::find() const {
  const bool all_at_origin = std::ranges::all_of(types_, &Table::is_all_zeros, &Type::coordinates);
  for (int type = 0; type < kTypes; ++type) {
    const Type& own = types_[type];
    if (own.masses.rows < kLeastRows) continue;
    const auto describe = [type](const char* name, const Table& table) {
      return fmt::format("the {} of the last {} of {} particles of type {} are all zeros", name, table.last_zero_rows,
                         table.rows, type);
    };
    // A whole type at the origin is meant only if the snapshot is one heap with mass.
    const bool is_blank = own.coordinates.is_all_zeros() && (!all_at_origin || own.masses.is_all_zeros());
    if (is_blank || own.coordinates.ends_in_unexpected_zeros()) return describe("Coordinates", own.coordinates);
    for (const auto& [name, table] : {std::pair("Velocities", own.velocities), std::pair("Masses", own.masses)}) {
      const bool is_restricted_problem = own.masses.has_only_primaries() && table.has_only_primaries();
      if (!is_restricted_problem && table.ends_in_unexpected_zeros()) return describe(name, table);
    }
    if (own.masses.has_only_primaries() && tracers_move_as_if_massive(type)) {
      return describe("Masses", own.masses) + ", and those before are far too light to hold them";
    }
  }
  return std::nullopt;
}

std::optional<std::string> ZeroRowFinder::remark(int type) const {
  const Type& own = types_[type];
  if (own.masses.rows < kLeastRows) return std::nullopt;
  if (own.masses.last_zero_rows > 0) {
    return fmt::format("the Masses of type {} end in zeros, so {} of its {} particles are taken as massless tracers",
                       type, own.masses.zero_rows, own.masses.rows);
  }
  if (own.velocities.is_all_zeros() && !std::ranges::all_of(types_, &Table::is_all_zeros, &Type::velocities)) {
    return fmt::format("the Velocities of type {} are all zeros, so it starts at rest while other types move", type);
  }
  return std::nullopt;
}

}  // namespace driftwell
