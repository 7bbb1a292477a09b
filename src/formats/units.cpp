#include "formats/units.h"

#include <fmt/format.h>

#include <sstream>

namespace driftwell {

std::string Units::encode() const { return fmt::format("{} {} {}", length_cm, mass_g, velocity_cm_s); }

Units Units::decode(const std::string& text) {
  Units units;
  std::istringstream stream(text);
  stream >> units.length_cm >> units.mass_g >> units.velocity_cm_s;
  return stream && units.length_cm > 0 && units.mass_g > 0 && units.velocity_cm_s > 0 ? units : Units{};
}

}  // namespace driftwell
