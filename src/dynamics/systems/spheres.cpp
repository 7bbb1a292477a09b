#include "dynamics/systems/spheres.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <utility>

#include "dynamics/density_peaks.h"

namespace driftwell {
namespace {

constexpr double kShrink = 0.7;
constexpr int kMaxShrinks = 32;
constexpr int kMaxWidenings = 10;
constexpr size_t kFewestInSphere = 200;
constexpr size_t kFewestToClose = 50;      // A sphere may shrink to this count, if a larger one slides off its peak.
constexpr double kLeewayOfABody = 0.125;   // In least radii, so a quarter of a softening.
constexpr size_t kNeighboursOfABody = 16;  // A body is alone if it outweighs so many of the nearest sampled particles.
// A sphere is recentred until it moves by less than this share of its radius.
constexpr double kStill = 1e-3;
constexpr int kMaxMoves = 100;
// A sphere holds a peak if its stiffness is at least the first of these, plus the second over the root of its count.
constexpr double kMinStiffness = 0.15;
constexpr double kNoiseInStiffness = 2;
// Local samples are drawn from nested cubes about a sphere. The outermost has this half-width, in radii of
// the sphere, and each of the others is smaller by this factor. In a cusp they last for seven shrinks.
constexpr int kNestedCubes = 3;
constexpr double kCubeInRadii = 1.6;
constexpr double kNesting = 2.2;
// More are drawn if a sphere stands still with fewer sampled particles than this, but only so often.
constexpr size_t kFewestSampled = 1000;
constexpr int kMaxDrawsForASphere = 3;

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

}  // namespace

double Sphere::volume() const { return 4 * std::numbers::pi / 3 * radius * radius * radius; }

bool Sphere::holds_a_peak() const { return stiffness > kMinStiffness + kNoiseInStiffness / std::sqrt(effective_count); }

double CubeSample::expected_within(const Vector& middle, double reach) const {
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

double CubeSample::reach_holding(const Vector& middle, double particles) const {
  constexpr size_t kFewestToTell = 4;
  const auto count = static_cast<size_t>(particles * share);
  if (count < kFewestToTell || count >= points.size()) return 0;
  std::vector<double> reaches;
  for (const Point& point : points) reaches.push_back(reach_from(middle, point.position));
  const auto last = reaches.begin() + static_cast<ptrdiff_t>(count) - 1;
  std::ranges::nth_element(reaches, last);
  return std::min(*last, half_width - reach_from(centre, middle));
}

SphereSettler::SphereSettler(CubeSample whole, std::vector<Point> rare, double least_radius, Runner run, Draw draw)
    : samples_{std::move(whole)},
      rare_(std::move(rare)),
      common_mass_(heaviest_common_mass(samples_.front().points, rare_)),
      least_radius_(least_radius),
      run_(std::move(run)),
      draw_(std::move(draw)) {}

// Draws nothing.
Sphere SphereSettler::move_once(const Sphere& sphere) const {
  return recentre(sphere, points_within(sphere), common_mass_);
}

// Whether one body, such as a black hole, has most of its mass.
bool SphereSettler::is_held_by_a_body(const Sphere& sphere) const {
  double total = 0, heaviest = 0;
  for (const Point& point : points_within(sphere)) {
    total += point.mass;
    if (point.own_mass > common_mass_) heaviest = std::max(heaviest, point.own_mass);
  }
  return heaviest > total / 2;
}

// Draws nothing.
Sphere SphereSettler::settle_roughly(Sphere sphere) const {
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
    run_(near.size(), [&] {
      do {
        const Vector before = std::exchange(sphere, recentre(sphere, near, common_mass_)).centre;
        is_still = std::sqrt(squared_distance(before, sphere.centre)) < kStill * sphere.radius;
      } while (++moves < kMaxMoves && !is_still && is_in_range());
    });
  }
  return sphere;
}

// A sphere that has far to go travels in whatever sample there is, and gets a denser one where it comes to rest.
Sphere SphereSettler::settle(const Vector& start, double radius) {
  Sphere sphere{start, radius};
  if (points_within(sphere).size() < kFewestInSphere) draw_about({sphere});
  sphere = settle_roughly(sphere);
  for (int draws = 0; draws < kMaxDrawsForASphere && sphere.count < kFewestSampled; ++draws) {
    const bool is_whole = densest_covering(sphere.centre, sphere.radius).share == 1;
    if (!is_whole && points_within(sphere).size() < kFewestSampled) draw_about({sphere});
    if (points_within(sphere).size() <= sphere.count) break;
    sphere = settle_roughly(sphere);
  }
  return sphere;
}

const CubeSample& SphereSettler::densest_covering(const Vector& centre, double reach) const {
  const CubeSample* densest = &samples_.front();
  for (const CubeSample& sample : samples_) {
    if (sample.share > densest->share && sample.covers(centre, reach)) densest = &sample;
  }
  return *densest;
}

std::vector<Point> SphereSettler::points_within(const CubeSample& sample, const Vector& centre, double radius) const {
  std::vector<Point> inside;
  for (const std::vector<Point>* points : {&sample.points, &rare_}) {
    std::copy_if(points->begin(), points->end(), std::back_inserter(inside),
                 [&](const Point& point) { return squared_distance(point.position, centre) < radius * radius; });
  }
  limit_weights(inside, common_mass_);
  return inside;
}

std::vector<Point> SphereSettler::points_within(const Sphere& sphere) const {
  return points_within(densest_covering(sphere.centre, sphere.radius), sphere.centre, sphere.radius);
}

void SphereSettler::draw_about(const std::vector<Sphere>& spheres) {
  std::vector<CubeSample> wanted;
  for (const Sphere& sphere : spheres) {
    double half_width = kCubeInRadii * sphere.radius;
    for (int cube = 0; cube < kNestedCubes && half_width > least_radius_; ++cube, half_width /= kNesting) {
      const CubeSample& known = densest_covering(sphere.centre, half_width);
      if (known.share == 1) break;
      const double share = std::min(known.share * kLocalSample / known.expected_within(sphere.centre, half_width), 1.0);
      if (share < 1 && share < kWorthwhileGainOfASample * known.share) continue;
      wanted.push_back({sphere.centre, half_width, share});
      if (share < 1) continue;
      // A draw costs a round of scans, however little it brings. In a wider cube the sphere can move and grow.
      const double spare = kLocalSample / static_cast<double>(spheres.size());
      wanted.back().half_width = std::max(half_width, known.reach_holding(sphere.centre, spare));
      break;
    }
  }
  if (wanted.empty()) return;
  draw_(wanted);
  std::ranges::move(wanted, std::back_inserter(samples_));
}

Sphere SphereSettler::find_nucleus(const Sphere& start, double leeway) {
  const auto has_strayed = [&](const Sphere& sphere) {
    return std::sqrt(squared_distance(sphere.centre, start.centre)) > std::max(leeway, start.radius);
  };
  Sphere best = settle(start.centre, start.radius);
  for (Sphere closer = start; has_strayed(best);) {
    closer = move_once(closer);
    if (closer.count < kFewestToClose || kShrink * closer.radius < least_radius_) return closer;
    closer.radius *= kShrink;
    best = settle(closer.centre, closer.radius);
  }
  if (!best.holds_a_peak()) {
    // A lone body is too few particles to hold a peak, but it is one. Its sphere must not grow until a galaxy draws it
    // off.
    const Sphere first = best;
    const double body_leeway = is_held_by_a_body(first) ? kLeewayOfABody * least_radius_ : INFINITY;
    for (int widenings = 0; widenings < kMaxWidenings && !best.holds_a_peak(); ++widenings) {
      const Sphere wider = settle(best.centre, best.radius / kShrink);
      if (has_strayed(wider) || std::sqrt(squared_distance(wider.centre, first.centre)) > body_leeway) break;
      best = wider;
    }
    return best;
  }
  for (int shrinks = 0; shrinks < kMaxShrinks && kShrink * best.radius >= least_radius_; ++shrinks) {
    const Sphere smaller = settle(best.centre, kShrink * best.radius);
    if (smaller.count < kFewestInSphere || !smaller.holds_a_peak()) break;
    best = smaller;
  }
  return best;
}

Sphere SphereSettler::core_about(const Sphere& nucleus) const {
  constexpr double kWiderThanAnyKnot = 2;
  constexpr double kNoiseOfTheDensest = 4;  // In standard errors, since it is the densest of hundreds of spheres.
  const auto has_left = [&](const Sphere& sphere) {
    return squared_distance(sphere.centre, nucleus.centre) > nucleus.radius * nucleus.radius;
  };
  Sphere core = nucleus;
  for (int widenings = 0; widenings < kMaxWidenings; ++widenings) {
    core = settle_roughly({core.centre, core.radius / kShrink});
    if (core.holds_a_peak() && (has_left(core) || core.radius > kWiderThanAnyKnot * nucleus.radius)) break;
  }
  if (!core.holds_a_peak() || !has_left(core)) return nucleus;

  const auto mass_at = [&](double share_of_the_way) {
    Sphere probe = nucleus;
    for (int axis = 0; axis < 3; ++axis)
      probe.centre[axis] += share_of_the_way * (core.centre[axis] - nucleus.centre[axis]);
    const std::vector<Point> points = points_within(probe);
    double mass = 0;
    for (const Point& point : points) mass += point.mass;
    return points.size() < kFewestInASystem ? 0 : mass;
  };
  const double by_chance = 1 + kNoiseOfTheDensest * std::sqrt(2 / nucleus.effective_count);
  return by_chance * std::min(mass_at(0.5), mass_at(1)) > mass_at(0) && mass_at(0) > 0 ? core : nucleus;
}

std::vector<size_t> labels_of_peak(const Sphere& sphere, std::span<const Point> within,
                                   const std::function<size_t(uint64_t id)>& label_of) {
  constexpr double kLeastPart = 0.1;  // Of the greatest.
  std::map<size_t, std::vector<Point>> parts;
  for (const Point& point : within) {
    if (point.mass > 0) parts[label_of(point.id)].push_back(point);
  }
  // A label's part in the stiffness. That of a uniform medium is 0, and so is that of a sheet or a stream.
  std::map<size_t, double> excesses;
  for (const auto& [label, points] : parts) {
    double weight = 0;
    for (const Point& point : points)
      weight += point.mass * (1 - squared_distance(point.position, sphere.centre) / (sphere.radius * sphere.radius));
    excesses[label] = weight * recentre(sphere, points, INFINITY).stiffness;
  }
  std::vector<size_t> labels;
  for (const auto& [label, excess] : excesses) labels.push_back(label);
  std::ranges::stable_sort(labels, std::greater(), [&](size_t label) { return excesses[label]; });
  while (labels.size() > 1 && excesses[labels.back()] <= kLeastPart * std::abs(excesses[labels.front()]))
    labels.pop_back();
  return labels;
}

Sphere nucleus_of(std::vector<Point> points, const Vector& start, double least_radius) {
  constexpr size_t kShareInFirstSphere = 20;
  constexpr double kLeewayInRadii = 2;
  std::vector<double> squared_radii;
  for (const Point& point : points) squared_radii.push_back(squared_distance(point.position, start));
  const size_t count = std::min(std::max(kFewestInSphere, points.size() / kShareInFirstSphere), points.size() / 2);
  const auto last = squared_radii.begin() + static_cast<ptrdiff_t>(count);
  std::ranges::nth_element(squared_radii, last);
  const double radius = std::max(std::sqrt(*last), least_radius);
  SphereSettler settler({.points = std::move(points)}, {}, least_radius, [](size_t, const auto& work) { work(); });
  return settler.core_about(settler.find_nucleus({start, radius}, kLeewayInRadii * radius));
}

void add_lone_bodies(std::vector<Point> all, double least_radius, std::vector<Sphere>& spheres) {
  const BodiesAndRest points = split_off_bodies(std::move(all));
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

}  // namespace driftwell
