#include "cosmology/periodic/periodic_gravity.h"

#include <gtest/gtest.h>
#include <tbb/global_control.h>

#include <algorithm>
#include <complex>
#include <numbers>
#include <random>

#include "gravity/simd.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

using std::numbers::pi;

constexpr int kBits = 32;

// A box of side 1 and mass 1, with G = 1.
struct TestBox {
  Particles particles;
  PeriodicSettings settings{{.grid = {.position_unit = 0x1p-32}}, kBits, 1e-3};

  void add(const Vector& x, double mass, uint8_t type, double softening) {
    Particle particle{.id = particles.size(), .type = type, .mass = mass};
    for (int axis = 0; axis < 3; ++axis) particle.position[axis] = std::llround(x[axis] * 0x1p32) & UINT32_MAX;
    particles.push_back(particle);
    settings.physics.softening[type] = softening;
  }
  Vector position(size_t i) const {
    const auto along = [&](int axis) { return static_cast<double>(particles.position[axis][i]) * 0x1p-32; };
    return {along(0), along(1), along(2)};
  }
};

// The acceleration, and then the potential.
using Field = std::array<double, 4>;

// Ewald's sum over every particle, in double precision. It shares no code with the product.
class Ewald {
 public:
  // Only the nearest image counts in real space, so `alpha` must be 9 or more. The result does not depend on it.
  explicit Ewald(const TestBox& box, double alpha = 9)
      : box_(box), alpha_(alpha), most_(static_cast<int>(4.6 * alpha / pi) + 1) {
    const auto parts = map_chunks(box.particles.size(), [&](Chunk chunk) {
      std::vector<std::complex<double>> part((most_ + 1) * (2 * most_ + 1) * (2 * most_ + 1));
      for (size_t i = chunk.begin; i < chunk.end; ++i) {
        for_waves(box.position(i), [&](size_t wave, const std::array<int, 3>&, std::complex<double> phase) {
          part[wave] += box.particles.mass[i] * phase;
        });
      }
      return part;
    });
    structure_.resize(parts[0].size());
    for (const auto& part : parts) std::ranges::transform(structure_, part, structure_.begin(), std::plus());
  }

  Field at(size_t i) const {
    const Particles& particles = box_.particles;
    const auto& softening = box_.settings.physics.softening;
    const Vector x = box_.position(i);
    Field field{0, 0, 0, particles.mass[i] * 2 * alpha_ / std::sqrt(pi)};
    for (size_t j = 0; j < particles.size(); ++j) {
      field[3] += particles.mass[j] * pi / (alpha_ * alpha_);
      Vector d = box_.position(j);
      for (int axis = 0; axis < 3; ++axis) d[axis] -= x[axis] + std::nearbyint(d[axis] - x[axis]);
      const double r = std::sqrt(d[0] * d[0] + d[1] * d[1] + d[2] * d[2]), t = alpha_ * r;
      if (j == i || r > 0.5) continue;
      const double u = r / (2.8 * std::max(softening[particles.type[i]], softening[particles.type[j]]));
      const double share = enclosed(u) - std::erf(t) + 2 * t / std::sqrt(pi) * std::exp(-t * t);
      for (int axis = 0; axis < 3; ++axis) field[axis] += particles.mass[j] * share * d[axis] / (r * r * r);
      field[3] -= particles.mass[j] * (depth(u) - std::erf(t)) / r;
    }
    for_waves(x, [&](size_t wave, const std::array<int, 3>& n, std::complex<double> phase) {
      const double n2 = n[0] * n[0] + n[1] * n[1] + n[2] * n[2];
      if (n2 == 0) return;
      const auto term = structure_[wave] * std::conj(phase) * (n[0] == 0 ? 1 : 2.0) / (pi * n2) *
                        std::exp(-pi * pi * n2 / (alpha_ * alpha_));
      for (int axis = 0; axis < 3; ++axis) field[axis] += 2 * pi * n[axis] * term.imag();
      field[3] -= term.real();
    });
    return field;
  }

 private:
  // The spline's force and potential over Newton's, at this share of its reach (Springel et al. 2001).
  static double enclosed(double u) {
    if (u < 0.5) return u * u * u * (32. / 3 + u * u * (32 * u - 38.4));
    return u < 1 ? u * u * u * (64. / 3 - 48 * u + 38.4 * u * u - 32. / 3 * u * u * u) - 1. / 15 : 1;
  }
  static double depth(double u) {
    if (u < 0.5) return u * (2.8 - u * u * (16. / 3 + u * u * (6.4 * u - 9.6)));
    return u < 1 ? u * (3.2 - u * u * (32. / 3 + u * (-16 + u * (9.6 - 32. / 15 * u)))) - 1. / 15 : 1;
  }

  // Over half of the waves n, with exp(2 pi i n x).
  template <class Visit>
  void for_waves(const Vector& x, const Visit& visit) const {
    std::array<std::array<std::complex<double>, 64>, 3> phases;
    for (int axis = 0; axis < 3; ++axis) {
      for (int n = 0; n <= most_; ++n)
        phases[axis][most_ - n] = std::conj(phases[axis][most_ + n] = std::polar(1.0, 2 * pi * n * x[axis]));
    }
    const int side = 2 * most_ + 1;
    for (int a = 0; a <= most_; ++a) {
      for (int b = -most_; b <= most_; ++b) {
        if (a * a + b * b > most_ * most_) continue;
        const std::complex<double> ab = phases[0][most_ + a] * phases[1][most_ + b];
        const auto last = static_cast<int>(std::sqrt(most_ * most_ - a * a - b * b));
        for (int c = -last; c <= last; ++c) {
          const std::complex<double> z = phases[2][most_ + c];
          visit((a * side + b + most_) * side + c + most_, {a, b, c},
                {ab.real() * z.real() - ab.imag() * z.imag(), ab.real() * z.imag() + ab.imag() * z.real()});
        }
      }
    }
  }

  const TestBox& box_;
  double alpha_;
  int most_;
  std::vector<std::complex<double>> structure_;
};

// A sum of plane waves of all lengths down to `shortest`, with this rms displacement.
class Ripples {
 public:
  Ripples(double rms, double shortest) {
    std::mt19937_64 random(7);
    std::normal_distribution<double> normal;
    double power = 0;
    for (int i = 0; i < 40; ++i) {
      const double scale = std::pow(0.5 / shortest, i / 40.0);
      Vector n{std::round(scale * normal(random)), std::round(scale * normal(random)), std::ceil(scale / 2)};
      std::ranges::rotate(n, n.begin() + i % 3);
      waves_.emplace_back(n, 10 * normal(random));
      power += 0.5 / std::hypot(n[0], n[1], n[2]);
    }
    amplitude_ = rms / std::sqrt(power);
  }

  Vector move(const Vector& q) const {
    Vector x = q;
    for (const auto& [n, phase] : waves_) {
      const double size = amplitude_ * std::sin(2 * pi * (n[0] * q[0] + n[1] * q[1] + n[2] * q[2]) + phase) /
                          std::pow(std::hypot(n[0], n[1], n[2]), 1.5);
      for (int axis = 0; axis < 3; ++axis) x[axis] += size * n[axis];
    }
    return x;
  }

 private:
  std::vector<std::pair<Vector, double>> waves_;
  double amplitude_;
};

template <class Visit>
void for_lattice(int side, double offset, const Visit& visit) {
  for (int i = 0; i < side * side * side; ++i) {
    const int x = i / (side * side), y = i / side % side, z = i % side;
    visit(Vector{(x + offset) / side, (y + offset) / side, (z + offset) / side});
  }
}

// The displacement is in spacings. With no offset, as in N-GenIC's files, particles lie on the faces of the blocks.
TestBox perturbed_lattice(int side, double displacement, double offset) {
  TestBox box;
  const Ripples ripples(displacement / side, 2.0 / side);
  for_lattice(side, offset, [&](const Vector& q) { box.add(ripples.move(q), std::pow(side, -3), 1, 0.025 / side); });
  return box;
}

// A ball across a corner of the box has a finer lattice than the rest, and a layer round it one that is twice as fine.
TestBox zoom(double displacement) {
  constexpr int kSide = 16, kFiner = 8;
  TestBox box;
  const Ripples ripples(displacement / (kFiner * kSide), 2.0 / kSide);
  for_lattice(kSide, 0, [&](const Vector& corner) {
    const double r = std::hypot(std::remainder(corner[0], 1), std::remainder(corner[1], 1), corner[2] - 0.4) * kSide;
    const int parts = r < 2.3 ? kFiner : r < 4 ? 2 : 1, type = r < 2.3 ? 1 : r < 4 ? 2 : 5;
    for_lattice(parts, 0.5, [&](const Vector& in) {
      const Vector q{corner[0] + in[0] / kSide, corner[1] + in[1] / kSide, corner[2] + in[2] / kSide};
      box.add(ripples.move(q), std::pow(kSide * parts, -3), type, 0.025 / (kSide * parts));
    });
  });
  return box;
}

// Sheets and voids, and half of the particles in cusped haloes. The largest lies on a corner of the box.
TestBox clustered_box(int side) {
  TestBox box;
  const double mass = 0.5 * std::pow(side, -3), softening = 0.02 / side;
  const Ripples ripples(0.08, 2.0 / side);
  for_lattice(side, 0.5, [&](const Vector& q) { box.add(ripples.move(q), mass, 1, softening); });
  std::mt19937_64 random(3);
  std::uniform_real_distribution<double> uniform;
  std::normal_distribution<double> normal;
  Vector centre{};
  for (int halo = 1; halo <= 200; ++halo) {
    const int members = side * side * side / (6 * halo);
    for (int i = 0; i < members; ++i) {
      const Vector d{normal(random), normal(random), normal(random)};
      const double r = 0.1 * std::cbrt(members * mass) * uniform(random) / std::hypot(d[0], d[1], d[2]);
      box.add({centre[0] + r * d[0], centre[1] + r * d[1], centre[2] + r * d[2]}, mass, 1, softening);
    }
    centre = ripples.move({uniform(random), uniform(random), uniform(random)});
  }
  return box;
}

std::vector<Force> forces_in(const TestBox& box) {
  PeriodicGravity gravity;
  const std::span<const Force> forces = gravity.compute(box.settings, box.particles).forces;
  return {forces.begin(), forces.end()};
}

enum class Against { own_force, rms_force };

// Where pulls cancel, an error counts against the rms force if that is more than the particle's own.
void expect_ewalds_forces(TestBox box, Against against, std::initializer_list<double> accuracies = {1e-3}) {
  box.settings.displacement = PeriodicGravity().measure_displacement(box.settings, box.particles);
  const Ewald ewald(box);
  std::vector<size_t> probes(box.particles.size() < 10'000 ? 2000 : 300);
  std::mt19937_64 random(1);
  for (size_t& probe : probes) probe = 1 + random() % (box.particles.size() - 1);
  std::vector<Field> truths(probes.size());
  tbb::parallel_for(size_t{0}, probes.size(), [&](size_t k) { truths[k] = ewald.at(probes[k]); });
  double force2 = 0, potential2 = 0;
  for (const Field& truth : truths) {
    force2 += (truth[0] * truth[0] + truth[1] * truth[1] + truth[2] * truth[2]) / static_cast<double>(truths.size());
    potential2 += truth[3] * truth[3] / static_cast<double>(truths.size());
  }
  for (const double accuracy : accuracies) {
    SCOPED_TRACE(accuracy);
    box.settings.physics.accuracy = accuracy;
    const std::vector<Force> forces = forces_in(box);
    ASSERT_EQ(forces.size(), box.particles.size());
    const ForceUnits units = force_units(box.settings.physics);
    std::vector<double> errors, errors_of_potential;
    for (size_t k = 0; k < probes.size(); ++k) {
      const Field& truth = truths[k];
      const auto error = [&](int axis) {
        return forces[probes[k]].acceleration[axis] * units.acceleration - truth[axis];
      };
      const double least = against == Against::rms_force ? std::sqrt(force2) : 0;
      errors.push_back(std::hypot(error(0), error(1), error(2)) /
                       std::max(least, std::hypot(truth[0], truth[1], truth[2])));
      errors_of_potential.push_back(std::abs(forces[probes[k]].potential * units.potential - truth[3]));
    }
    std::ranges::sort(errors);
    std::ranges::sort(errors_of_potential);
    EXPECT_LT(errors[errors.size() / 2], accuracy);
    EXPECT_LT(errors[errors.size() * 99 / 100], 5 * accuracy);
    EXPECT_LT(errors.back(), 20 * accuracy);
    EXPECT_LT(errors_of_potential[errors.size() / 2], 5 * accuracy * std::sqrt(potential2));
  }
}

TEST(Ewald, DoesNotDependOnItsSplittingAndHasMadelungsConstant) {
  const TestBox box = clustered_box(8);
  const Field one = Ewald(box, 9).at(5), other = Ewald(box, 14).at(5);
  for (int k = 0; k < 4; ++k) EXPECT_NEAR(one[k], other[k], 1e-8);
  EXPECT_NEAR(Ewald(perturbed_lattice(1, 0, 0.3)).at(0)[3], 2.8372974795, 1e-8);
}

TEST(PeriodicGravity, MeetsEwaldsSumOnAPerturbedLattice) {
  expect_ewalds_forces(perturbed_lattice(32, 0.2, 0.5), Against::rms_force, {1e-2, 1e-3});
}

TEST(PeriodicGravity, MeetsItInACoarseBoxAtAHighRedshift) {
  expect_ewalds_forces(perturbed_lattice(24, 0.003, 0), Against::rms_force);
}

TEST(PeriodicGravity, MeetsItAtTheFinestAccuracy) {
  expect_ewalds_forces(perturbed_lattice(14, 0.2, 0), Against::rms_force, {1e-5});
}

TEST(PeriodicGravity, MeetsItInAZoom) { expect_ewalds_forces(zoom(0.5), Against::rms_force); }

TEST(PeriodicGravity, MeetsItInAClusteredBox) {
  expect_ewalds_forces(clustered_box(20), Against::own_force, {1e-3, 1e-4});
}

TEST(PeriodicGravity, MeetsItWithoutTheMarginOfSmallRuns) {
  expect_ewalds_forces(clustered_box(47), Against::own_force);
}

TEST(PeriodicGravity, MeetsItWithAFewParticlesAndAWideSoftening) {
  TestBox box;
  box.add({0.01, 0.5, 0.99}, 0.7, 1, 0.17);
  box.add({0.98, 0.45, 0.02}, 0.3, 2, 0.001);
  box.add({0.6, 0.1, 0.3}, 0, 2, 0.001);
  expect_ewalds_forces(box, Against::own_force);
}

// The far field's series converge most slowly for a mass on the corner of a block.
TEST(PeriodicGravity, MeetsItAroundOneMassInTheMiddle) {
  TestBox box;
  box.add({0.4999, 0.4999, 0.4999}, 1, 1, 1e-3);  // It feels no force, so it comes first and is no probe.
  std::mt19937_64 random(2);
  std::uniform_real_distribution<double> uniform;
  for (int i = 0; i < 2000; ++i) box.add({uniform(random), uniform(random), uniform(random)}, 0, 1, 1e-3);
  expect_ewalds_forces(box, Against::own_force, {1e-2, 1e-3, 1e-4});
}

TEST(PeriodicGravity, MeasuresTheDisplacementWhateverItsGuess) {
  TestBox box = zoom(0.5);
  for (const double guess : {1e-4, 10.0}) {
    box.settings.displacement = guess;
    EXPECT_NEAR(PeriodicGravity().measure_displacement(box.settings, box.particles) * 128, 0.5, 0.3);
  }
}

// Inside a heavy shell, the pulls cancel far better than the first attempt assumes.
TEST(PeriodicGravity, WalksAgainIfItsSampleMissesTheAccuracy) {
  constexpr int kInShell = 2000;
  TestBox box;
  for (int i = 0; i < kInShell; ++i) {
    const double z = (2 * i + 1.0) / kInShell - 1, across = std::sqrt(1 - z * z),
                 angle = 2 * pi * std::numbers::phi * i;
    box.add({0.06 * across * std::cos(angle), 0.06 * across * std::sin(angle), 0.06 * z}, 1.0 / kInShell, 1, 1e-4);
  }
  for_lattice(16, 8, [&](const Vector& q) { box.add({0.015 * q[0], 0.015 * q[1], 0.015 * q[2]}, 0, 1, 1e-4); });
  expect_ewalds_forces(box, Against::own_force);
}

TEST(PeriodicGravity, GivesNoForcesThatFloatsCannotGive) {
  const TestBox box = perturbed_lattice(12, 1e-6, 0.5);
  PeriodicGravity gravity;
  const PeriodicGravity::Result result = gravity.compute(box.settings, box.particles);
  EXPECT_GT(result.finest_accuracy, 1e-2);
  EXPECT_TRUE(result.forces.empty());
}

TEST(PeriodicGravity, HasTheSameBitsInAnyOrderOnAnyThreadsAndCpu) {
  TestBox box = clustered_box(12);
  box.settings.physics.accuracy = 1e-2;
  for (int i = 0; i < 5000; ++i) box.add({0.3 + 1e-7 * i, 0.3, 0.3}, 1e-6, 2, 0.01);  // A block of several buckets.
  box.particles.append(perturbed_lattice(16, 0.1, 0).particles);
  std::iota(box.particles.id.begin(), box.particles.id.end(), 0);
  const auto checksum_by_id = [&] {
    const std::vector<Force> forces = forces_in(box);
    std::vector<Force> by_id(forces.size());
    for (size_t i = 0; i < forces.size(); ++i) by_id[box.particles.id[i]] = forces[i];
    EXPECT_EQ(forces.size(), box.particles.size());
    return checksum({reinterpret_cast<const char*>(by_id.data()), by_id.size() * sizeof(Force)});
  };
  const uint64_t expected = checksum_by_id();
  for (const char* simd : {"portable", "avx2", "avx512"}) {
    limit_simd(simd);
    EXPECT_EQ(checksum_by_id(), expected) << simd;
  }
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  Particles::for_columns([](auto& column) { std::ranges::shuffle(column, std::mt19937_64(5)); }, box.particles);
  EXPECT_EQ(checksum_by_id(), expected);
}

}  // namespace
}  // namespace driftwell
