#include "dynamics/diagnostics.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "dynamics/conversions.h"
#include "dynamics/external_field.h"
#include "dynamics/grid_choice.h"
#include "world/prefetch.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// GADGET-2's ErrTolIntAccuracy in its examples: dt = sqrt(2 eta softening / |a|) (Springel 2005, equation 34).
constexpr double kEta = 0.025;
// Servers of release 0.6 can share a run of this version, and cannot decode the counts of earlier substeps.
constexpr uint32_t kLastVersionWithOneCount = 10;

// In grid units from the grid's centre. Halving first keeps the difference within 64 bits.
template <class Convert>
double from_centre(int64_t position) {
  return 2 * Convert::to_double((position >> 1) - (Grid::kPositionCentre >> 1));
}

double greatest_sharpness(const Physics& physics, const uint8_t* types, std::span<const Force> forces) {
  std::array<double, kTypes> weights;
  for (int type = 0; type < kTypes; ++type) {
    weights[type] = physics.softening[type] > 0 ? physics.grid.position_unit / physics.softening[type] : 0;
  }
  std::array<double, Diagnostics::kBlockParticles> values;
  const double heaviest = std::ranges::max(weights);
  if (std::ranges::all_of(weights, [=](double weight) { return weight == 0 || weight == heaviest; })) {
    values.fill(heaviest);
  } else {
    for (size_t i = 0; i < forces.size(); ++i) values[i] = weights[types[i]];
  }
#pragma omp simd
  for (size_t i = 0; i < forces.size(); ++i) {
    const auto weighted = [&](int axis) { return forces[i].acceleration[axis] * values[i]; };
    values[i] = weighted(0) * weighted(0) + weighted(1) * weighted(1) + weighted(2) * weighted(2);
  }
  int64_t greatest = 0;  // Doubles that are not negative have the order of their bits.
  for (size_t i = 0; i < forces.size(); ++i) greatest = std::max(greatest, std::bit_cast<int64_t>(values[i]));
  return std::bit_cast<double>(greatest);
}

using Flags = std::array<uint8_t, Diagnostics::kBlockParticles>;

Flags flags_of(std::span<const uint32_t> places, size_t begin, size_t end) {
  Flags flags{};
  for (auto place = std::ranges::lower_bound(places, begin); place != places.end() && *place < end; ++place)
    flags[*place - begin] = 1;
  return flags;
}

// It goes by the change of the velocities, so it sees what was applied. A particle on which nothing pulls is exact.
uint64_t count_coarse_kicks(const Physics& physics, const std::array<const int64_t*, 3>& after,
                            const Diagnostics::Velocities& before, std::span<const Force> forces,
                            const Flags& is_doubtful) {
  const double least = least_kick_in_units(physics);
  const auto enough = std::bit_ceil(static_cast<uint64_t>(std::min(least, 0x1p60)) + 1);
  uint64_t suspects = 0;  // Most blocks have none, and integers show that sooner.
  for (size_t i = 0; i < forces.size(); ++i) {
    const auto raised = [&](int axis) { return static_cast<uint64_t>(after[axis][i]) - before[axis][i] + enough; };
    suspects += (raised(0) | raised(1) | raised(2)) < 2 * enough ? 1 : 0;
  }
  if (suspects == 0 && is_doubtful == Flags{}) return 0;
  const bool all_are_pulled = !physics.external.empty();
  uint64_t count = 0;
#pragma omp simd reduction(+ : count)
  for (size_t i = 0; i < forces.size(); ++i) {
    const auto squared_kick = [&](int axis) {
      const auto kick =
          static_cast<double>(static_cast<int64_t>(static_cast<uint64_t>(after[axis][i]) - before[axis][i]));
      return kick * kick;
    };
    const auto& pull = forces[i].acceleration;
    const bool is_pulled = all_are_pulled || std::abs(pull[0]) + std::abs(pull[1]) + std::abs(pull[2]) > 0;
    count +=
        (is_pulled && squared_kick(0) + squared_kick(1) + squared_kick(2) < least * least ? 1 : 0) | is_doubtful[i];
  }
  return count;
}

constexpr uint32_t kFirstVersionThatSeesCores = 11;
constexpr uint32_t kFirstVersionThatSeesSheets = 13;

// Adds to each particle's term of the potential energy, sets that of the virial, and returns the greatest sharpness of
// the external field.
double add_external_terms(const Physics& physics, const Particles& particles, size_t begin, size_t end,
                          const Diagnostics::Velocities& before, std::span<double> potential_terms,
                          std::span<double> virial_terms) {
  static_assert(Diagnostics::kBlockParticles <= ExternalField::kMaxParticles);
  const ExternalField field(physics, particles, begin, end);
  const ForceUnits units = force_units(physics);
  // The sum is halved at the end, since it meets each pair of particles twice. It meets this energy only once.
  const double energy_weight = 2 / physics.grid.mass_scale / units.potential;
  const double sharpness_unit = physics.grid.position_unit / units.acceleration;
  for (size_t i = 0; i < end - begin; ++i) {
    const auto along = [&](int axis) { return field.position[axis][i] * field.acceleration[axis][i]; };
    virial_terms[i] = potential_terms[i] + particles.mass[begin + i] * energy_weight * (along(0) + along(1) + along(2));
    potential_terms[i] += particles.mass[begin + i] * energy_weight * field.potential[i];
  }
  double sharpest = 0;
  // The lower of the two, since the other may come from a kick that was far too strong.
  const auto squared_speed = [&](size_t i) {
    double earlier = 0, later = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double from = physics.grid.velocity(before[axis][i]);
      const double to = physics.grid.velocity(particles.velocity[axis][begin + i]);
      earlier += from * from;
      later += to * to;
    }
    return std::min(earlier, later);
  };
  const auto judge = [&](const ExternalField& part, double core, bool counts_bending) {
    for (size_t i = 0; i < end - begin; ++i) {
      const auto squared = [i](const auto& v) { return v[0][i] * v[0][i] + v[1][i] * v[1][i] + v[2][i] * v[2][i]; };
      const double least = std::min(core, physics.softening[particles.type[begin + i]]);
      double radius_squared = squared(part.position);
      if (counts_bending && squared(part.acceleration) > 0)
        radius_squared = std::max(radius_squared, squared_speed(i) * squared_speed(i) / squared(part.acceleration));
      const double length_squared =
          std::max(least * least, kExternalLengthOverRadius * kExternalLengthOverRadius * radius_squared);
      if (length_squared > 0) sharpest = std::max(sharpest, squared(part.acceleration) / length_squared);
    }
  };
  const auto judge_cusp = [&](const ExternalPotential& term) {
    for (size_t i = 0; i < end - begin; ++i) {
      const double x = field.position[0][i], y = field.position[1][i], z = field.position[2][i];
      const double size = core_of(term) + std::sqrt(x * x + y * y + z * z);
      const double of_a_fall = 2 * physics.G * term.parameters[0] / size;  // A faster particle hardly feels the cusp.
      const double sharpness = std::min(squared_speed(i), of_a_fall) / (kExternalLengthOverRadius * size * size);
      sharpest = std::max(sharpest, sharpness * sharpness);
    }
  };
  const auto judge_sheet = [&](const ExternalPotential& term) {
    double nearest_squared = INFINITY;
    for (size_t i = 0; i < end - begin; ++i) {
      const double x = field.position[0][i], y = field.position[1][i], z = field.position[2][i];
      nearest_squared = std::min(nearest_squared, x * x + y * y + z * z);
    }
    const double step = step_through_sheet(term, std::sqrt(nearest_squared)), sharpness = 2 * kEta / (step * step);
    sharpest = std::max(sharpest, sharpness * sharpness);
  };
  judge(field, INFINITY, false);
  for (const ExternalPotential& term : physics.external.terms()) {
    if (physics.version >= kFirstVersionThatSeesSheets && term.kind == ExternalPotential::Kind::logarithmic)
      judge_sheet(term);
    if (physics.version < kFirstVersionThatSeesCores) break;
    if (core_of(term) < std::ranges::max(physics.softening)) {
      judge(ExternalField(with_only(physics, term), particles, begin, end), core_of(term), can_be_flown_past(term));
    } else if (has_cusp(term)) {
      judge_cusp(term);
    }
  }
  return sharpest * sharpness_unit * sharpness_unit;
}

}  // namespace

double advised_time_step(double softening, double acceleration) {
  return std::sqrt(2 * kEta * softening / acceleration);
}

double step_through_sheet(const ExternalPotential& term, double distance) {
  if (term.kind != ExternalPotential::Kind::logarithmic) return INFINITY;
  const double speed = term.parameters[0], flattening = std::min(term.parameters[2], term.parameters[3]);
  const double thickness = flattening * (core_of(term) + distance);
  return flattening < 1 && thickness > 0 ? advised_time_step(thickness, speed * speed / (2 * thickness)) : INFINITY;
}

Diagnostics Diagnostics::measure(const Physics& physics, const Particles& particles, size_t begin, size_t end,
                                 std::span<const Force> all_forces, const Velocities& before,
                                 std::span<const uint32_t> doubtful) {
  const std::span<const Force> forces = all_forces.subspan(begin, end - begin);
  DW_CHECK(forces.size() <= kBlockParticles);
  Diagnostics measured;
  std::array<std::array<double, kBlockParticles>, kQuantities> terms;
  const auto set_terms = [&]<class Convert>(Convert) {
    const double per_mass = 1 / physics.grid.mass_scale;
    const double* masses = &particles.mass[begin];
    std::array<const int64_t*, 3> positions, after;
    for (int axis = 0; axis < 3; ++axis) {
      positions[axis] = &particles.position[axis][begin];
      after[axis] = &particles.velocity[axis][begin];
    }
#pragma omp simd
    for (size_t i = 0; i < forces.size(); ++i) {
      const auto mean_velocity = [&](int axis) {
        return 0.5 * (Convert::to_double(before[axis][i]) + Convert::to_double(after[axis][i]));
      };
      const double mass = masses[i] * per_mass;
      const double x = from_centre<Convert>(positions[0][i]), y = from_centre<Convert>(positions[1][i]),
                   z = from_centre<Convert>(positions[2][i]);
      const double vx = mean_velocity(0), vy = mean_velocity(1), vz = mean_velocity(2);
      terms[kKinetic][i] = mass * (vx * vx + vy * vy + vz * vz);
      terms[kPotential][i] = mass * forces[i].potential;
      terms[kMomentum][i] = mass * vx;
      terms[kMomentum + 1][i] = mass * vy;
      terms[kMomentum + 2][i] = mass * vz;
      terms[kAngularMomentum][i] = mass * (y * vz - z * vy);
      terms[kAngularMomentum + 1][i] = mass * (z * vx - x * vz);
      terms[kAngularMomentum + 2][i] = mass * (x * vy - y * vx);
    }
    measured.coarse_kicks_ = count_coarse_kicks(physics, after, before, forces, flags_of(doubtful, begin, end));
    return greatest_sharpness(physics, &particles.type[begin], forces);
  };
  measured.sharpest_ = chosen_simd_target() == HWY_AVX2 ? vectorized([&] { return set_terms(ByHalves()); })
                                                        : vectorized([&] { return set_terms(Directly()); });
  if (!physics.external.empty()) {
    const double external_sharpest =
        add_external_terms(physics, particles, begin, end, before, terms[kPotential], terms[kVirial]);
    measured.sharpest_ = std::max(measured.sharpest_, external_sharpest);
  }
  for (int k = 0; k < (physics.external.empty() ? kVirial : kQuantities); ++k) {
    // The sums leave the memory idle, so each fetches a little of the next block.
    constexpr size_t kShare = kBlockParticles / kVirial;
    prefetch(all_forces, end + k * kShare, kShare);
    measured.sums_[k] = ReproducibleSum::of({terms[k].data(), forces.size()});
  }
  return measured;
}

void Diagnostics::allow_for(const Physics& physics, double sharpness) {
  const double scaled = sharpness * physics.grid.position_unit / force_units(physics).acceleration;
  sharpest_ = std::max(sharpest_, scaled * scaled);
}

Diagnostics& Diagnostics::operator+=(const Diagnostics& other) {
  for (int k = 0; k < kQuantities; ++k) sums_[k] += other.sums_[k];
  for (size_t k = 0; k < opening_sums_.size(); ++k) opening_sums_[k] += other.opening_sums_[k];
  sharpest_ = std::max(sharpest_, other.sharpest_);
  coarse_kicks_ += other.coarse_kicks_;
  earlier_coarse_kicks_.resize(std::max(earlier_coarse_kicks_.size(), other.earlier_coarse_kicks_.size()));
  for (size_t i = 0; i < other.earlier_coarse_kicks_.size(); ++i)
    earlier_coarse_kicks_[i] += other.earlier_coarse_kicks_[i];
  return *this;
}

void Diagnostics::add_substep(const Physics& physics, const Diagnostics& next) {
  sums_ = next.sums_;
  if (!std::exchange(has_begun_, true)) opening_sums_ = {sums_[kKinetic], sums_[kPotential]};
  sharpest_ = std::max(sharpest_, next.sharpest_);
  if (physics.substeps > 1 && physics.version > kLastVersionWithOneCount)
    earlier_coarse_kicks_.push_back(coarse_kicks_);
  coarse_kicks_ = next.coarse_kicks_;
}

Conserved Diagnostics::result(const Physics& physics) const {
  const Grid& grid = physics.grid;
  const ForceUnits units = force_units(physics);
  const double momentum_unit = grid.mass_scale * grid.velocity_unit;
  Conserved conserved;
  const auto kinetic = [&](const ReproducibleSum& sum) {
    return 0.5 * sum.value() * grid.velocity_unit * momentum_unit;
  };
  const auto potential = [&](const ReproducibleSum& sum) {
    return 0.5 * sum.value() * units.potential * grid.mass_scale;
  };
  conserved.kinetic = kinetic(sums_[kKinetic]);
  conserved.potential = potential(sums_[kPotential]);
  const double virial = potential(sums_[physics.external.empty() ? kPotential : kVirial]);
  conserved.energy_scale = std::max(conserved.kinetic, std::abs(virial) / 2);
  if (physics.substeps > 1)
    conserved.opening_energy = kinetic(opening_sums_[kKinetic]) + potential(opening_sums_[kPotential]);
  for (int axis = 0; axis < 3; ++axis) conserved.momentum[axis] = sums_[kMomentum + axis].value() * momentum_unit;
  for (int axis = 0; axis < 3; ++axis) {
    const int next = (axis + 1) % 3, last = (axis + 2) % 3;
    conserved.angular_momentum[axis] = sums_[kAngularMomentum + axis].value() * grid.position_unit * momentum_unit +
                                       grid.position_origin[next] * conserved.momentum[last] -
                                       grid.position_origin[last] * conserved.momentum[next];
  }
  conserved.advised_dt = advised_time_step(grid.position_unit, std::sqrt(sharpest_) * std::abs(units.acceleration));
  conserved.coarse_kicks = coarse_kicks_;
  for (const uint64_t count : earlier_coarse_kicks_) conserved.coarse_kicks = std::max(conserved.coarse_kicks, count);
  return conserved;
}

Bytes Diagnostics::encode() const {
  ByteWriter out;
  for (const ReproducibleSum& sum : sums_) sum.encode(out);
  for (const ReproducibleSum& sum : opening_sums_) sum.encode(out);
  out.put(sharpest_);
  out.put(coarse_kicks_);
  for (const uint64_t count : earlier_coarse_kicks_) out.put(count);
  return out.take();
}

Diagnostics Diagnostics::decode(ByteView bytes) {
  ByteReader in(bytes);
  Diagnostics decoded;
  for (ReproducibleSum& sum : decoded.sums_) sum = ReproducibleSum::decode(in);
  for (ReproducibleSum& sum : decoded.opening_sums_) sum = ReproducibleSum::decode(in);
  decoded.sharpest_ = in.get<double>();
  decoded.coarse_kicks_ = in.get<uint64_t>();
  while (!in.done()) decoded.earlier_coarse_kicks_.push_back(in.get<uint64_t>());
  if (!(decoded.sharpest_ >= 0)) throw DataError("the diagnostics are malformed");
  return decoded;
}

}  // namespace driftwell
