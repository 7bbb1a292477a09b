// The densest centres. A sample shows roughly where they are. Shrinking spheres (Power et al. 2003) then find each one
// in denser samples from around it. journal/bound-mass-and-nuclei.md has the measurements behind the constants.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>
#include <utility>

#include "query/answers/answers.h"
#include "query/answers/cells.h"
#include "query/answers/samples.h"

namespace driftwell {
namespace {

using Vector = std::array<double, 3>;

constexpr uint64_t kSample = 32768;
constexpr size_t kClumpParticles = 32;
constexpr double kDominatedShare = 0.04;  // A centre is the densest of this share of the clumps around it.
constexpr size_t kFewestDominated = 8;

constexpr double kShrink = 0.7;
constexpr int kMaxShrinks = 32;
constexpr int kMaxWidenings = 6;
constexpr size_t kFewestInSphere = 200;
constexpr double kLeastRadiusInSoftenings = 2;  // The softened force erases smaller peaks.
// A sphere is recentred until it moves by less than this share of its radius.
constexpr double kStill = 1e-3;
constexpr int kMaxMoves = 100;
// A sphere holds a peak if its stiffness is at least the first of these, plus the second over the root of its count.
constexpr double kLeastStiffness = 0.15;
constexpr double kNoiseInStiffness = 2;
// A local sample covers a cube of this half-width, in radii of the sphere. It is drawn again if the sphere leaves the
// cube, or shrinks until it holds less than this many of a sample that is not whole.
constexpr uint64_t kLocalSample = 16384;
constexpr double kCubeInRadii = 2;
constexpr size_t kFewestSampled = 1000;

struct Point {
  Vector position;
  double mass;
};

struct Clump {
  Vector centre{};
  double radius = 0;
  double density = 0;
  Vector velocity{};
};

double squared_distance(const Vector& a, const Vector& b) {
  return (a[0] - b[0]) * (a[0] - b[0]) + (a[1] - b[1]) * (a[1] - b[1]) + (a[2] - b[2]) * (a[2] - b[2]);
}

double density_of(double mass, double radius) { return mass / (4 * std::numbers::pi / 3 * radius * radius * radius); }

Clump summarise(std::span<const Point> points, double softening) {
  const auto count = static_cast<double>(points.size());
  Clump clump;
  double mass = 0, spread = 0;
  for (const Point& point : points) {
    mass += point.mass;
    for (int axis = 0; axis < 3; ++axis) clump.centre[axis] += point.position[axis] / count;
  }
  for (const Point& point : points) spread += squared_distance(point.position, clump.centre) / count;
  clump.radius = std::sqrt(spread + softening * softening);  // A plain lower limit would make all dense clumps tie.
  clump.density = density_of(mass, clump.radius);
  return clump;
}

// The leaves of a k-d tree.
void split_into_clumps(std::span<Point> points, double softening, std::vector<Clump>& clumps) {
  if (points.size() <= kClumpParticles * 3 / 2) return clumps.push_back(summarise(points, softening));
  const auto by = [](size_t axis) {
    return [axis](const Point& a, const Point& b) { return a.position[axis] < b.position[axis]; };
  };
  Vector extent;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto [least, greatest] = std::minmax_element(points.begin(), points.end(), by(axis));
    extent[axis] = greatest->position[axis] - least->position[axis];
  }
  const size_t half = points.size() / 2;
  const size_t longest = std::max_element(extent.begin(), extent.end()) - extent.begin();
  std::nth_element(points.begin(), points.begin() + static_cast<ptrdiff_t>(half), points.end(), by(longest));
  split_into_clumps(points.first(half), softening, clumps);
  split_into_clumps(points.subspan(half), softening, clumps);
}

// Those with many others nearer than any denser one (after Rodriguez and Laio 2014), densest first.
std::vector<Clump> find_peaks(std::vector<Clump> clumps, size_t most) {
  std::stable_sort(clumps.begin(), clumps.end(), [](const Clump& a, const Clump& b) { return a.density > b.density; });
  const auto enough =
      std::max(kFewestDominated, static_cast<size_t>(kDominatedShare * static_cast<double>(clumps.size())));
  std::vector<Clump> peaks;
  for (auto clump = clumps.begin(); clump != clumps.end() && peaks.size() < most && clump->density > 0; ++clump) {
    double to_denser = INFINITY;
    for (auto other = clumps.begin(); other != clump; ++other) {
      to_denser = std::min(to_denser, squared_distance(clump->centre, other->centre));
    }
    const auto is_nearer = [&](const Clump& other) {
      return squared_distance(clump->centre, other.centre) < to_denser;
    };
    const auto dominated = static_cast<size_t>(std::count_if(clump, clumps.end(), is_nearer));
    if (peaks.empty() || dominated >= enough) peaks.push_back(*clump);
  }
  return peaks;
}

std::vector<Point> points_of(const Grid& grid, const Particles& particles) {
  const std::vector<double> xyz = coordinates_of(grid, particles);
  std::vector<Point> points;
  for (size_t i = 0; i < particles.size(); ++i) {
    points.push_back({{xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]}, particles.mass[i]});
  }
  return points;
}

struct Sphere {
  Vector centre{};
  double radius = 0;
  size_t count = 0;  // Of the sampled particles within it.
  // The share of a small displacement that one recentring undoes, along the direction in which that is least. It is 0
  // in a uniform medium, and a third in a cusp whose density goes as 1 / r.
  double stiffness = 0;

  bool holds_a_peak() const {
    return stiffness > kLeastStiffness + kNoiseInStiffness / std::sqrt(static_cast<double>(count));
  }
};

// Of a symmetric matrix with no negative eigenvalue, by power iteration from its longest row.
double greatest_eigenvalue(const std::array<Vector, 3>& matrix) {
  constexpr int kIterations = 16;
  const auto length = [](const Vector& vector) { return std::sqrt(squared_distance(vector, {})); };
  Vector image = std::ranges::max(matrix, {}, length);
  for (int iteration = 0; iteration < kIterations && length(image) > 0; ++iteration) {
    const Vector v = image;
    for (int i = 0; i < 3; ++i)
      image[i] = (matrix[i][0] * v[0] + matrix[i][1] * v[1] + matrix[i][2] * v[2]) / length(v);
  }
  return length(image);
}

// Moves a sphere to the centre of mass of its points. Their weights fall to zero at its surface, so that it does not
// stick where single particles enter and leave.
Sphere recentre(const Sphere& sphere, std::span<const Point> points) {
  Sphere moved{sphere.centre, sphere.radius};
  double weight = 0;
  Vector moment{};
  std::array<Vector, 3> inertia{};
  for (const Point& point : points) {
    const double depth = 1 - squared_distance(point.position, sphere.centre) / (sphere.radius * sphere.radius);
    if (depth <= 0) continue;
    ++moved.count;
    weight += point.mass * depth;
    Vector offset;
    for (int i = 0; i < 3; ++i) offset[i] = (point.position[i] - sphere.centre[i]) / sphere.radius;
    for (int i = 0; i < 3; ++i) {
      moment[i] += point.mass * depth * offset[i];
      for (int k = 0; k < 3; ++k) inertia[i][k] += point.mass * offset[i] * offset[k];
    }
  }
  if (weight == 0) return moved;
  for (int i = 0; i < 3; ++i) moved.centre[i] += sphere.radius * moment[i] / weight;
  moved.stiffness = 1 - 2 * greatest_eigenvalue(inertia) / weight;
  return moved;
}

// Recentres spheres until they stand still, in a sample from around them that it draws again when it has to.
class SphereSettler {
 public:
  SphereSettler(StepReader& reader, const pb::Selection& selection) : reader_(reader), selection_(selection) {}

  Sphere settle(const Vector& start, double radius) {
    Sphere sphere{start, radius};
    if (!is_whole_ && radius < drawn_for_.radius && recentre(sphere, points_).count < kFewestSampled) draw(sphere);
    int moves = 0;
    for (bool is_still = false; !is_still && moves < kMaxMoves;) {
      if (!is_covered(sphere)) draw(sphere);
      reader_.compute(points_.size(), [&] {
        for (; !is_still && moves < kMaxMoves && is_covered(sphere); ++moves) {
          const Vector before = std::exchange(sphere, recentre(sphere, points_)).centre;
          is_still = std::sqrt(squared_distance(before, sphere.centre)) < kStill * radius;
        }
      });
    }
    return sphere;
  }

 private:
  bool is_covered(const Sphere& sphere) const {
    const double moved = std::sqrt(squared_distance(sphere.centre, drawn_for_.centre));
    return moved + sphere.radius <= kCubeInRadii * drawn_for_.radius;
  }

  void draw(const Sphere& sphere) {
    const WeightedSample sample = draw_weighted_sample(
        reader_, within_cube(selection_, sphere.centre, kCubeInRadii * sphere.radius), kLocalSample);
    points_ = points_of(reader_.physics().grid, sample.particles);
    is_whole_ = sample.is_whole;
    drawn_for_ = sphere;
  }

  StepReader& reader_;
  const pb::Selection& selection_;
  std::vector<Point> points_;
  bool is_whole_ = true;
  Sphere drawn_for_;
};

// The smallest sphere that still holds a peak. In a smaller one, or in a flat core, the centre would follow the noise.
Sphere find_nucleus(StepReader& reader, const pb::Selection& selection, const Clump& clump, double softening) {
  SphereSettler settler(reader, selection);
  Sphere best = settler.settle(clump.centre, 3 * clump.radius);
  if (!best.holds_a_peak()) {
    for (int widenings = 0; widenings < kMaxWidenings && !best.holds_a_peak(); ++widenings) {
      best = settler.settle(best.centre, best.radius / kShrink);
    }
    return best;
  }
  for (int shrinks = 0; shrinks < kMaxShrinks; ++shrinks) {
    if (kShrink * best.radius < kLeastRadiusInSoftenings * softening) break;
    const Sphere smaller = settler.settle(best.centre, kShrink * best.radius);
    if (smaller.count < kFewestInSphere || !smaller.holds_a_peak()) break;
    best = smaller;
  }
  return best;
}

// The density and the mean velocity of all the selected particles in the sphere.
Clump measure(StepReader& reader, const pb::Selection& selection, const Sphere& sphere) {
  pb::Binning binning;
  binning.mutable_centre()->Assign(sphere.centre.begin(), sphere.centre.end());
  binning.set_mass_words(2);
  *binning.add_axes() = make_axis(pb::QUANTITY_R, 1, 0, sphere.radius);
  for (const pb::Quantity quantity : {pb::QUANTITY_VX, pb::QUANTITY_VY, pb::QUANTITY_VZ}) add_moment(binning, quantity);
  const Cells inside(reader, within_cube(selection, sphere.centre, sphere.radius), binning);
  return {.centre = sphere.centre,
          .radius = sphere.radius,
          .density = density_of(inside.mass(0), sphere.radius),
          .velocity = {inside.mean(0, 0), inside.mean(0, 1), inside.mean(0, 2)}};
}

std::vector<Clump> find_centres(StepReader& reader, const pb::Selection& selection, size_t most) {
  const Particles sample = draw_sample(reader, selection, kSample);
  if (sample.empty()) return {};
  std::vector<Point> points = points_of(reader.physics().grid, sample);
  double softening = INFINITY;
  for (const uint8_t type : sample.type) softening = std::min(softening, reader.physics().softening[type]);
  std::vector<Clump> clumps, centres;
  split_into_clumps(points, softening, clumps);
  for (const Clump& peak : find_peaks(std::move(clumps), most)) {
    const Clump centre = measure(reader, selection, find_nucleus(reader, selection, peak, softening));
    const auto is_same = [&](const Clump& other) {
      return std::sqrt(squared_distance(centre.centre, other.centre)) < std::max(centre.radius, other.radius);
    };
    if (std::none_of(centres.begin(), centres.end(), is_same)) centres.push_back(centre);
  }
  std::stable_sort(centres.begin(), centres.end(),
                   [](const Clump& a, const Clump& b) { return a.density > b.density; });
  return centres;
}

}  // namespace

Answerer ask_centres(Parameters& parameters) {
  return [selection = parameters.selection(), most = parameters.whole("count", 1, 16).value_or(2),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    std::vector<double> positions, velocities, radii, densities;
    for (const Clump& centre : find_centres(reader, selection, most)) {
      positions.insert(positions.end(), centre.centre.begin(), centre.centre.end());
      velocities.insert(velocities.end(), centre.velocity.begin(), centre.velocity.end());
      radii.push_back(centre.radius);
      densities.push_back(centre.density);
    }
    return table_response(
        reader,
        {make_array("centres", positions, {radii.size(), 3}), make_array("velocities", velocities, {radii.size(), 3}),
         make_array("radii", radii), make_array("densities", densities)},
        format);
  };
}

}  // namespace driftwell
