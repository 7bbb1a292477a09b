// Gravity by direct summation in double precision, for scene_errors.py. It shares no code with the product.
#include <math.h>
#include <stdint.h>

// Force over distance, and minus the potential, of a unit mass.
struct Pull {
  double force, depth;
};

// Good to 1e-14, and several times as quick as a root and a division of doubles. Lengths must be within 1e±15.
static inline double inverse_root(double square) {
  const double guess = 1 / sqrtf((float)square + 1e-36F);
  return guess * (1.5 - 0.5 * square * guess * guess);
}

// Monaghan and Lattanzio (1985).
static inline struct Pull spline(double square, double softening, double by_softening) {
  const double by_r = inverse_root(square), by_h = by_softening * (1 / 2.8), by_h3 = by_h * by_h * by_h;
  const double u = square * by_r * by_h, by_u = 2.8 * softening * by_r;
  const double inner_force = 32. / 3 + u * u * (32 * u - 38.4);
  const double outer_force = 64. / 3 + u * (-48 + u * (38.4 - 32. / 3 * u)) - by_u * by_u * by_u * (1. / 15);
  const double inner_depth = 2.8 + u * u * (-16. / 3 + u * u * (9.6 - 6.4 * u));
  const double outer_depth = 3.2 + u * u * (-32. / 3 + u * (16 + u * (-9.6 + 32. / 15 * u))) - by_u * (1. / 15);
  const double force = (u < 0.5 ? inner_force : outer_force) * by_h3, depth = (u < 0.5 ? inner_depth : outer_depth) * by_h;
  const double newton = by_r * by_r * by_r;
  return (struct Pull){u < 1 ? force : newton, u < 1 ? depth : by_r};
}

static inline struct Pull plummer(double square, double softening) {
  const double depth = inverse_root(square + softening * softening);
  return (struct Pull){depth * depth * depth, depth};
}

struct Columns {
  const double *x, *y, *z, *mass, *softening, *by_softening;
};

// Adds the pulls of the particles in [first, end) on particle i.
static inline __attribute__((always_inline)) void add(struct Columns c, int is_plummer, int64_t i, int64_t first,
                                                      int64_t end, double* field) {
  const double x = c.x[i], y = c.y[i], z = c.z[i], own = c.softening[i], by_own = c.by_softening[i];
  double ax = 0, ay = 0, az = 0, depth = 0;
#pragma omp simd reduction(+ : ax, ay, az, depth)
  for (int64_t j = first; j < end; ++j) {
    const double dx = c.x[j] - x, dy = c.y[j] - y, dz = c.z[j] - z, square = dx * dx + dy * dy + dz * dz;
    const double other = c.softening[j], by_other = c.by_softening[j];
    const double softening = other > own ? other : own, by_softening = by_other < by_own ? by_other : by_own;
    const struct Pull pull = is_plummer ? plummer(square, softening) : spline(square, softening, by_softening);
    const double force = c.mass[j] * pull.force;
    ax += force * dx;
    ay += force * dy;
    az += force * dz;
    depth += c.mass[j] * pull.depth;
  }
  field[0] += ax;
  field[1] += ay;
  field[2] += az;
  field[3] -= depth;
}

// `table` holds the six columns, one after another. Each target's row of `fields` starts at zero, and gets its
// acceleration and its potential for G = 1.
void sum_directly(const double* table, int64_t count, int is_plummer, const int64_t* targets, int64_t target_count,
                  double (*fields)[4]) {
  const struct Columns columns = {table,             table + count,     table + 2 * count,
                                  table + 3 * count, table + 4 * count, table + 5 * count};
  const int64_t block = 4096;  // Sources that stay in the cache.
  for (int64_t first = 0; first < count; first += block) {
    const int64_t end = first + block < count ? first + block : count;
    for (int64_t k = 0; k < target_count; ++k) {
      const int64_t i = targets[k], before = i < end ? i : end, after = i < first ? first : i + 1;
      const int64_t spans[2][2] = {{first, before}, {after, end}};  // All but the target itself.
      for (int s = 0; s < 2; ++s) {
        if (is_plummer) {
          add(columns, 1, i, spans[s][0], spans[s][1], fields[k]);
        } else {
          add(columns, 0, i, spans[s][0], spans[s][1], fields[k]);
        }
      }
    }
  }
}
