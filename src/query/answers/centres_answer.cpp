// The densest centres. A survey shows roughly where they are. Shrinking spheres (Power et al. 2003) then find each one
// in denser samples from around it. journal/bound-mass-and-nuclei.md has the measurements behind the constants.
//
// Each scan of the pool waits for its slowest server, so all the samples that will probably be needed are drawn at the
// same time. An answer usually takes five rounds: a count, two for the survey, the local samples, and the exact sums.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>
#include <utility>

#include "dynamics/groups/shoulders.h"
#include "query/answers/answers.h"
#include "query/answers/cells.h"
#include "query/answers/survey.h"

namespace driftwell {
namespace {

constexpr uint64_t kSample = 32768;
// The smallest system that is promised has 20 particles in that sample, and 100 in this one.
constexpr uint64_t kSampleWithVelocities = 5 * kSample;
constexpr uint64_t kItemsToSearch = 40;  // For each of its particles, in the items of StepReader::compute.
// A survey blurs a nucleus, and so may misjudge which is densest. This many more peaks are measured than were asked
// for.
constexpr size_t kSparePeaks = 16;
constexpr double kStartInRadii = 2;  // The first sphere about a peak, in the peak's radii.

constexpr double kShrink = 0.7;
constexpr int kMaxShrinks = 32;
constexpr int kMaxWidenings = 10;
constexpr size_t kFewestInSphere = 200;
constexpr size_t kFewestToClose = 50;         // A sphere may shrink to this count, if a larger one slides off its peak.
constexpr double kMinRadiusInSoftenings = 2;  // The softened force erases smaller peaks.
constexpr double kLeewayOfABody = 0.125;      // In least radii, so a quarter of a softening.
constexpr size_t kNeighboursOfABody = 16;  // A body is alone if it outweighs so many of the nearest sampled particles.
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

struct Point {
  Vector position;
  double mass;  // That it stands for.
  double own_mass;
};

struct Clump {
  Vector centre{};
  double radius = 0;
  double density = 0;
  Vector velocity{};
};

double density_of(double mass, double radius) { return mass / (4 * std::numbers::pi / 3 * radius * radius * radius); }

// For particles that were drawn from `selection` with this share. Those whose type has no bit in `types` are left out.
std::vector<Point> points_of(const Grid& grid, const Particles& particles, const pb::Selection& selection, double share,
                             uint32_t types = ~0U) {
  const std::vector<double> xyz = coordinates_of(grid, particles);
  std::vector<Point> points;
  for (size_t i = 0; i < particles.size(); ++i) {
    if ((types >> particles.type[i] & 1) == 0) continue;
    const double mass = particles.mass[i] / chance_of_keeping(selection, share, particles.mass[i]);
    points.push_back({{xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]}, mass, particles.mass[i]});
  }
  return points;
}

// The greatest mass of the particles that sample a system. A heavier one is a body, such as a black hole. Bodies are
// few, and a gap parts their masses from the others. So the heaviest stars of a cluster are none.
double heaviest_common_mass(std::vector<Point> points, std::span<const Point> more) {
  constexpr double kGap = 8, kSpanOfStellarMasses = 1000;
  points.insert(points.end(), more.begin(), more.end());
  std::ranges::stable_sort(points, std::greater(), &Point::own_mass);
  double count = 0;
  for (size_t rank = 0; rank < points.size() && points[rank].own_mass > 0; ++rank) {
    count += points[rank].mass / points[rank].own_mass;
    if (count < kFewestInAPopulation) continue;
    const double limit = kSpanOfStellarMasses * points[rank].own_mass;
    size_t top = rank;
    while (top > 0 && points[top - 1].own_mass < std::min(kGap * points[top].own_mass, limit)) --top;
    return points[top].own_mass;
  }
  return 0;
}

// A coarse particle that passes through a finely sampled nucleus would draw its sphere away. So no point of up to
// `common_mass` keeps more than a small share of their weight.
void limit_weights(std::span<Point> points, double common_mass) {
  constexpr double kGreatestShare = 1.0 / 32;
  constexpr int kMaxRounds = 16;
  for (int round = 0; round < kMaxRounds; ++round) {
    double total = 0, heaviest = 0, count = 0;
    for (const Point& point : points) {
      if (point.own_mass > common_mass || point.mass == 0) continue;
      total += point.mass;
      heaviest = std::max(heaviest, point.mass);
      ++count;
    }
    if (heaviest <= 2 * kGreatestShare * total || count * kGreatestShare < 1) return;
    for (Point& point : points) {
      if (point.own_mass <= common_mass) point.mass = std::min(point.mass, kGreatestShare * total);
    }
  }
}

// The particles that stand for themselves, and those with mass that sample a system.
struct BodiesAndRest {
  std::vector<Point> bodies;
  std::vector<Point> rest;
};

BodiesAndRest split_off_bodies(std::vector<Point> points) {
  constexpr size_t kMostPrimaries = 3;
  double common_mass = heaviest_common_mass(points, {});
  const size_t tracers = std::erase_if(points, [](const Point& point) { return point.own_mass == 0; });
  std::ranges::stable_sort(points, std::greater(), &Point::own_mass);
  const bool all_are_bodies = points.size() <= std::clamp(tracers, kMostPrimaries, kNeighboursOfABody);
  if (common_mass == 0 && !all_are_bodies) common_mass = points[points.size() / 2].own_mass;
  const auto end = std::ranges::find_if(points, [&](const Point& point) { return point.own_mass <= common_mass; });
  return {{points.begin(), end}, {end, points.end()}};
}

struct Sphere {
  Vector centre{};
  double radius = 0;
  size_t count = 0;  // Of the sampled particles within it.
  // The share of a small displacement that one recentring undoes, along the direction in which that is least. It is 0
  // in a uniform medium, and a third in a cusp whose density goes as 1 / r.
  double stiffness = 0;
  double effective_count = 0;  // So many equal particles would have the same noise.

  bool holds_a_peak() const { return stiffness > kMinStiffness + kNoiseInStiffness / std::sqrt(effective_count); }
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
Sphere recentre(const Sphere& sphere, std::span<const Point> points, double common_mass) {
  Sphere moved{sphere.centre, sphere.radius};
  double weight = 0, mass = 0, squared_masses = 0;
  Vector moment{};
  std::array<Vector, 3> inertia{};
  for (const Point& point : points) {
    const double depth = 1 - squared_distance(point.position, sphere.centre) / (sphere.radius * sphere.radius);
    if (depth <= 0) continue;
    ++moved.count;
    if (point.own_mass <= common_mass) {
      mass += point.mass;
      squared_masses += point.mass * point.mass;
    }
    weight += point.mass * depth;
    Vector offset;
    for (int i = 0; i < 3; ++i) offset[i] = (point.position[i] - sphere.centre[i]) / sphere.radius;
    for (int i = 0; i < 3; ++i) {
      moment[i] += point.mass * depth * offset[i];
      for (int k = 0; k < 3; ++k) inertia[i][k] += point.mass * offset[i] * offset[k];
    }
  }
  // A body is no sample of anything, so it adds no noise.
  moved.effective_count = squared_masses > 0 ? mass * mass / squared_masses : static_cast<double>(moved.count);
  if (weight == 0) return moved;
  for (int i = 0; i < 3; ++i) moved.centre[i] += sphere.radius * moment[i] / weight;
  moved.stiffness = 1 - 2 * greatest_eigenvalue(inertia) / weight;
  return moved;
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
        common_mass_(heaviest_common_mass(samples_.front().points, rare_)),
        least_radius_(least_radius) {}

  double least_radius() const { return least_radius_; }

  // Draws nothing.
  Sphere move_once(const Sphere& sphere) const {
    return recentre(sphere, points_within(densest_covering(sphere.centre, sphere.radius), sphere.centre, sphere.radius),
                    common_mass_);
  }

  // Whether one body, such as a black hole, has most of its mass.
  bool is_held_by_a_body(const Sphere& sphere) const {
    double total = 0, heaviest = 0;
    for (const Point& point :
         points_within(densest_covering(sphere.centre, sphere.radius), sphere.centre, sphere.radius)) {
      total += point.mass;
      if (point.own_mass > common_mass_) heaviest = std::max(heaviest, point.own_mass);
    }
    return heaviest > total / 2;
  }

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
          const Vector before = std::exchange(sphere, recentre(sphere, near, common_mass_)).centre;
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
    limit_weights(inside, common_mass_);
    return inside;
  }

  size_t sampled_within(const Sphere& sphere) const {
    return points_within(densest_covering(sphere.centre, sphere.radius), sphere.centre, sphere.radius).size();
  }

  StepReader& reader_;
  const pb::Selection selection_;
  std::vector<CubeSample> samples_;  // The first covers everything.
  const std::vector<Point> rare_;
  const double common_mass_;
  const double least_radius_;
};

// The smallest sphere that still holds a peak. In a smaller one, or in a flat core, the centre would follow the noise.
// A sphere that takes in too much of a host slides down to it, so one that passes the peak's saddle is not taken.
Sphere find_nucleus(SphereSettler& settler, const DensityPeak& peak, const Sphere& start) {
  const auto has_strayed = [&](const Sphere& sphere) {
    return std::sqrt(squared_distance(sphere.centre, peak.centre)) > std::max(peak.saddle_distance, start.radius);
  };
  Sphere best = settler.settle(start.centre, start.radius);
  for (Sphere closer = start; has_strayed(best);) {
    closer = settler.move_once(closer);
    if (closer.count < kFewestToClose || kShrink * closer.radius < settler.least_radius()) return closer;
    closer.radius *= kShrink;
    best = settler.settle(closer.centre, closer.radius);
  }
  if (!best.holds_a_peak()) {
    // A lone body is too few particles to hold a peak, but it is one. Its sphere must not grow until a galaxy draws it
    // off.
    const Sphere first = best;
    const double leeway = settler.is_held_by_a_body(first) ? kLeewayOfABody * settler.least_radius() : INFINITY;
    for (int widenings = 0; widenings < kMaxWidenings && !best.holds_a_peak(); ++widenings) {
      const Sphere wider = settler.settle(best.centre, best.radius / kShrink);
      if (has_strayed(wider) || std::sqrt(squared_distance(wider.centre, first.centre)) > leeway) break;
      best = wider;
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

// The densest point of a selection always counts, even if nothing stands out.
std::vector<DensityPeak> peaks_to_measure(const PeakSurvey& survey, size_t most) {
  std::vector<DensityPeak> peaks;
  for (const DensityPeak& peak : survey.peaks) {
    if (peaks.empty() || (peak.is_significant() && peaks.size() < most + kSparePeaks)) peaks.push_back(peak);
  }
  return peaks;
}

// A density is measured over dozens of particles, however far they are. So a lone body need not show as a peak, and
// several may show as one between them. Each gets a sphere that reaches halfway to the nearest mass.
void add_lone_bodies(const BodiesAndRest& points, double least_radius, std::vector<Sphere>& spheres) {
  const auto holds = [](const Sphere& sphere, const Vector& place) {
    return squared_distance(place, sphere.centre) < sphere.radius * sphere.radius;
  };
  std::vector<Sphere> lone;
  std::vector<std::pair<double, double>> masses_by_distance;
  for (const Point& body : points.bodies) {
    masses_by_distance.clear();
    for (const Point& point : points.rest)
      masses_by_distance.emplace_back(squared_distance(point.position, body.position), point.mass);
    const auto nearest = std::span(masses_by_distance).first(std::min(kNeighboursOfABody, points.rest.size()));
    std::ranges::partial_sort(masses_by_distance, masses_by_distance.begin() + std::ssize(nearest));
    double around = 0, room = nearest.empty() ? INFINITY : nearest.front().first;
    for (const auto& neighbour : nearest) around += neighbour.second;
    if (body.own_mass <= around) continue;
    const Sphere least{body.position, least_radius};
    for (const Point& other : points.bodies) {
      if (!holds(least, other.position)) room = std::min(room, squared_distance(other.position, body.position));
    }
    lone.push_back({recentre(least, points.bodies, 0).centre,
                    std::isinf(room) ? least_radius : std::max(least_radius, std::sqrt(room) / 2)});
  }
  std::erase_if(spheres, [&](const Sphere& sphere) {
    return std::ranges::count_if(lone, [&](const Sphere& body) { return holds(sphere, body.centre); }) > 1 &&
           std::cmp_less(
               std::ranges::count_if(points.rest, [&](const Point& point) { return holds(sphere, point.position); }),
               kFewestToClose);
  });
  for (const Sphere& body : lone) {
    if (std::ranges::none_of(spheres, [&](const Sphere& sphere) { return holds(sphere, body.centre); }))
      spheres.push_back(body);
  }
}

std::vector<Sphere> find_nuclei(StepReader& reader, const PeakSurvey& survey, std::span<const DensityPeak> peaks) {
  const Grid& grid = reader.physics().grid;
  pb::Selection common = survey.selection;
  common.set_types(survey.common_types);
  std::vector<Point> points = points_of(grid, survey.sample, survey.selection, survey.share, survey.common_types);
  const std::vector<Point> rare = points_of(grid, survey.rare, survey.selection, 1);
  SphereSettler settler(reader, std::move(common), {.share = survey.share, .points = points}, rare,
                        kMinRadiusInSoftenings * survey.softening);
  std::vector<Sphere> spheres;
  for (const DensityPeak& peak : peaks) {
    spheres.push_back({peak.centre, std::max(kStartInRadii * peak.radius, settler.least_radius())});
  }
  settler.draw_about(spheres);
  for (size_t i = 0; i < peaks.size(); ++i) spheres[i] = find_nucleus(settler, peaks[i], spheres[i]);
  points.insert(points.end(), rare.begin(), rare.end());
  reader.compute(points.size(), [&] { add_lone_bodies(split_off_bodies(points), settler.least_radius(), spheres); });
  return spheres;
}

// The self-bound systems that are no peaks. Most of such a sphere is the host's, so the velocity is the system's own.
void add_shoulders(StepReader& reader, const pb::Selection& selection, const Cells& types,
                   std::vector<Clump>& centres) {
  const WeightedSample sample = draw_weighted_sample(reader, selection, types, kSampleWithVelocities);
  std::vector<Body> known(centres.size());
  std::ranges::transform(centres, known.begin(), [](const Clump& one) { return Body{one.centre, one.velocity}; });
  std::vector<GroupModel> found;
  reader.compute(kItemsToSearch * sample.particles.size(), [&] {
    found = find_shoulders(reader.physics().G, bodies_of(reader.physics(), sample.particles), known);
  });
  if (found.empty()) return;
  std::vector<Sphere> spheres(found.size());
  std::ranges::transform(found, spheres.begin(), [](const GroupModel& one) {
    return Sphere{one.centre, one.core_radius};
  });
  const std::vector<Clump> measured = measure(reader, selection, spheres);
  for (size_t i = 0; i < found.size(); ++i) centres.emplace_back(measured[i]).velocity = found[i].velocity;
}

std::vector<Clump> find_centres(StepReader& reader, const pb::Selection& selection, const Cells& types, size_t most) {
  const PeakSurvey survey = survey_peaks(reader, selection, types, kSample);
  std::vector<Clump> centres;
  for (const Clump& centre : measure(reader, selection, find_nuclei(reader, survey, peaks_to_measure(survey, most)))) {
    const auto is_same = [&](const Clump& other) {
      return std::sqrt(squared_distance(centre.centre, other.centre)) < std::min(centre.radius, other.radius);
    };
    if (std::none_of(centres.begin(), centres.end(), is_same)) centres.push_back(centre);
  }
  if (!centres.empty() && centres.size() < most) add_shoulders(reader, selection, types, centres);
  std::stable_sort(centres.begin(), centres.end(),
                   [](const Clump& a, const Clump& b) { return a.density > b.density; });
  centres.resize(std::min(most, centres.size()));
  return centres;
}

}  // namespace

Answerer ask_centres(Parameters& parameters) {
  return [selection = parameters.selection(), most = parameters.whole("count", 1, 16).value_or(2),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, most > 1 ? kSampleWithVelocities / 2 : 0);
    const Cells types = count_types(reader, selection);
    std::vector<double> positions, velocities, radii, densities;
    for (const Clump& centre : find_centres(reader, selection, types, most)) {
      positions.insert(positions.end(), centre.centre.begin(), centre.centre.end());
      velocities.insert(velocities.end(), centre.velocity.begin(), centre.velocity.end());
      radii.push_back(centre.radius);
      densities.push_back(centre.density);
    }
    std::vector<Array> arrays{make_array("centres", positions, {radii.size(), 3}),
                              make_array("velocities", velocities, {radii.size(), 3}), make_array("radii", radii),
                              make_array("densities", densities)};
    add_resolution(arrays, types, kSample);
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
