// The interface between a model that knows how to draw a particle and the Component that deals particles into blocks.
#pragma once

#include <Random123/philox.h>

#include <cmath>
#include <cstdint>
#include <functional>

#include "dynamics/portable_math.h"

namespace driftwell {

// As many random numbers as one particle needs. They depend only on the constructor's arguments.
class RandomStream {
 public:
  RandomStream(uint64_t seed, uint64_t stream, uint64_t particle)
      : counter_{{particle, 0, 0, 0}}, key_{{seed, stream}} {}

  // Strictly between 0 and 1.
  double uniform() {
    if (used_ == kNumbersInDraw) {
      ++counter_[1];
      words_ = r123::Philox4x64()(counter_, key_);
      used_ = 0;
    }
    const auto bits = static_cast<uint32_t>(words_[used_ / 2] >> (used_ % 2 * 32));
    ++used_;
    return (static_cast<double>(bits) + 0.5) * 0x1p-32;
  }

  // Two independent normal deviates, by the method of Box and Muller.
  std::array<double, 2> normal_pair() {
    const double length = std::sqrt(-2 * portable::log(uniform()));
    const portable::Direction heading = portable::direction(uniform());
    return {length * heading.cos, length * heading.sin};
  }

 private:
  static constexpr size_t kNumbersInDraw = 8;

  r123::Philox4x64::ctr_type counter_;
  r123::Philox4x64::key_type key_;
  r123::Philox4x64::ctr_type words_{};
  size_t used_ = kNumbersInDraw;
};

// A particle of an axisymmetric system in cylindrical coordinates, without its azimuth.
struct MeridionalPoint {
  double R = 0;
  double z = 0;
  double v_R = 0;
  double v_phi = 0;
  double v_z = 0;
};

// Where a particle is to lie. Both fractions are strictly between 0 and 1.
struct MassFractions {
  double radial;    // The fraction of the mass that lies at smaller radii.
  double vertical;  // Of the mass at that radius, the fraction that lies below the particle.
};

// Draws a particle's velocity, and turns the fractions into its position. May be called from several threads.
using Sampler = std::function<MeridionalPoint(MassFractions, RandomStream&)>;

}  // namespace driftwell
