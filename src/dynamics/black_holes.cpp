#include "dynamics/black_holes.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "dynamics/conversions.h"
#include "dynamics/leapfrog.h"
#include "gravity/rules.h"
#include "world/chunks.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

constexpr size_t kBlock = 256;
using Column = std::array<double, kBlock>;
using Positions = std::array<std::vector<int64_t>, 3>;

template <class Visit>
void for_blocks(size_t begin, size_t end, const Visit& visit) {
  for (; begin < end; begin += kBlock) visit(begin, std::min(kBlock, end - begin));
}

// In grid steps. Halving first keeps the difference within 64 bits.
double steps_between(int64_t from, int64_t to) { return 2 * ByHalves::to_double((to >> 1) - (from >> 1)); }

double softening_with_a_hole(const Physics& physics, int type) {
  const double length = std::max(physics.softening[type], physics.softening[kBlackHoleType]);
  return std::max(1.0, length / physics.grid.position_unit);
}

// Where the near part ends, in grid steps. The far part's greatest pull falls as the square of this, so it allows a
// step that is as much longer as the substeps are shorter.
double reach_of(const Physics& physics) {
  double finest = INFINITY;
  for (int type = 0; type < kBlackHoleType; ++type) {
    if (physics.softening[type] > 0) finest = std::min(finest, softening_with_a_hole(physics, type));
  }
  if (std::isinf(finest)) finest = softening_with_a_hole(physics, kBlackHoleType);
  return fmm::kSplineReach * finest * (physics.hole_substeps + 1);
}

// The spline's force over the distance, and its depth, at u times its reach (Monaghan and Lattanzio 1985).
double spline_strength(double u, double inverse) {
  const double core = 32. / 3 + u * u * (32 * u - 38.4), cube = inverse * inverse * inverse;
  const double rim = 64. / 3 + u * (-48 + u * (38.4 - 32. / 3 * u)) - cube * (1. / 15);
  return u < 0.5 ? core : u < 1 ? rim : cube;
}
double spline_depth(double u, double inverse) {
  const double core = 2.8 - u * u * (16. / 3 + u * u * (6.4 * u - 9.6));
  const double rim = 3.2 - u * u * (32. / 3 + u * (-16 + u * (9.6 - 32. / 15 * u))) - inverse * (1. / 15);
  return u < 0.5 ? core : u < 1 ? rim : inverse;
}

// Between each particle of a block and one hole, for unit masses and G, and in grid steps.
class alignas(64) Pairs {
 public:
  Pairs(const Physics& physics, const Particles& particles, size_t first, size_t count, const Positions& holes,
        size_t hole) {
    const double reach = reach_of(physics);
    const double widest =
        std::max(reach, fmm::kSplineReach * std::ranges::max(physics.softening) / physics.grid.position_unit);
    vectorized([&] {
      const size_t inside =
          set_newtonian(particles, first, count, {holes[0][hole], holes[1][hole], holes[2][hole]}, widest);
      if (inside > 0 || physics.kernel == Kernel::plummer) soften(physics, &particles.type[first], count, reach);
    });
  }

  std::array<Column, 3> to_hole;
  Column depth;      // Minus the potential.
  Column strength;   // The force over the distance.
  Column far_share;  // Exactly 1 beyond the reach.

 private:
  // Returns how many are within that distance.
  size_t set_newtonian(const Particles& particles, size_t first, size_t count, const GridVector hole, double distance) {
    const int64_t *x = &particles.position[0][first], *y = &particles.position[1][first],
                  *z = &particles.position[2][first];
    size_t inside = 0;
#pragma omp simd reduction(+ : inside)
    for (size_t i = 0; i < count; ++i) {
      const double dx = steps_between(x[i], hole[0]), dy = steps_between(y[i], hole[1]),
                   dz = steps_between(z[i], hole[2]);
      to_hole[0][i] = dx;
      to_hole[1][i] = dy;
      to_hole[2][i] = dz;
      square_[i] = dx * dx + dy * dy + dz * dz + 0x1p-60;  // Which keeps the inverse finite.
      depth[i] = 1 / std::sqrt(square_[i]);
      strength[i] = depth[i] * depth[i] * depth[i];
      far_share[i] = 1;
      inside += square_[i] < 1.001 * distance * distance ? 1 : 0;
    }
    return inside;
  }

  // A pair outside the spline and the reach keeps its bits, since it would not come here in other company.
  void soften(const Physics& physics, const uint8_t* types, size_t count, double reach) {
    std::array<double, kTypes> of_type;
    for (int type = 0; type < kTypes; ++type) of_type[type] = 1 / softening_with_a_hole(physics, type);
    Column per_length;
    for (size_t i = 0; i < count; ++i) per_length[i] = of_type[types[i]];
    const double per_reach = 1 / reach;
#pragma omp simd
    for (size_t i = 0; i < count; ++i) {
      const double u = square_[i] * depth[i] * per_reach, share = u * u * u * spline_strength(u, depth[i] * reach);
      far_share[i] = u < 1 ? share : 1;
    }
    if (physics.kernel == Kernel::plummer) {
#pragma omp simd
      for (size_t i = 0; i < count; ++i) {
        depth[i] = per_length[i] / std::sqrt(square_[i] * per_length[i] * per_length[i] + 1);
        strength[i] = depth[i] * depth[i] * depth[i];
      }
      return;
    }
#pragma omp simd
    for (size_t i = 0; i < count; ++i) {
      const double w = per_length[i] * (1 / fmm::kSplineReach), u = square_[i] * depth[i] * w, inverse = 1 / u;
      const double soft_strength = spline_strength(u, inverse) * w * w * w, soft_depth = spline_depth(u, inverse) * w;
      const double newtonian_strength = strength[i], newtonian_depth = depth[i];
      strength[i] = u < 1 ? soft_strength : newtonian_strength;
      depth[i] = u < 1 ? soft_depth : newtonian_depth;
    }
  }

  Column square_;
};

bool has_black_holes(const Particles& particles, size_t first, size_t count) {
  return std::memchr(&particles.type[first], kBlackHoleType, count) != nullptr;
}

// Moves the particles from one time to another. Both are in half steps from the middle of the step, and the pieces of
// a drift at one velocity add up to exactly Motion's. Motion::drift has looked for offenders.
void glide(const Physics& physics, Particles& particles, double from, double to) {
  const double scale = Motion(physics).drift_scale();
  for (int axis = 0; axis < 3; ++axis) {
    vectorized([=, count = particles.size(), x = particles.position[axis].data(), v = particles.velocity[axis].data()] {
#pragma omp simd
      for (size_t i = 0; i < count; ++i) {
        const double move = ByHalves::to_double(v[i]) * scale;
        x[i] = static_cast<int64_t>(static_cast<uint64_t>(x[i]) + ByHalves::to_nearest(move * to) -
                                    ByHalves::to_nearest(move * from));
      }
    });
  }
}

// The greatest component of an acceleration. Floats that are not negative have the order of their bits.
float strongest(std::span<const Force> forces) {
  return vectorized([forces] {
    int32_t greatest = 0;
    for (const Force& force : forces) {
      for (const float part : force.acceleration)
        greatest = std::max(greatest, std::bit_cast<int32_t>(part) & INT32_MAX);
    }
    return std::bit_cast<float>(greatest);
  });
}

// All that are within `distance` of a hole, or a drift away from there, after the kick of any `forces`. The bits of a
// step do not depend on how many others are included, since the near part is zero for those.
Indices find_near(const Physics& physics, const Particles& particles, size_t begin, size_t end, const Positions& holes,
                  double distance, std::span<const Force> forces = {}) {
  const double scale = 1.001 * std::abs(Motion(physics).drift_scale());
  const double kick_scale = std::abs(physics.dt * force_units(physics).acceleration / physics.grid.velocity_unit);
  Indices near;
  for_blocks(begin, end, [&](size_t first, size_t count) {
    double fastest = 0;
    for (const std::vector<int64_t>& column : particles.velocity)
      fastest = std::max(fastest, static_cast<double>(greatest_size({&column[first], count})) + 1);
    if (!forces.empty()) fastest += kick_scale * strongest(forces.subspan(first, count)) + 1;
    const auto range = static_cast<uint64_t>(std::min(0x1.fffp62, distance + scale * fastest));
    const int64_t *x = &particles.position[0][first], *y = &particles.position[1][first],
                  *z = &particles.position[2][first];
    std::array<bool, kBlock> is_near{};
    uint64_t found = 0;
    for (size_t hole = 0; hole < holes[0].size(); ++hole) {
      const auto is_in_box = [=, low_x = holes[0][hole] - range, low_y = holes[1][hole] - range,
                              low_z = holes[2][hole] - range](size_t i) {
        return std::max(x[i] - low_x, std::max(y[i] - low_y, z[i] - low_z)) <= 2 * range;
      };
      found += vectorized([&is_near, is_in_box, count] {
        uint64_t inside = 0;
        for (size_t i = 0; i < count; ++i) inside += is_in_box(i) ? 1 : 0;
        for (size_t i = 0; i < (inside > 0 ? count : 0); ++i) is_near[i] |= is_in_box(i);
        return inside;
      });
    }
    for (size_t i = 0; found > 0 && i < count; ++i) {
      if (is_near[i]) near.push_back(first + i);
    }
  });
  return near;
}

// A part of the force between a hole and another particle.
struct Share {
  double of_whole;
  double of_far;
};
constexpr Share kWholeForce{1, 0}, kFarPart{0, 1}, kNearPart{1, -1};

// How these particles accelerate each hole along each axis, for a unit G and Grid::mass_scale, and in grid steps.
Bytes sum_pulls(const Physics& physics, std::span<const Particles* const> slices, const Positions& holes, Share share) {
  const size_t hole_count = holes[0].size();
  const auto sum_chunk = [&](const Particles& particles, Chunk chunk) {
    std::vector<ReproducibleSum> sums(3 * hole_count);
    for_blocks(chunk.begin, chunk.end, [&](size_t first, size_t count) {
      alignas(64) Column masses, weights, terms;
      std::copy_n(&particles.mass[first], count, masses.begin());
      for (size_t i = has_black_holes(particles, first, count) ? 0 : count; i < count; ++i) {
        if (particles.type[first + i] == kBlackHoleType) masses[i] = 0;
      }
      for (size_t hole = 0; hole < hole_count; ++hole) {
        const Pairs pairs(physics, particles, first, count, holes, hole);
        vectorized([&, count, share, factor = -1 / physics.grid.mass_scale] {
          for (size_t i = 0; i < count; ++i)
            weights[i] = masses[i] * factor * pairs.strength[i] * (share.of_whole + share.of_far * pairs.far_share[i]);
        });
        for (int axis = 0; axis < 3; ++axis) {
          vectorized([&, count, to_hole = pairs.to_hole[axis].data()] {
            for (size_t i = 0; i < count; ++i) terms[i] = weights[i] * to_hole[i];
          });
          sums[3 * hole + axis] += ReproducibleSum::of({terms.data(), count});
        }
      }
    });
    return sums;
  };
  std::vector<ReproducibleSum> totals(3 * hole_count);
  for (const Particles* slice : slices) {
    for (const auto& sums : map_chunks(slice->size(), [&](Chunk chunk) { return sum_chunk(*slice, chunk); })) {
      for (size_t k = 0; k < sums.size(); ++k) totals[k] += sums[k];
    }
  }
  ByteWriter out;
  for (const ReproducibleSum& total : totals) total.encode(out);
  return out.take();
}

std::vector<double> add_up_pulls(std::span<const Bytes> parts, size_t hole_count) {
  std::vector<ReproducibleSum> totals(3 * hole_count);
  for (const Bytes& part : parts) {
    ByteReader in(part);
    for (ReproducibleSum& total : totals) total += ReproducibleSum::decode(in);
    if (!in.done()) throw DataError("a server pulls more black holes than there are");
  }
  std::vector<double> values(totals.size());
  std::ranges::transform(totals, values.begin(), &ReproducibleSum::value);
  return values;
}

// The owners of the particles give them the same kick, and name any offender.
void kick_copies(const Physics& physics, Particles& copies, std::span<const Force> forces) {
  const Motion motion(physics);
  Bytes kicks(copies.size() * motion.kick_bytes(), 0);
  motion.round_kicks(forces, 0, copies.size(), kicks, 0);  // With hole substeps, the size of a run does not matter.
  motion.kick(copies, 0, copies.size(), kicks, Direction::forward);
}

size_t stops_in_a_drift(const Physics& physics) { return (physics.hole_substeps + 1) / 2; }
size_t recoils_in_a_drift(const Physics& physics) {
  return physics.hole_recoil == HoleRecoil::always ? stops_in_a_drift(physics) : 0;
}

}  // namespace

double reach_of_substeps(const Physics& physics) { return reach_of(physics); }

bool gets_one_kick(const Physics& physics, const Particle& particle, const Particles& holes) {
  const auto distance = [](const GridVector& a, const GridVector& b) {
    const auto along = [&](int axis) { return static_cast<double>(static_cast<__int128>(a[axis]) - b[axis]); };
    return std::hypot(along(0), along(1), along(2));
  };
  const double steps_per_speed = std::abs(physics.dt) * physics.grid.velocity_unit / physics.grid.position_unit;
  for (size_t i = 0; i < holes.size(); ++i) {
    const Particle hole = holes.get(i);
    const double ways = steps_per_speed * (distance(particle.velocity, {}) + distance(hole.velocity, {}));
    if (hole.id == particle.id || distance(particle.position, hole.position) <= reach_of_substeps(physics) + ways)
      return false;
  }
  return true;
}

Particles black_holes_among(const Particles& particles) {
  Particles holes;
  for (size_t i = 0; i < particles.size(); ++i) {
    if (particles.type[i] == kBlackHoleType && holes.size() <= kMaxBlackHoles) holes.push_back(particles.get(i));
  }
  return holes;
}

BlackHolePaths::BlackHolePaths(const Physics& physics, Particles start, Half half, std::vector<Recoil> recoils)
    : physics_(physics),
      half_(half),
      start_(std::move(start)),
      end_(start_),
      recoils_(std::move(recoils)),
      stops_(stops_in_a_drift(physics)) {
  // The owner of a hole that leaves the grid will name it.
  take_substeps(end_, Direction::forward, [&](size_t stop) { stops_[stop] = end_.position; });
  for (const Positions& stop : stops_) {
    for (int axis = 0; axis < 3; ++axis) {
      for (size_t hole = 0; hole < start_.size(); ++hole) {
        range_ = std::max({range_, std::abs(steps_between(stop[axis][hole], start_.position[axis][hole])),
                           std::abs(steps_between(stop[axis][hole], end_.position[axis][hole]))});
      }
    }
  }
  range_ = 1.001 * (range_ + reach_of(physics)) + 8;  // With room for the rounding.
}

bool BlackHolePaths::is_complete() const { return recoils_.size() == recoils_in_a_drift(physics_); }

// In half steps from the middle of the step, over which the stops are spread evenly.
double BlackHolePaths::time_of(size_t stop) const {
  const bool is_before = half_ == Half::before_kick;
  const size_t from_middle = is_before ? stops_.size() - 1 - stop : stop;
  return (is_before ? -1 : 1) * static_cast<double>(2 * from_middle + 1 - physics_.hole_substeps % 2) /
         physics_.hole_substeps;
}

// If a stop falls on the middle of the step, each drift has half of its kick.
double BlackHolePaths::share_of_step_at(size_t stop) const {
  return (time_of(stop) == 0 ? 0.5 : 1) / physics_.hole_substeps;
}

// From a mass over a squared distance in grid steps to a change of velocity.
double BlackHolePaths::kick_scale_at(size_t stop) const {
  const Grid& grid = physics_.grid;
  return physics_.G / (grid.position_unit * grid.position_unit) * physics_.dt / grid.velocity_unit *
         share_of_step_at(stop);
}

template <class AtStop>
Motion::Offender BlackHolePaths::take_substeps(Particles& particles, Direction direction, const AtStop& at_stop) const {
  double now = half_ == Half::before_kick ? -1 : 0, end = now + 1;
  if (direction == Direction::backward) std::swap(now, end);
  Motion::Offender offender;
  for (size_t k = 0; k < stops_.size(); ++k) {
    const size_t stop = direction == Direction::forward ? k : stops_.size() - 1 - k;
    glide(physics_, particles, std::exchange(now, time_of(stop)), time_of(stop));
    at_stop(stop);
    offender = std::max(offender, kick(particles, stop, direction));
  }
  glide(physics_, particles, now, end);
  return offender;
}

auto BlackHolePaths::kicks_at(const Particles& particles, size_t first, size_t count, size_t stop,
                              Direction direction) const {
  const double sign = static_cast<int>(direction), scale = kick_scale_at(stop) * sign;
  const Positions& holes = stops_[stop];
  std::array<Column, 3> kicks;
  for (Column& column : kicks) std::fill_n(column.begin(), count, 0);
  for (size_t hole = 0; hole < start_.size(); ++hole) {
    const Pairs pairs(physics_, particles, first, count, holes, hole);
    vectorized([&, count, types = &particles.type[first], factor = scale * start_.mass[hole]] {
#pragma omp simd
      for (size_t i = 0; i < count; ++i) {
        const double near_share = 1 - pairs.far_share[i];
        const double weight = factor * pairs.strength[i] * (types[i] == kBlackHoleType ? 1 : near_share);
        for (int axis = 0; axis < 3; ++axis) kicks[axis][i] += weight * pairs.to_hole[axis][i];
      }
    });
  }
  for (size_t i = stop < recoils_.size() && has_black_holes(particles, first, count) ? 0 : count; i < count; ++i) {
    if (particles.type[first + i] != kBlackHoleType) continue;
    const size_t hole = std::ranges::find(start_.id, particles.id[first + i]) - start_.id.begin();
    for (int axis = 0; hole < start_.size() && axis < 3; ++axis)
      kicks[axis][i] += sign * recoils_[stop][3 * hole + axis];
  }
  return kicks;
}

Motion::Offender BlackHolePaths::kick(Particles& particles, size_t stop, Direction direction) const {
  Motion::Offender offender;
  for_blocks(0, particles.size(), [&](size_t first, size_t count) {
    const std::array<Column, 3> kicks = kicks_at(particles, first, count, stop, direction);
    for (int axis = 0; axis < 3; ++axis) {
      const auto kick_one = [velocity = particles.velocity[axis].data(), change = kicks[axis].data(), first](size_t i) {
        return add_rounded<ByHalves>(velocity[i], change[i - first]);
      };
      offender = std::max(offender, move_each(first, first + count, kick_one));
    }
  });
  return offender;
}

// None of these moves looks for offenders, since the slice will make them again.
Particles BlackHolePaths::neighbours_at_first_stop(const Particles& particles, size_t begin, size_t end,
                                                   std::span<const Force> forces, double range) const {
  Indices places;
  if (forces.empty() || physics_.external.empty()) {
    places = find_near(physics_, particles, begin, end, start_.position, range, forces);
  } else {  // Only the kick itself shows how far an external field sends them.
    places.resize(end - begin);
    std::iota(places.begin(), places.end(), begin);
  }
  if (places.empty()) return {};
  Particles near = gather(particles, places);
  if (!forces.empty()) {
    std::vector<Force> own(places.size());
    std::ranges::transform(places, own.begin(), [&](uint32_t place) { return forces[place]; });
    kick_copies(physics_, near, own);
    near = gather(near, find_near(physics_, near, 0, near.size(), start_.position, range));
  }
  glide(physics_, near, half_ == Half::before_kick ? -1 : 0, time_of(0));
  return near;
}

void BlackHolePaths::pass_stop(Particles& neighbours, size_t stop) const {
  kick(neighbours, stop, Direction::forward);
  glide(physics_, neighbours, time_of(stop), time_of(stop + 1));
}

Bytes BlackHolePaths::near_pulls_of(std::span<const Particles* const> neighbours) const {
  DW_CHECK(!is_complete());
  return sum_pulls(physics_, neighbours, stops_[recoils_.size()], kNearPart);
}

BlackHolePaths BlackHolePaths::with_next_recoil(std::span<const Bytes> pulls) const {
  DW_CHECK(!is_complete());
  std::vector<Recoil> recoils = recoils_;
  for (double& change : recoils.emplace_back(add_up_pulls(pulls, start_.size())))
    change *= kick_scale_at(recoils_.size()) * physics_.grid.mass_scale;
  return {physics_, start_, half_, std::move(recoils)};
}

Motion::Offender BlackHolePaths::deflect(Particles& particles, size_t begin, size_t end, Direction direction) const {
  DW_CHECK(is_complete());
  const Indices places =
      find_near(physics_, particles, begin, end, (direction == Direction::forward ? end_ : start_).position, range_);
  if (places.empty()) return std::nullopt;
  Particles near = gather(particles, places);
  Motion(physics_).drift(near, 0, near.size(),
                         direction == Direction::forward ? Direction::backward : Direction::forward);
  const Motion::Offender offender = take_substeps(near, direction, [](size_t) {});
  for (int axis = 0; axis < 3; ++axis) {
    for (size_t k = 0; k < places.size(); ++k) {
      particles.position[axis][places[k]] = near.position[axis][k];
      particles.velocity[axis][places[k]] = near.velocity[axis][k];
    }
  }
  return offender ? Motion::Offender(places[*offender]) : std::nullopt;
}

// Copies go back through the drift, so it does not matter in which slice a particle began it.
double BlackHolePaths::sharpness_behind(const Particles& particles, size_t begin, size_t end) const {
  const Indices places = find_near(physics_, particles, begin, end, end_.position, range_);
  if (places.empty()) return 0;
  Particles near = gather(particles, places);
  double sharpest = 0;
  take_substeps(near, Direction::backward, [&](size_t stop) {
    const double per_kick = physics_.grid.velocity_unit / std::abs(physics_.dt * share_of_step_at(stop));
    for_blocks(0, near.size(), [&](size_t first, size_t count) {
      const auto [x, y, z] = kicks_at(near, first, count, stop, Direction::forward);
      for (size_t i = 0; i < count; ++i) {
        const double acceleration = per_kick * std::sqrt(x[i] * x[i] + y[i] * y[i] + z[i] * z[i]);
        const double softening = physics_.softening[near.type[first + i]];
        if (softening > 0) sharpest = std::max(sharpest, acceleration / softening);
      }
    });
  });
  return sharpest / physics_.hole_substeps / physics_.hole_substeps;
}

Bytes StepPaths::encode() const {
  if (!before_kick) return {};
  ByteWriter out;
  out.put_bytes(pack(before_kick->start()));
  out.put_bytes(pack(after_kick->start()));
  for (const SharedPaths& paths : {before_kick, after_kick}) {
    for (const BlackHolePaths::Recoil& recoil : paths->recoils()) {
      for (const double change : recoil) out.put(change);
    }
  }
  return out.take();
}

StepPaths StepPaths::decode(const Physics& physics, ByteView bytes) {
  if (!physics.has_hole_substeps() && bytes.empty()) return {};
  ByteReader in(bytes);
  const ByteView holes_at_start = in.get_bytes(), holes_after_kick = in.get_bytes();
  const auto read = [&](BlackHolePaths::Half half) {
    Particles holes = unpack(half == BlackHolePaths::Half::before_kick ? holes_at_start : holes_after_kick);
    if (holes.size() > kMaxBlackHoles) throw DataError("a change has too many black holes");
    std::vector recoils(recoils_in_a_drift(physics), BlackHolePaths::Recoil(3 * holes.size()));
    for (BlackHolePaths::Recoil& recoil : recoils) {
      for (double& change : recoil) change = in.get<double>();
    }
    return std::make_shared<const BlackHolePaths>(physics, std::move(holes), half, std::move(recoils));
  };
  StepPaths paths{read(BlackHolePaths::Half::before_kick), read(BlackHolePaths::Half::after_kick)};
  if (!in.done() || !physics.has_hole_substeps()) throw DataError("a change has black holes that its run lacks");
  return paths;
}

BlackHoleStep::BlackHoleStep(const Physics& physics, const Particles& holes) : physics_(physics) {
  DW_CHECK(physics.has_hole_substeps());
  if (holes.size() > kMaxBlackHoles) throw OffGridError("{}", too_many_black_holes());
  Indices order(holes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](uint32_t i) { return holes.id[i]; });
  paths_.before_kick =
      std::make_shared<const BlackHolePaths>(physics, gather(holes, order), BlackHolePaths::Half::before_kick);
}

void BlackHoleStep::recoil(std::span<const Bytes> pulls) {
  SharedPaths& paths = paths_.after_kick ? paths_.after_kick : paths_.before_kick;
  paths = std::make_shared<const BlackHolePaths>(paths->with_next_recoil(pulls));
}

Bytes BlackHoleStep::pulls_of(std::span<const Particles* const> slices) const {
  return sum_pulls(physics_, slices, paths_.before_kick->end().position,
                   physics_.hole_recoil == HoleRecoil::always ? kFarPart : kWholeForce);
}

void BlackHoleStep::kick(std::span<const Bytes> pulls) {
  DW_CHECK(paths_.before_kick->is_complete());
  Particles holes = paths_.before_kick->end();
  const std::vector<double> totals = add_up_pulls(pulls, holes.size());
  forces_.resize(holes.size());
  for (size_t k = 0; k < totals.size(); ++k)
    forces_[k / 3].acceleration[k % 3] = static_cast<float>(totals[k] / fmm::kGridStep / fmm::kGridStep);
  kick_copies(physics_, holes, forces_);
  paths_.after_kick =
      std::make_shared<const BlackHolePaths>(physics_, std::move(holes), BlackHolePaths::Half::after_kick);
}

void BlackHoleStep::complete_forces(const Particles& particles, std::span<const Force> from_tree,
                                    std::vector<Force>& forces) const {
  const Particles& holes = paths_.after_kick->start();
  forces.resize(from_tree.size());
  const auto complete_block = [&](size_t first, size_t count) {
    alignas(64) std::array<Column, 4> sums{};
    for (size_t hole = 0; hole < holes.size(); ++hole) {
      const Pairs pairs(physics_, particles, first, count, holes.position, hole);
      vectorized([&, count, ids = &particles.id[first], id = holes.id[hole],
                  mass = holes.mass[hole] / physics_.grid.mass_scale] {
#pragma omp simd
        for (size_t i = 0; i < count; ++i) {
          const double weight = mass * pairs.strength[i] * pairs.far_share[i];
          for (int axis = 0; axis < 3; ++axis) sums[axis][i] += weight * pairs.to_hole[axis][i];
          sums[3][i] -= (ids[i] == id ? 0 : mass) * pairs.depth[i];
        }
      });
    }
    // Only the sum of the potentials is used. So a star has all the energy of its pair with a hole, and the hole none.
    constexpr double kPerLength = 1 / fmm::kGridStep;
    vectorized([&, count, from = &from_tree[first], to = &forces[first]] {
#pragma omp simd
      for (size_t i = 0; i < count; ++i) {
        for (int axis = 0; axis < 3; ++axis)
          to[i].acceleration[axis] =
              from[i].acceleration[axis] + static_cast<float>(sums[axis][i] * (kPerLength * kPerLength));
        to[i].potential = from[i].potential + static_cast<float>(sums[3][i] * (2 * kPerLength));
      }
    });
    if (!has_black_holes(particles, first, count)) return;
    for (size_t i = 0; i < count; ++i) {
      if (particles.type[first + i] != kBlackHoleType) continue;
      const size_t hole = std::ranges::find(holes.id, particles.id[first + i]) - holes.id.begin();
      if (hole == holes.size() || particles.get(first + i) != paths_.before_kick->end().get(hole))
        throw DataError("black hole {} is not where the servers have it", particles.id[first + i]);
      forces[first + i] = {forces_[hole].acceleration, static_cast<float>(sums[3][i] * kPerLength)};
    }
  };
  for_chunks(particles.size(), [&](Chunk chunk) { for_blocks(chunk.begin, chunk.end, complete_block); });
}

std::string too_many_black_holes() {
  return fmt::format("--hole-substeps allows at most {} black holes (particles of type 5)", kMaxBlackHoles);
}

}  // namespace driftwell
