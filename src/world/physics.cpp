#include "world/physics.h"

namespace driftwell {

double Grid::position(int axis, int64_t integer) const {
  // The distance from the centre may need all 64 bits besides its sign.
  const uint64_t offset = static_cast<uint64_t>(integer) - kPositionCentre;
  const double steps = integer >= kPositionCentre ? static_cast<double>(offset) : -static_cast<double>(-offset);
  return position_origin[axis] + steps * position_unit;
}

double Grid::velocity(int64_t integer) const { return static_cast<double>(integer) * velocity_unit; }

}  // namespace driftwell
