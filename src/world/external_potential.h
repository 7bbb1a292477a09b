// Fixed potentials about the origin that act on every particle, besides the particles' own gravity. This file only
// describes them. dynamics/external_field.h computes their forces.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace driftwell {

struct ExternalPotential {
  // Snapshots and messages store these numbers, so they never change.
  enum class Kind : uint8_t {
    nfw = 0,             // -G mass ln(1 + r / scale) / r
    hernquist = 1,       // -G mass / (r + scale)
    plummer = 2,         // -G mass / sqrt(r^2 + scale^2)
    miyamoto_nagai = 3,  // -G mass / sqrt(R^2 + (a + sqrt(z^2 + b^2))^2)
    logarithmic = 4,     // speed^2 / 2 ln(core^2 + x^2 + (y / qy)^2 + (z / qz)^2)
  };
  static constexpr size_t kMaxParameters = 4;

  // Reads text such as "nfw:mass=80,scale=16". Throws InputError.
  static ExternalPotential parse(const std::string& text);
  // The text from which `parse` gives exactly this potential.
  std::string text() const;

  bool operator==(const ExternalPotential&) const = default;

  Kind kind = Kind::nfw;
  // In the user's units, and in the order in which they appear in the formula above. The rest are 0.
  std::array<double, kMaxParameters> parameters{};
};

// A sum of potentials. It has a fixed capacity so that a run's physics stays a plain value.
class ExternalPotentials {
 public:
  static constexpr size_t kMaxTerms = 8;

  void add(const ExternalPotential& term);  // Throws InputError if there are too many.
  std::span<const ExternalPotential> terms() const { return {terms_.data(), size_}; }
  bool empty() const { return size_ == 0; }
  std::vector<std::string> texts() const;

  // The form that snapshots and messages hold: for each term, its kind and then its four parameters.
  std::vector<double> encode() const;
  static ExternalPotentials decode(std::span<const double> numbers);  // Throws DataError.

  bool operator==(const ExternalPotentials&) const = default;

 private:
  std::array<ExternalPotential, kMaxTerms> terms_{};
  size_t size_ = 0;
};

}  // namespace driftwell
