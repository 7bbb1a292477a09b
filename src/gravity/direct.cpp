#include "gravity/direct.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>

namespace driftwell {
Probe probe_of(const Physics& physics, const Particle& particle) {
  return {particle.position, physics.softening[particle.type], particle.id};
}

std::vector<Field> direct_field(const Physics& physics, const Particles& sources, std::span<const Probe> probes) {
  std::vector<Field> fields(probes.size());
  tbb::parallel_for(size_t{0}, probes.size(), [&](size_t i) {
    const Probe& probe = probes[i];
    Field field;
    for (size_t j = 0; j < sources.size(); ++j) {
      if (probe.id == sources.id[j]) continue;
      double d[3];
      for (int axis = 0; axis < 3; ++axis) {
        int64_t gap;
        const int64_t a = sources.position[axis][j], b = probe.position[axis];
        d[axis] =
            (__builtin_sub_overflow(a, b, &gap) ? double(a) - double(b) : double(gap)) * physics.grid.position_unit;
      }
      const double eps = std::max(probe.softening, physics.softening[sources.type[j]]), h = 2.8 * eps;
      const bool plummer = physics.kernel == Kernel::plummer;
      const double r = std::sqrt(d[0] * d[0] + d[1] * d[1] + d[2] * d[2] + (plummer ? eps * eps : 0)), u = r / h;
      double depth = 1 / r, pull = depth * depth * depth;
      if (!plummer && u < 0.5) {
        depth = (2.8 - u * u * (16. / 3 + u * u * (6.4 * u - 9.6))) / h;
        pull = (32. / 3 + u * u * (32 * u - 38.4)) / (h * h * h);
      } else if (!plummer && u < 1) {
        depth = (3.2 - u * u * (32. / 3 + u * (-16 + u * (9.6 - 32. / 15 * u)))) / h - depth / 15;
        pull = (64. / 3 + u * (-48 + u * (38.4 - 32. / 3 * u))) / (h * h * h) - pull / 15;
      }
      const double mass = physics.G * sources.mass[j];
      for (int axis = 0; axis < 3; ++axis) field.acceleration[axis] += mass * pull * d[axis];
      field.potential -= mass * depth;
    }
    fields[i] = field;
  });
  return fields;
}

}  // namespace driftwell
