#include "dynamics/grid_change.h"

#include "base/errors.h"
#include "dynamics/grid_choice.h"

namespace driftwell {

void change_grid(Particles& particles, const Grid& from, const Grid& to) {
  for (int axis = 0; axis < 3; ++axis) {
    for (size_t i = 0; i < particles.size(); ++i) {
      const auto position = position_on_grid(to, axis, from.position(axis, particles.position[axis][i]));
      const auto velocity = velocity_on_grid(to, from.velocity(particles.velocity[axis][i]));
      if (!position || !velocity) throw DataError("particle {} is off the new grid", particles.id[i]);
      particles.position[axis][i] = *position;
      particles.velocity[axis][i] = *velocity;
    }
  }
}

}  // namespace driftwell
