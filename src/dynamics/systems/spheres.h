// Finds the place of a system by shrinking spheres (Power et al. 2003). This is the one definition of a centre.
// journal/decisions/bound-mass-and-nuclei.md has the measurements behind the constants.
//
// The results have the same bits on every machine, if the points come in the same order.
#pragma once

#include <functional>
#include <span>

#include "dynamics/neighbours.h"
#include "dynamics/unbinding.h"

namespace driftwell {

constexpr double kMinRadiusInSoftenings = 2;  // The softened force erases smaller peaks.
// A sample of this size is drawn about a sphere, if it would be so many times as dense as the last one.
constexpr double kLocalSample = 16384;
constexpr double kWorthwhileGainOfASample = 2;

struct Point {
  Vector position;
  double mass;  // That it stands for.
  double own_mass;
  uint64_t id = 0;
};

struct Sphere {
  Vector centre{};
  double radius = 0;
  size_t count = 0;  // Of the sampled particles within it.
  // The share of a small displacement that one recentring undoes, along the direction in which that is least. It is 0
  // in a uniform medium, and a third in a cusp whose density goes as 1 / r.
  double stiffness = 0;
  double effective_count = 0;  // So many equal particles would have the same noise.

  double volume() const;
  bool holds_a_peak() const;
};

// A share of the particles in a cube, without the rare ones.
struct CubeSample {
  Vector centre{};
  double half_width = INFINITY;
  double share = 1;
  std::vector<Point> points;

  bool covers(const Vector& middle, double reach) const { return reach_from(centre, middle) + reach <= half_width; }
  // How many of the points another cube is expected to hold. Where they are too few to tell, it assumes a cusp.
  double expected_within(const Vector& middle, double reach) const;
  // The half-width of the widest cube within this one that holds about so many particles, or 0 if that is too few to
  // tell.
  double reach_holding(const Vector& middle, double particles) const;
};

// Recentres spheres until they stand still, in the densest of the samples that it has drawn so far.
class SphereSettler {
 public:
  // Fills in the points of each cube.
  using Draw = std::function<void(std::span<CubeSample>)>;
  // Runs work on so many points.
  using Runner = std::function<void(size_t points, const std::function<void()>& work)>;

  // `whole` covers everything. `draw` is never called if its share is 1.
  SphereSettler(CubeSample whole, std::vector<Point> rare, double least_radius, Runner run, Draw draw = nullptr);

  // Calls `draw` once, or not at all if the samples there are dense enough already.
  void draw_about(const std::vector<Sphere>& spheres);

  // The smallest sphere that still holds a peak. In a smaller one, or in a flat core, the centre would follow the
  // noise. A sphere that takes in too much of a host slides down to it, so none is taken that goes further than
  // `leeway`.
  Sphere find_nucleus(const Sphere& start, double leeway);
  // The densest point of a flat core is a knot of noise, which may pass for a peak. This gives the core's own sphere if
  // the nucleus is such a knot, and otherwise the nucleus. Draws nothing.
  Sphere core_about(const Sphere& nucleus) const;

  // From the densest sample that covers it. Draws nothing.
  std::vector<Point> points_within(const Sphere& sphere) const;

 private:
  Sphere move_once(const Sphere& sphere) const;
  bool is_held_by_a_body(const Sphere& sphere) const;
  Sphere settle_roughly(Sphere sphere) const;
  Sphere settle(const Vector& start, double radius);
  const CubeSample& densest_covering(const Vector& centre, double reach) const;
  std::vector<Point> points_within(const CubeSample& sample, const Vector& centre, double radius) const;

  std::vector<CubeSample> samples_;  // The first covers everything.
  const std::vector<Point> rare_;
  const double common_mass_;
  const double least_radius_;
  const Runner run_;
  const Draw draw_;
};

// The labels whose points make the peak in a sphere, the greatest part first. A label that is only spread through the
// sphere is not among them, however much of the mass it has. There is one unless the points have no mass.
std::vector<size_t> labels_of_peak(const Sphere& sphere, std::span<const Point> within,
                                   const std::function<size_t(uint64_t id)>& label_of);

// The nucleus of a system that has these points, and whose middle is roughly at `start`.
Sphere nucleus_of(std::vector<Point> points, const Vector& start, double least_radius);

// A density is measured over dozens of particles, however far they are. So a lone body, such as a black hole, need not
// show as a peak, and several may show as one between them. This gives each a sphere, halfway to the nearest mass.
void add_lone_bodies(std::vector<Point> points, double least_radius, std::vector<Sphere>& spheres);

}  // namespace driftwell
