#include "dynamics/component.h"

#include <Random123/philox.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/errors.h"
#include "dynamics/leapfrog.h"

namespace driftwell {
namespace {

using std::numbers::pi;

constexpr double kDiscThicknessInHeights = 2;     // Holds three quarters of a sech^2 sheet.
constexpr double kDiscVerticalShare = 0.9999;     // Cuts the sheet off at five scale heights.
constexpr double kFastestOverEscapeSpeed = 0.95;  // A Gaussian's tail would leave the galaxy.
constexpr double kLargestDeviate = 7;             // Box and Muller's method gives at most 6.8 from 32 bits.

// A server draws the whole zone of a block to find its drift. Up to this size that takes under a second, and a
// component is one zone.
constexpr uint64_t kMostParticlesInOneZone = 1 << 20;
// Otherwise a zone has at least so many. Subtracting their mean lowers their variance by one part in this number.
constexpr uint64_t kFewestParticlesInAZone = 1 << 14;

// Eight numbers in (0, 1), which depend on the seed and the ID alone.
std::array<double, 8> draw(uint64_t seed, uint64_t id) {
  const auto words = r123::Philox4x64()({{id, 0, 0, 0}}, {{seed, 0}});
  std::array<double, 8> uniforms{};
#pragma GCC unroll 8
  for (size_t i = 0; i < uniforms.size(); ++i) {
    uniforms[i] = (static_cast<double>(static_cast<uint32_t>(words[i / 2] >> (i % 2 * 32))) + 0.5) * 0x1p-32;
  }
  return uniforms;
}

Vector gaussian(std::span<const double, 4> uniforms) {
  const double planar = std::sqrt(-2 * portable::log(uniforms[0]));
  const portable::Direction heading = portable::direction(uniforms[1]);
  const double third = std::sqrt(-2 * portable::log(uniforms[2])) * portable::direction(uniforms[3]).cos;
  return {planar * heading.cos, planar * heading.sin, third};
}

Vector on_sphere(double radius, double vertical_share, portable::Direction azimuth) {
  const double z = 2 * vertical_share - 1;
  const double planar = radius * std::sqrt(1 - z * z);
  return {planar * azimuth.cos, planar * azimuth.sin, radius * z};
}

Vector sum(const Vector& a, const Vector& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }

Vector scaled(const Vector& v, double factor) { return {factor * v[0], factor * v[1], factor * v[2]}; }

double squared_length(const Vector& v) { return v[0] * v[0] + v[1] * v[1] + v[2] * v[2]; }

Vector total(const std::vector<Vector>& vectors) {
  return std::accumulate(vectors.begin(), vectors.end(), Vector{}, sum);
}

// Turns the velocities a little, until they add up to nothing. Each keeps its speed, and no direction is preferred, so
// an isotropic distribution function stays exactly what it was.
void turn_until_balanced(std::vector<Vector>& velocities) {
  constexpr int kRounds = 10;  // Each leaves about a third of the sum.
  for (int round = 0; round < kRounds; ++round) {
    const Vector correction = scaled(total(velocities), -1 / static_cast<double>(velocities.size()));
    for (Vector& velocity : velocities) {
      const Vector shifted = sum(velocity, correction);
      const double square = squared_length(shifted);
      if (square > 0) velocity = scaled(shifted, std::sqrt(squared_length(velocity) / square));
    }
  }
}

// Whoever submits a run chooses its grid.
int64_t fitting(std::optional<int64_t> on_grid) {
  if (!on_grid) throw OffGridError("the model's particles do not fit the run's grid");
  return *on_grid;
}

size_t rounded(double value) { return static_cast<size_t>(value + 0.5); }

}  // namespace

Vector Placement::rotate(const Vector& v) const {
  const double y = tilt.cos * v[1] - tilt.sin * v[2];
  return {node.cos * v[0] - node.sin * y, node.sin * v[0] + node.cos * y, tilt.sin * v[1] + tilt.cos * v[2]};
}

Component::Component(Profile profile, const Placement& placement, const Population& population, size_t blocks)
    : profile_(std::move(profile)), placement_(placement), population_(population), blocks_(blocks) {
  DW_CHECK(blocks > 0 && blocks <= population.count);
  for (size_t first = 0; first < blocks_;) {
    const size_t count = blocks_in_shell(first);
    add_rings(first, count);
    first += count;
  }
  add_zones();
}

void Component::add_zones() {
  const bool is_large = population_.count > kMostParticlesInOneZone;
  if (is_large && population_.drift_cure != DriftCure::always) return;
  const uint64_t fewest = is_large ? kFewestParticlesInAZone : population_.count;
  for (const Ring& ring : rings_) {
    const uint64_t before = count_before(ring.first_block);
    if (zones_.empty() ||
        std::min(before - count_before(zones_.back()->first_block), population_.count - before) >= fewest)
      zones_.emplace_back(std::make_unique<Zone>())->first_block = ring.first_block;
    zones_.back()->end_block = ring.first_block + ring.blocks;
  }
}

Component::Span Component::shell(size_t first_block, size_t blocks) const {
  const auto all = static_cast<double>(blocks_);
  return {static_cast<double>(first_block) / all, static_cast<double>(first_block + blocks) / all};
}

// The fewest blocks for which the shell is as thick as they are wide.
size_t Component::blocks_in_shell(size_t first_block) const {
  const double inner = profile_.radius_at(shell(first_block, 0).from);
  const size_t left = blocks_ - first_block;
  for (size_t count = 1; 2 * count <= left; ++count) {
    const double outer = profile_.radius_at(shell(first_block, count).to);
    const double width = outer - inner;
    const double middle = (inner + outer) / 2;
    const double girth = profile_.is_disc() ? std::max(width, kDiscThicknessInHeights * profile_.height) : 2 * middle;
    if (static_cast<double>(count) * width * width >= 2 * pi * middle * girth) return count;
  }
  return left;
}

void Component::add_rings(size_t first_block, size_t blocks) {
  const Span radial = shell(first_block, blocks);
  const double width = profile_.radius_at(radial.to) - profile_.radius_at(radial.from);
  const auto all = static_cast<double>(blocks);
  const bool flat = profile_.is_disc();
  const size_t rings =
      std::max<size_t>(1, rounded(flat ? kDiscThicknessInHeights * profile_.height / width : std::sqrt(pi * all) / 2));
  size_t done = 0;
  for (size_t ring = 1; ring <= rings; ++ring) {
    // A disc's layers are of equal mass, and a sphere's bands of equal angle.
    const double t = static_cast<double>(ring) / static_cast<double>(rings);
    const size_t until = rounded(all * (flat ? t : (1 - portable::direction(t / 2).cos) / 2));
    if (until == done) continue;
    const Span vertical{static_cast<double>(done) / all, static_cast<double>(until) / all};
    rings_.push_back({first_block + done, until - done, radial, vertical, profile_.row_below(radial.from)});
    done = until;
  }
}

void Component::add_to(InputExtent& extent) const {
  const double edge = profile_.rows.back().radius + kLargestDeviate * profile_.height;
  double speed = 0;
  for (const Profile::Row& row : profile_.rows) {
    speed = std::max({speed, row.escape_speed, row.rotation + kLargestDeviate * row.dispersion});
  }
  for (int axis = 0; axis < 3; ++axis) {
    extent.low[axis] = std::min(extent.low[axis], placement_.centre[axis] - edge);
    extent.high[axis] = std::max(extent.high[axis], placement_.centre[axis] + edge);
    extent.top_speed = std::max(extent.top_speed, std::abs(placement_.motion[axis]) + kDiscRadialOverVertical * speed);
  }
  const double mass = profile_.mass / static_cast<double>(population_.count);
  extent.lightest_mass = extent.count == 0 ? mass : std::min(extent.lightest_mass, mass);
  extent.total_mass += profile_.mass;
  extent.count += population_.count;
}

const Component::Ring& Component::ring_of(size_t block) const {
  return *(std::partition_point(rings_.begin(), rings_.end(), [&](const Ring& r) { return r.first_block <= block; }) -
           1);
}

Component::Site Component::site(const Ring& ring, size_t block, std::span<const double, 3> uniforms) const {
  const Profile::Row row = profile_.at(ring.radial.at(uniforms[0]), ring.first_row);
  const double vertical = ring.vertical.at(uniforms[1]);
  const portable::Direction azimuth = portable::direction(
      (static_cast<double>(block - ring.first_block) + uniforms[2]) / static_cast<double>(ring.blocks));
  if (!profile_.is_disc()) return {row, azimuth, on_sphere(row.radius, vertical, azimuth)};
  const double tanh = (2 * vertical - 1) * kDiscVerticalShare;
  const double z = profile_.height / 2 * portable::log((1 + tanh) / (1 - tanh));
  return {row, azimuth, {row.radius * azimuth.cos, row.radius * azimuth.sin, z}};
}

Vector Component::velocity(const Site& site, std::span<const double, 4> uniforms) const {
  const Profile::Row& row = site.row;
  if (profile_.shape == Shape::cold_sphere) return {};
  if (profile_.shape == Shape::plummer_sphere) {
    const double speed = row.escape_speed * plummer_speed_quantile(uniforms[0]);
    return on_sphere(speed, uniforms[1], portable::direction(uniforms[2]));
  }
  const Vector deviates = gaussian(uniforms);
  if (profile_.shape == Shape::jeans_sphere) {
    const double length = std::sqrt(deviates[0] * deviates[0] + deviates[1] * deviates[1] + deviates[2] * deviates[2]);
    const double scale = std::min(row.dispersion, kFastestOverEscapeSpeed * row.escape_speed / length);
    return {scale * deviates[0], scale * deviates[1], scale * deviates[2]};
  }
  // Epicycles in a flat rotation curve are sqrt(2) times hotter across than along.
  const double radial_dispersion = kDiscRadialOverVertical * row.dispersion;
  const double outward = radial_dispersion * deviates[0];
  const double forward = row.rotation + radial_dispersion / std::numbers::sqrt2 * deviates[1];
  return {outward * site.azimuth.cos - forward * site.azimuth.sin,
          outward * site.azimuth.sin + forward * site.azimuth.cos, row.dispersion * deviates[2]};
}

GridVector Component::place(const Grid& grid, const Vector& position) const {
  const Vector placed = sum(placement_.rotate(position), placement_.centre);
  GridVector integers{};
  for (int axis = 0; axis < 3; ++axis) integers[axis] = fitting(position_on_grid(grid, axis, placed[axis]));
  return integers;
}

GridVector Component::landmark(const Grid& grid, size_t block) const {
  return place(grid, site(ring_of(block), block, Vector{0.5, 0.5, 0.5}).position);
}

void Component::store(const Grid& grid, const Vector& position, const Vector& velocity, size_t index,
                      Particles& out) const {
  const GridVector placed = place(grid, position);
  const Vector moving = sum(placement_.rotate(velocity), placement_.motion);
  for (int axis = 0; axis < 3; ++axis) {
    out.position[axis][index] = placed[axis];
    out.velocity[axis][index] = fitting(velocity_on_grid(grid, moving[axis]));
  }
}

void Component::draw_from_rows(const Grid& grid, size_t block, size_t first, Particles& out) const {
  const Ring& ring = ring_of(block);
  // Each particle is one long chain of arithmetic. Taking a batch through each stage in turn lets the chains overlap.
  constexpr size_t kBatch = 32;
  std::array<std::array<double, 8>, kBatch> uniforms;
  std::array<Site, kBatch> sites;
  std::array<Vector, kBatch> velocities;
  for (size_t begin = first; begin < out.size(); begin += kBatch) {
    const size_t count = std::min(kBatch, out.size() - begin);
    for (size_t i = 0; i < count; ++i) uniforms[i] = draw(population_.seed, out.id[begin + i]);
    for (size_t i = 0; i < count; ++i) sites[i] = site(ring, block, std::span(uniforms[i]).first<3>());
    for (size_t i = 0; i < count; ++i) velocities[i] = velocity(sites[i], std::span(uniforms[i]).last<4>());
    for (size_t i = 0; i < count; ++i) store(grid, sites[i].position, velocities[i], begin + i, out);
  }
}

Component::Sample Component::sample(size_t block) const {
  const Ring& ring = ring_of(block);
  Sample drawn;
  for (uint64_t i = count_before(block), end = count_before(block + 1); i < end; ++i) {
    RandomStream random(population_.seed, population_.stream, population_.first_id + i - population_.id_offset);
    const double radial = ring.radial.at(random.uniform());
    const double vertical = ring.vertical.at(random.uniform());
    const auto [cos, sin] = portable::direction((static_cast<double>(block - ring.first_block) + random.uniform()) /
                                                static_cast<double>(ring.blocks));
    const MeridionalPoint point = profile_.sampler({radial, vertical}, random);
    drawn.positions.push_back({point.R * cos, point.R * sin, point.z});
    drawn.velocities.push_back({point.v_R * cos - point.v_phi * sin, point.v_R * sin + point.v_phi * cos, point.v_z});
  }
  return drawn;
}

Vector Component::drift(size_t block) const {
  if (zones_.empty()) return {};
  Zone& zone = **std::ranges::partition_point(zones_, [&](const auto& other) { return other->end_block <= block; });
  std::call_once(zone.found, [&] {
    Vector all{};
    for (size_t each = zone.first_block; each < zone.end_block; ++each) all = sum(all, total(sample(each).velocities));
    zone.drift = scaled(all, 1 / static_cast<double>(count_before(zone.end_block) - count_before(zone.first_block)));
  });
  return zone.drift;
}

void Component::draw_from_sampler(const Grid& grid, size_t block, size_t first, Particles& out) const {
  Sample drawn = sample(block);
  if (population_.drift_cure != DriftCure::none && !profile_.is_isotropic) {
    // Turning the velocities of each block would take away their rotation or their anisotropy.
    const Vector correction = scaled(drift(block), -1);
    for (Vector& velocity : drawn.velocities) velocity = sum(velocity, correction);
  } else if (population_.drift_cure != DriftCure::none) {
    turn_until_balanced(drawn.velocities);
  }
  for (size_t i = 0; i < drawn.positions.size(); ++i)
    store(grid, drawn.positions[i], drawn.velocities[i], first + i, out);
}

void Component::generate(const Grid& grid, size_t block, Particles& out) const {
  const uint64_t first = count_before(block);
  const uint64_t end = count_before(block + 1);
  const size_t old_size = out.size();
  out.type.resize(old_size + (end - first), population_.type);
  out.mass.resize(out.type.size(), profile_.mass / static_cast<double>(population_.count));
  out.resize(out.type.size());
  std::iota(out.id.begin() + static_cast<ptrdiff_t>(old_size), out.id.end(), population_.first_id + first);
  if (profile_.sampler) {
    draw_from_sampler(grid, block, old_size, out);
  } else {
    draw_from_rows(grid, block, old_size, out);
  }
}

}  // namespace driftwell
