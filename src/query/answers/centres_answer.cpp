// The densest centres. A sample shows roughly where they are. Shrinking spheres (Power et al. 2003) then find each one
// in denser samples from around it. journal/bound-mass-and-nuclei.md has the measurements behind the constants.
//
// Each scan of the pool waits for its slowest server, so all the samples that will probably be needed are drawn at the
// same time. An answer usually takes four rounds: a count, the first sample, the local samples, and the exact sums.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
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
constexpr double kMinRadiusInSoftenings = 2;  // The softened force erases smaller peaks.
// A sphere is recentred until it moves by less than this share of its radius.
constexpr double kStill = 1e-3;
constexpr int kMaxMoves = 100;
// A sphere holds a peak if its stiffness is at least the first of these, plus the second over the root of its count.
constexpr double kMinStiffness = 0.15;
constexpr double kNoiseInStiffness = 2;
// Local samples of this size are drawn from nested cubes about a sphere. The outermost has this half-width, in radii of
// the sphere, and each of the others is smaller by this factor. In a cusp they last for seven shrinks.
constexpr double kLocalSample = 16384;
constexpr int kNestedCubes = 3;
constexpr double kCubeInRadii = 1.6;
constexpr double kNesting = 2.2;
// More are drawn if a sphere stands still with fewer sampled particles than this, but only so often.
constexpr size_t kFewestSampled = 1000;
constexpr int kMaxDrawsForASphere = 3;
// A type with no more particles than this, such as black holes, is not sampled, but taken whole.
constexpr uint64_t kMaxOfRareType = 1000;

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

// For particles that were drawn from `selection` with this share. Those whose type has no bit in `types` are left out.
std::vector<Point> points_of(const Grid& grid, const Particles& particles, const pb::Selection& selection, double share,
                             uint32_t types = ~0U) {
  const std::vector<double> xyz = coordinates_of(grid, particles);
  std::vector<Point> points;
  for (size_t i = 0; i < particles.size(); ++i) {
    if ((types >> particles.type[i] & 1) == 0) continue;
    const double mass = particles.mass[i] / chance_of_keeping(selection, share, particles.mass[i]);
    points.push_back({{xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]}, mass});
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
    return stiffness > kMinStiffness + kNoiseInStiffness / std::sqrt(static_cast<double>(count));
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

// The half-width of the smallest cube about `centre` that holds `position`.
double reach_from(const Vector& centre, const Vector& position) {
  return std::max(
      {std::abs(position[0] - centre[0]), std::abs(position[1] - centre[1]), std::abs(position[2] - centre[2])});
}

// A share of the selected particles in a cube, without the rare types.
struct CubeSample {
  Vector centre{};
  double half_width = INFINITY;
  double share = 1;
  std::vector<Point> points;

  bool covers(const Vector& middle, double reach) const { return reach_from(centre, middle) + reach <= half_width; }

  // How many of the points another cube is expected to hold. Where they are too few to tell, it assumes a cusp.
  double expected_within(const Vector& middle, double reach) const {
    constexpr size_t kFewestToTell = 16;
    if (points.size() < kFewestToTell) return kFewestToTell;
    std::vector<double> reaches;
    for (const Point& point : points) reaches.push_back(reach_from(middle, point.position));
    const auto inside = static_cast<size_t>(std::ranges::count_if(reaches, [&](double each) { return each <= reach; }));
    if (inside >= kFewestToTell) return static_cast<double>(inside);
    std::nth_element(reaches.begin(), reaches.begin() + kFewestToTell - 1, reaches.end());
    const double ratio = reach / reaches[kFewestToTell - 1];
    return kFewestToTell * std::max(ratio * ratio, 0.5);  // The limit keeps an unseen clump from making a sample huge.
  }
};

// Recentres spheres until they stand still, in the densest of the samples that it has drawn so far.
class SphereSettler {
 public:
  // `selection` leaves the rare types out, and `whole` is a sample of all of it.
  SphereSettler(StepReader& reader, pb::Selection selection, CubeSample whole, std::vector<Point> rare,
                double least_radius)
      : reader_(reader),
        selection_(std::move(selection)),
        samples_{std::move(whole)},
        rare_(std::move(rare)),
        least_radius_(least_radius) {}

  double least_radius() const { return least_radius_; }

  // Draws nothing.
  Sphere settle_roughly(Sphere sphere) const {
    constexpr double kSlack = 0.3;  // A sphere moves among the points near it until it has gone this many radii.
    const CubeSample* sample = &densest_covering(sphere.centre, sphere.radius);
    int moves = 0;
    for (bool is_still = false; !is_still && moves < kMaxMoves;) {
      if (!sample->covers(sphere.centre, sphere.radius)) sample = &densest_covering(sphere.centre, sphere.radius);
      const Vector start = sphere.centre;
      const std::vector<Point> near = points_within(*sample, start, (1 + kSlack) * sphere.radius);
      const auto is_in_range = [&] {
        return std::sqrt(squared_distance(start, sphere.centre)) <= kSlack * sphere.radius &&
               sample->covers(sphere.centre, sphere.radius);
      };
      reader_.compute(near.size(), [&] {
        do {
          const Vector before = std::exchange(sphere, recentre(sphere, near)).centre;
          is_still = std::sqrt(squared_distance(before, sphere.centre)) < kStill * sphere.radius;
        } while (++moves < kMaxMoves && !is_still && is_in_range());
      });
    }
    return sphere;
  }

  // A sphere that has far to go travels in whatever sample there is, and gets a denser one where it comes to rest.
  Sphere settle(const Vector& start, double radius) {
    Sphere sphere{start, radius};
    if (sampled_within(sphere) < kFewestInSphere) draw_about({sphere});
    sphere = settle_roughly(sphere);
    for (int draws = 0; draws < kMaxDrawsForASphere && sphere.count < kFewestSampled; ++draws) {
      if (sampled_within(sphere) < kFewestSampled) draw_about({sphere});
      if (sampled_within(sphere) <= sphere.count) break;
      sphere = settle_roughly(sphere);
    }
    return sphere;
  }

  // Takes one round of scans, or none if the samples there are dense enough already.
  void draw_about(const std::vector<Sphere>& spheres) {
    constexpr double kWorthwhileGain = 2;
    std::vector<CubeSample> wanted;
    std::vector<pb::Selection> selections;
    for (const Sphere& sphere : spheres) {
      double half_width = kCubeInRadii * sphere.radius;
      for (int cube = 0; cube < kNestedCubes && half_width > least_radius_; ++cube, half_width /= kNesting) {
        const CubeSample& known = densest_covering(sphere.centre, half_width);
        if (known.share == 1) break;
        const double share =
            std::min(known.share * kLocalSample / known.expected_within(sphere.centre, half_width), 1.0);
        if (share < 1 && share < kWorthwhileGain * known.share) continue;
        wanted.push_back({sphere.centre, half_width, share});
        thin(selections.emplace_back(within_cube(selection_, sphere.centre, half_width)), share);
        if (share == 1) break;
      }
    }
    if (wanted.empty()) return;
    const std::vector<Particles> drawn = reader_.pick_each(selections, positions_only());
    for (size_t i = 0; i < drawn.size(); ++i) {
      wanted[i].points = points_of(reader_.physics().grid, drawn[i], selection_, wanted[i].share);
      samples_.push_back(std::move(wanted[i]));
    }
  }

 private:
  const CubeSample& densest_covering(const Vector& centre, double reach) const {
    const CubeSample* densest = &samples_.front();
    for (const CubeSample& sample : samples_) {
      if (sample.share > densest->share && sample.covers(centre, reach)) densest = &sample;
    }
    return *densest;
  }

  std::vector<Point> points_within(const CubeSample& sample, const Vector& centre, double radius) const {
    std::vector<Point> inside;
    for (const std::vector<Point>* points : {&sample.points, &rare_}) {
      std::copy_if(points->begin(), points->end(), std::back_inserter(inside),
                   [&](const Point& point) { return squared_distance(point.position, centre) < radius * radius; });
    }
    return inside;
  }

  size_t sampled_within(const Sphere& sphere) const {
    return points_within(densest_covering(sphere.centre, sphere.radius), sphere.centre, sphere.radius).size();
  }

  StepReader& reader_;
  const pb::Selection selection_;
  std::vector<CubeSample> samples_;  // The first covers everything.
  const std::vector<Point> rare_;
  const double least_radius_;
};

// The smallest sphere that still holds a peak. In a smaller one, or in a flat core, the centre would follow the noise.
Sphere find_nucleus(SphereSettler& settler, const Sphere& start) {
  Sphere best = settler.settle(start.centre, start.radius);
  if (!best.holds_a_peak()) {
    for (int widenings = 0; widenings < kMaxWidenings && !best.holds_a_peak(); ++widenings) {
      best = settler.settle(best.centre, best.radius / kShrink);
    }
    return best;
  }
  for (int shrinks = 0; shrinks < kMaxShrinks && kShrink * best.radius >= settler.least_radius(); ++shrinks) {
    const Sphere smaller = settler.settle(best.centre, kShrink * best.radius);
    if (smaller.count < kFewestInSphere || !smaller.holds_a_peak()) break;
    best = smaller;
  }
  return best;
}

// The density and the mean velocity of all the selected particles in each sphere.
std::vector<Clump> measure(StepReader& reader, const pb::Selection& selection, const std::vector<Sphere>& spheres) {
  std::vector<pb::Selection> cubes;
  std::vector<pb::Binning> binnings;
  for (const Sphere& sphere : spheres) {
    cubes.push_back(within_cube(selection, sphere.centre, sphere.radius));
    pb::Binning& binning = binnings.emplace_back();
    binning.mutable_centre()->Assign(sphere.centre.begin(), sphere.centre.end());
    binning.set_mass_words(2);
    *binning.add_axes() = make_axis(pb::QUANTITY_R, 1, 0, sphere.radius);
    for (const pb::Quantity quantity : {pb::QUANTITY_VX, pb::QUANTITY_VY, pb::QUANTITY_VZ})
      add_moment(binning, quantity);
  }
  std::vector<Sums> sums = reader.bin_each(cubes, binnings);
  std::vector<Clump> clumps;
  for (size_t i = 0; i < spheres.size(); ++i) {
    const Cells inside(binnings[i], reader.physics().grid, std::move(sums[i]));
    clumps.push_back({.centre = spheres[i].centre,
                      .radius = spheres[i].radius,
                      .density = density_of(inside.mass(0), spheres[i].radius),
                      .velocity = {inside.mean(0, 0), inside.mean(0, 1), inside.mean(0, 2)}});
  }
  return clumps;
}

// A sample of all of a selection, and what is needed to draw local ones.
struct FirstSample {
  Particles particles;  // Of all types.
  double share = 1;
  uint32_t common_types = 0;  // A bit for each type that is selected and not rare.
  Particles rare;             // All the selected particles of the other types.
};

// Makes the selection favour heavy particles, if it must.
FirstSample draw_first_sample(StepReader& reader, pb::Selection& selection) {
  const Cells types = count_types(reader, selection);
  const std::vector<uint64_t> counts = types.counts();
  const uint64_t selected = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  if (selected == 0) return {};

  FirstSample first{.share = std::min(static_cast<double>(kSample) / static_cast<double>(selected), 1.0)};
  uint32_t rare_types = 0;
  for (int type = 0; type < kTypes; ++type) {
    const bool is_rare = first.share < 1 && counts[type] <= kMaxOfRareType;
    if (counts[type] > 0) (is_rare ? rare_types : first.common_types) |= 1U << type;
  }
  std::vector<pb::Selection> selections{selection};
  thin(selections.front(), first.share);
  if (rare_types != 0) selections.emplace_back(selection).set_types(rare_types);
  std::vector<Particles> drawn = reader.pick_each(selections, positions_only());
  first.particles = std::move(drawn.front());
  if (rare_types != 0) first.rare = std::move(drawn.back());
  if (favour_heavy_if_misjudged(selection, types, first.particles)) {
    pb::Selection thinned = selection;
    thin(thinned, first.share);
    first.particles = std::move(reader.pick_each({&thinned, 1}, positions_only()).front());
  }
  return first;
}

std::vector<Sphere> find_nuclei(StepReader& reader, pb::Selection selection, size_t most) {
  const FirstSample first = draw_first_sample(reader, selection);
  if (first.particles.empty()) return {};
  const Grid& grid = reader.physics().grid;
  double softening = INFINITY;
  for (const uint8_t type : first.particles.type) softening = std::min(softening, reader.physics().softening[type]);
  std::vector<Point> points = points_of(grid, first.particles, selection, first.share);
  std::vector<Clump> clumps;
  split_into_clumps(points, softening, clumps);

  pb::Selection common = selection;
  common.set_types(first.common_types);
  SphereSettler settler(
      reader, std::move(common),
      {.share = first.share, .points = points_of(grid, first.particles, selection, first.share, first.common_types)},
      points_of(grid, first.rare, selection, 1), kMinRadiusInSoftenings * softening);
  std::vector<Sphere> spheres;
  for (const Clump& peak : find_peaks(std::move(clumps), most)) {
    spheres.push_back(settler.settle_roughly({peak.centre, 3 * peak.radius}));
  }
  settler.draw_about(spheres);
  for (Sphere& sphere : spheres) sphere = find_nucleus(settler, sphere);
  return spheres;
}

std::vector<Clump> find_centres(StepReader& reader, const pb::Selection& selection, size_t most) {
  std::vector<Clump> centres;
  for (const Clump& centre : measure(reader, selection, find_nuclei(reader, selection, most))) {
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
