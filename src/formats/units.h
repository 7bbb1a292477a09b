// What the user's units are in CGS. They only label the output, since a step depends on G alone. But they fix the value
// of G, so labels that disagree with a run's G would make its times or masses wrong.
#pragma once

#include <optional>
#include <string>

namespace driftwell {

constexpr double kSecondsInGigayear = 3.15576e16;  // Of Julian years.

// By default GADGET's: a kiloparsec, 1e10 solar masses and a kilometre a second.
struct Units {
  double length_cm = 3.085678e21;
  double mass_g = 1.989e43;
  double velocity_cm_s = 1e5;

  double time_s() const { return length_cm / velocity_cm_s; }

  // The gravitational constant in these units.
  double G() const;
  // Allows for the values that different codes take for G and for the Sun's mass.
  bool agree_with(double G) const;

  struct Fixed {
    bool length = false;
    bool mass = false;
    bool velocity = false;

    bool any() const { return length || mass || velocity; }
  };
  // These units if they agree with G. Otherwise a usual system of units that does, or else these with another unit of
  // velocity, mass or length, in that order of preference. Nothing if they disagree and all three are fixed.
  std::optional<Units> fitted_to(double G, Fixed fixed) const;

  // In kiloparsecs, solar masses, km/s and gigayears.
  std::string describe() const;

  // The text that a run keeps under the label `kLabel`. Empty or senseless text decodes to the default.
  static constexpr const char* kLabel = "units";
  std::string encode() const;
  static Units decode(const std::string& text);

  bool operator==(const Units&) const = default;
};

// Allows for the values that different codes take for the parsec and for the Sun's mass.
bool is_same_unit(double a, double b);

}  // namespace driftwell
