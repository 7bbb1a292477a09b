// The densest centres. A subsample shows roughly where they are, and shrinking spheres over all the particles (Power
// et al. 2003) then find them exactly.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>

#include "query/answers/answers.h"
#include "query/answers/cells.h"

namespace driftwell {
namespace {

using Vector = std::array<double, 3>;

constexpr uint64_t kSample = 32768;
constexpr size_t kClumpParticles = 32;
constexpr double kDominatedShare = 0.04;  // A centre is the densest of this share of the clumps around it.
constexpr size_t kFewestDominated = 8;
constexpr int kMaxShrinks = 12;
constexpr double kShrink = 0.7;
constexpr uint64_t kFewestInSphere = 200;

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

Clump summarise(std::span<const Point> points, double least_radius) {
  const auto count = static_cast<double>(points.size());
  Clump clump;
  double mass = 0, spread = 0;
  for (const Point& point : points) {
    mass += point.mass;
    for (int axis = 0; axis < 3; ++axis) clump.centre[axis] += point.position[axis] / count;
  }
  for (const Point& point : points) spread += squared_distance(point.position, clump.centre) / count;
  clump.radius = std::max(std::sqrt(spread), least_radius);
  clump.density = density_of(mass, clump.radius);
  return clump;
}

// The leaves of a k-d tree.
void split_into_clumps(std::span<Point> points, double least_radius, std::vector<Clump>& clumps) {
  if (points.size() <= kClumpParticles * 3 / 2) return clumps.push_back(summarise(points, least_radius));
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
  split_into_clumps(points.first(half), least_radius, clumps);
  split_into_clumps(points.subspan(half), least_radius, clumps);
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

Clump refine(StepReader& reader, pb::Selection selection, Clump best, double least_radius) {
  pb::Binning binning;
  binning.set_count(true);
  binning.set_mass_words(2);
  for (int quantity = pb::QUANTITY_X; quantity <= pb::QUANTITY_VZ; ++quantity) {
    add_moment(binning, static_cast<pb::Quantity>(quantity));
  }
  double radius = 3 * best.radius;
  for (int shrinks = 0; shrinks < kMaxShrinks && radius >= least_radius; ++shrinks, radius *= kShrink) {
    binning.mutable_centre()->Assign(best.centre.begin(), best.centre.end());
    *selection.mutable_sphere() = binning.centre();
    selection.add_sphere(radius);
    const Cells sphere(reader, selection, binning);
    if (sphere.mass(0) == 0 || (shrinks > 0 && sphere.count(0) < kFewestInSphere)) break;
    for (int axis = 0; axis < 3; ++axis) {
      best.centre[axis] += sphere.moment(0, axis) / sphere.mass(0);
      best.velocity[axis] = sphere.moment(0, 3 + axis) / sphere.mass(0);
    }
    best.radius = radius;
    best.density = density_of(sphere.mass(0), radius);
  }
  return best;
}

std::vector<Clump> find_centres(StepReader& reader, const pb::Selection& selection, size_t most) {
  const Particles sample = draw_sample(reader, selection, kSample);
  if (sample.empty()) return {};
  const std::vector<double> xyz = coordinates_of(reader.physics().grid, sample);
  std::vector<Point> points;
  double least_radius = INFINITY;
  for (size_t i = 0; i < sample.size(); ++i) {
    points.push_back({{xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]}, sample.mass[i]});
    least_radius = std::min(least_radius, reader.physics().softening[sample.type[i]]);
  }
  std::vector<Clump> clumps, centres;
  split_into_clumps(points, least_radius, clumps);
  for (const Clump& peak : find_peaks(std::move(clumps), most)) {
    const Clump centre = refine(reader, selection, peak, least_radius);
    const auto is_same = [&](const Clump& other) {
      return std::sqrt(squared_distance(centre.centre, other.centre)) < centre.radius + other.radius;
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
