// What the user's units are in CGS. They only label snapshots: a step depends on G alone.
#pragma once

#include <string>

namespace driftwell {

// By default GADGET's: a kiloparsec, 1e10 solar masses and a kilometre a second.
struct Units {
  double length_cm = 3.085678e21;
  double mass_g = 1.989e43;
  double velocity_cm_s = 1e5;

  double time_s() const { return length_cm / velocity_cm_s; }

  // The text that a run keeps under the label `kLabel`. Empty or senseless text decodes to the default.
  static constexpr const char* kLabel = "units";
  std::string encode() const;
  static Units decode(const std::string& text);

  bool operator==(const Units&) const = default;
};

}  // namespace driftwell
