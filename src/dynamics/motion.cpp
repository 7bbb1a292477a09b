#include "dynamics/motion.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "dynamics/external_field.h"
#include "world/vectorized.h"

namespace driftwell {
namespace {

// Below this accuracy the rounding of narrow kicks would be over a quarter of the error allowed.
constexpr double kFinestNarrowAccuracy = 3e-4;
constexpr double kLargestMove = 0x1p63;
constexpr int kExponentBitsInWord = 2;
constexpr int kMantissaBits = 52, kExponentBias = 1023;  // Of a double.

// The bits of a kick's largest component, besides its sign.
template <class Word>
constexpr int kKickBits = 8 * sizeof(Word) - kExponentBitsInWord - 1;

// Only for values that fit.
int64_t nearest(double value) { return static_cast<int64_t>(value + std::copysign(0.5, value)); }

// The same conversions between integers and doubles, to the bit, for AVX2. It has no instructions for them, so each
// half of a word passes through the mantissa of a large double.
struct ByHalves {
  static double to_double(int64_t value) {
    const auto bits = static_cast<uint64_t>(value);
    const auto high = std::bit_cast<double>(bits >> 32 ^ std::bit_cast<uint64_t>(0x1p84 + 0x1p63));
    const auto low = std::bit_cast<double>((bits & UINT32_MAX) | std::bit_cast<uint64_t>(0x1p52));
    return (high - (0x1p84 + 0x1p63 + 0x1p52)) + low;
  }
  static int64_t to_nearest(double value) {
    constexpr double kLowCarrier = 0x1.8p52, kHighCarrier = 0x1.8p84;
    const double whole = std::trunc(value + std::copysign(0.5, value)), high = whole + kHighCarrier;
    const double low = (whole - (high - kHighCarrier)) + kLowCarrier;
    return static_cast<int64_t>((std::bit_cast<uint64_t>(high) << 32) + std::bit_cast<uint64_t>(low) -
                                std::bit_cast<uint64_t>(kLowCarrier));
  }
};

struct Directly {
  static double to_double(int64_t value) { return static_cast<double>(value); }
  static int64_t to_nearest(double value) { return nearest(value); }
};

// Adds with wrap-around, and returns a negative number if it wrapped.
int64_t add_to(int64_t& value, int64_t change) {
  const auto sum = static_cast<int64_t>(static_cast<uint64_t>(value) + static_cast<uint64_t>(change));
  const int64_t wrapped = (value ^ sum) & (change ^ sum);
  value = sum;
  return wrapped;
}

// Calls `move(i)`, which returns a negative number on failure, for each i in [begin, end).
template <class Move>
Motion::Offender move_each(size_t begin, size_t end, const Move& move) {
  constexpr size_t kRun = 512;
  return vectorized([&, begin, end]() -> Motion::Offender {
    const Move local = move;  // So that its captures cannot be among what it writes.
    Motion::Offender offender;
    for (size_t first = begin; first < end; first += kRun) {
      const size_t count = std::min(kRun, end - first);
      std::array<int64_t, kRun> results;
#pragma omp simd
      for (size_t k = 0; k < count; ++k) results[k] = local(first + k);
      const auto last = results.begin() + count;
      if (std::accumulate(results.begin(), last, int64_t{0}, std::bit_or{}) < 0) {
        offender = first + (std::min_element(results.begin(), last) - results.begin());
      }
    }
    return offender;
  });
}

template <class Convert>
Motion::Offender drift_along(int64_t* position, const int64_t* velocity, size_t begin, size_t end, double scale) {
  return move_each(begin, end, [position, velocity, scale](size_t i) {
    const double move = Convert::to_double(velocity[i]) * scale;
    const bool fits = std::abs(move) < kLargestMove;
    return add_to(position[i], Convert::to_nearest(fits ? move : 0)) | (fits ? 0 : -1);
  });
}

double largest_size(double x, double y, double z) { return std::max(std::abs(x), std::max(std::abs(y), std::abs(z))); }

// The least power of two in whose units `largest` rounds to a mantissa that fits.
template <class Word>
int64_t shared_exponent(double largest) {
  const uint64_t half_unit = 1ULL << (kMantissaBits - kKickBits<Word>);
  const auto biased = static_cast<int64_t>((std::bit_cast<uint64_t>(largest) + half_unit) >> kMantissaBits);
  return biased - kExponentBias - (kKickBits<Word> - 1);
}

double power_of_two(int64_t exponent) { return std::bit_cast<double>((exponent + kExponentBias) << kMantissaBits); }

// A word among bytes, at any address.
template <class Word>
struct [[gnu::packed, gnu::may_alias]] Loose {
  Word word;
};

template <class Word>
Motion::Offender round_kicks_to(std::span<const Force> forces, size_t begin, size_t end, double scale,
                                std::span<char> kicks) {
  const size_t stride = forces.size() * sizeof(Word);
  return move_each(begin, end, [forces = forces.data(), out = kicks.data(), stride, scale](size_t i) -> int64_t {
    const auto& acceleration = forces[i].acceleration;
    const double x = acceleration[0] * scale, y = acceleration[1] * scale, z = acceleration[2] * scale;
    const bool fits = std::abs(x) + std::abs(y) + std::abs(z) < kLargestMove / 2;  // False for a NaN too.
    const int64_t exponent = std::max<int64_t>(0, shared_exponent<Word>(fits ? largest_size(x, y, z) : 0));
    const auto store = [&](int axis, double kick) {
      const int64_t mantissa = nearest(fits ? kick * power_of_two(-exponent) : 0);
      const auto word =
          static_cast<Word>(mantissa << kExponentBitsInWord | (exponent >> kExponentBitsInWord * axis & 3));
      reinterpret_cast<Loose<Word>*>(out + axis * stride)[i].word = word;
    };
    store(0, x);
    store(1, y);
    store(2, z);
    return fits ? 0 : -1;
  });
}

template <class Word>
Motion::Offender kick_with(Particles& particles, size_t begin, size_t end, ByteView kicks, Direction direction) {
  const size_t stride = kicks.size() / 3;
  const auto sign = static_cast<int32_t>(direction);
  int64_t *vx = particles.velocity[0].data(), *vy = particles.velocity[1].data(), *vz = particles.velocity[2].data();
  return move_each(begin, end, [in = kicks.data(), stride, sign, vx, vy, vz](size_t i) {
    const auto load = [&](int axis) -> int32_t {
      return reinterpret_cast<const Loose<Word>*>(in + axis * stride)[i].word;
    };
    const int32_t x = load(0), y = load(1), z = load(2);
    const int64_t exponent = (x & 3) | (y & 3) << kExponentBitsInWord | (z & 3) << 2 * kExponentBitsInWord;
    const auto change = [&](int32_t word) { return int64_t{(word >> kExponentBitsInWord) * sign} << exponent; };
    return add_to(vx[i], change(x)) | add_to(vy[i], change(y)) | add_to(vz[i], change(z));
  });
}

// This kick is rounded only to the velocity grid. If it were added to the stored kick, a strong host's pull would take
// up that kick's few bits and leave none for a satellite's own gravity.
Motion::Offender kick_by_external_field(const Physics& physics, Particles& particles, size_t begin, size_t end,
                                        Direction direction) {
  const double scale = physics.dt / physics.grid.velocity_unit * static_cast<int>(direction);
  Motion::Offender offender;
  for (size_t first = begin; first < end; first += ExternalField::kMaxParticles) {
    const size_t last = std::min(end, first + ExternalField::kMaxParticles);
    const ExternalField field(physics, particles, first, last);
    for (int axis = 0; axis < 3; ++axis) {
      const auto kick_one = [velocity = particles.velocity[axis].data(), acceleration = field.acceleration[axis].data(),
                             first, scale](size_t i) {
        const double change = acceleration[i - first] * scale;
        const bool fits = std::abs(change) < kLargestMove;
        return add_to(velocity[i], nearest(fits ? change : 0)) | (fits ? 0 : -1);
      };
      offender = std::max(offender, move_each(first, last, kick_one));
    }
  }
  return offender;
}

}  // namespace

Motion::Motion(const Physics& physics)
    : physics_(physics),
      drift_scale_(0.5 * physics.dt * physics.grid.velocity_unit / physics.grid.position_unit),
      kick_scale_(physics.dt * force_units(physics).acceleration / physics.grid.velocity_unit),
      wide_(physics.accuracy < kFinestNarrowAccuracy) {}

Motion::Offender Motion::drift(Particles& particles, size_t begin, size_t end, Direction direction) const {
  const double scale = drift_scale_ * static_cast<int>(direction);
  const auto drift_axis = chosen_simd_target() == HWY_AVX2 ? drift_along<ByHalves> : drift_along<Directly>;
  Offender offender;
  for (int axis = 0; axis < 3; ++axis) {
    offender = std::max(
        offender, drift_axis(particles.position[axis].data(), particles.velocity[axis].data(), begin, end, scale));
  }
  return offender;
}

Motion::Offender Motion::round_kicks(std::span<const Force> forces, size_t begin, size_t end,
                                     std::span<char> kicks) const {
  return (wide_ ? round_kicks_to<int32_t> : round_kicks_to<int16_t>)(forces, begin, end, kick_scale_, kicks);
}

Motion::Offender Motion::kick(Particles& particles, size_t begin, size_t end, ByteView kicks,
                              Direction direction) const {
  const Offender offender = (wide_ ? kick_with<int32_t> : kick_with<int16_t>)(particles, begin, end, kicks, direction);
  if (physics_.external.empty()) return offender;
  return std::max(offender, kick_by_external_field(physics_, particles, begin, end, direction));
}

Vector Motion::applied(const Force& force, const Vector& external) const {
  const double unit = physics_.grid.velocity_unit / physics_.dt,
               external_scale = physics_.dt / physics_.grid.velocity_unit;
  Vector kick;
  for (int axis = 0; axis < 3; ++axis) kick[axis] = force.acceleration[axis] * kick_scale_;
  const double largest = largest_size(kick[0], kick[1], kick[2]);
  const auto exponent =
      static_cast<int>(std::max<int64_t>(0, (wide_ ? shared_exponent<int32_t> : shared_exponent<int16_t>)(largest)));
  // Where the grid is finer than single precision, the external force is more useful with all its digits.
  const bool grid_shows = largest_size(external[0], external[1], external[2]) * std::abs(external_scale) < 0x1p24;
  Vector acceleration;
  for (int axis = 0; axis < 3; ++axis) {
    const double own = std::ldexp(std::round(std::ldexp(kick[axis], -exponent)), exponent);
    const double other = external[axis] * external_scale;
    acceleration[axis] = (own + (grid_shows ? std::round(other) : other)) * unit;
  }
  return acceleration;
}

}  // namespace driftwell
