// The densest centres. A survey shows roughly where they are, and shrinking spheres then find each one in denser
// samples from around it. A galaxy or a named source that is too diffuse to be a peak is found by unbinding its own
// particles.
//
// Each scan of the pool waits for its slowest server, so all the samples that will probably be needed are drawn at the
// same time. An answer usually takes five rounds: a count, two for the survey, the local samples, and the sums.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "dynamics/systems/cores.h"
#include "dynamics/systems/velocity.h"
#include "query/answers/answers.h"
#include "query/answers/survey.h"
#include "query/groups/places.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr uint64_t kSample = 32768;
// A survey blurs a nucleus, and so may misjudge which is densest. This many more peaks are measured than were asked
// for.
constexpr size_t kSparePeaks = 16;
constexpr double kStartInRadii = 2;  // The first sphere about a peak, in the peak's radii.
constexpr double kSampleOfALabel = 2000;
// A nucleus is crowded if its kin could have this share of its density. They would move its mean by a few km/s.
constexpr double kCrowdedShare = 0.02;

// For particles that were drawn from `selection` with this share. Those whose type has no bit in `types` are left out.
std::vector<Point> points_of(const Grid& grid, const Particles& particles, const pb::Selection& selection, double share,
                             uint32_t types = ~0U) {
  const std::vector<double> xyz = coordinates_of(grid, particles);
  std::vector<Point> points;
  for (size_t i = 0; i < particles.size(); ++i) {
    if ((types >> particles.type[i] & 1) == 0) continue;
    const double mass = particles.mass[i] / chance_of_keeping(selection, share, particles.mass[i]);
    points.push_back({{xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]}, mass, particles.mass[i], particles.id[i]});
  }
  return points;
}

// For particles that were drawn from `selection` with this share, sorted by ID.
Sample sample_of(Particles particles, const pb::Selection& selection, double share) {
  Sample sample{std::move(particles), {}, share == 1};
  for (double& mass : sample.particles.mass)
    mass *= sample.stands_for.emplace_back(1 / chance_of_keeping(selection, share, mass));
  return sample;
}

// The densest point of a selection always counts, even if nothing stands out.
std::vector<DensityPeak> significant_peaks(const PeakSurvey& survey) {
  std::vector<DensityPeak> peaks;
  for (const DensityPeak& peak : survey.peaks) {
    if (peaks.empty() || peak.is_significant()) peaks.push_back(peak);
  }
  return peaks;
}

// A sphere, with a sample of what it holds.
struct Sighting {
  Sphere sphere;
  std::vector<Point> points;

  double rough_density() const {
    double mass = 0;
    for (const Point& point : points) mass += point.mass;
    return mass / sphere.volume();
  }
  double rough_count() const {
    double count = 0;
    for (const Point& point : points) count += point.own_mass > 0 ? std::max(point.mass / point.own_mass, 1.0) : 1;
    return count;
  }
  std::vector<size_t> makers(const Labels& labels) const {
    return labels_of_peak(sphere, points, [&](uint64_t id) { return labels.of(id); });
  }
};

struct Sightings {
  std::vector<Sighting> nuclei;
  std::vector<Sighting> peaks;  // One for each.
};

// Settles on the first `count` peaks.
Sightings find_nuclei(StepReader& reader, const PeakSurvey& survey, std::span<const DensityPeak> peaks, size_t count) {
  const Grid& grid = reader.physics().grid;
  pb::Selection common = survey.selection;
  common.set_types(survey.common_types);
  const auto draw = [&](std::span<CubeSample> cubes) {
    std::vector<pb::Selection> selections;
    for (const CubeSample& cube : cubes)
      thin(selections.emplace_back(within_cube(common, cube.centre, cube.half_width)), cube.share);
    const std::vector<Particles> drawn = reader.pick_each(selections, positions_only());
    for (size_t i = 0; i < drawn.size(); ++i) cubes[i].points = points_of(grid, drawn[i], common, cubes[i].share);
  };
  std::vector<Point> points = points_of(grid, survey.sample, survey.selection, survey.share, survey.common_types);
  const std::vector<Point> rare = points_of(grid, survey.rare, survey.selection, 1);
  const double least_radius = kMinRadiusInSoftenings * survey.softening;
  SphereSettler settler(
      {.share = survey.share, .points = points}, rare, least_radius,
      [&](size_t items, const auto& work) { reader.compute(items, work); }, draw);
  const auto about = [&](const DensityPeak& peak) {
    return Sphere{peak.centre, std::max(kStartInRadii * peak.radius, least_radius)};
  };
  std::vector<Sphere> spheres;
  for (const DensityPeak& peak : peaks.first(std::min(count, peaks.size()))) spheres.push_back(about(peak));
  settler.draw_about(spheres);
  for (size_t i = 0; i < spheres.size(); ++i) spheres[i] = settler.find_nucleus(spheres[i], peaks[i].saddle_distance);
  spheres.front() = settler.core_about(spheres.front());  // No saddle has shown that the densest peak is one.
  points.insert(points.end(), rare.begin(), rare.end());
  Sightings seen;
  reader.compute(points.size(), [&] {
    add_lone_bodies(std::move(points), least_radius, spheres);
    for (const Sphere& sphere : spheres) seen.nuclei.push_back({sphere, settler.points_within(sphere)});
    for (const DensityPeak& peak : peaks) seen.peaks.push_back({about(peak), settler.points_within(about(peak))});
  });
  return seen;
}

// A small galaxy may show in its nucleus alone.
Labels labels_among(const pb::Run& run, const PeakSurvey& survey, std::span<const Sighting> nuclei,
                    std::span<const IdRange> named) {
  std::vector<uint64_t> ids = survey.sample.id;
  for (const Sighting& nucleus : nuclei) {
    for (const Point& point : nucleus.points) ids.push_back(point.id);
  }
  return {named, galaxies_among(ids, last_galaxy_of(run))};
}

struct Centre {
  Place place;
  std::vector<size_t> makers;  // The labels that make its peak.
  double count = 0;            // About how many particles its sphere holds.
  bool has_velocity = false;
  bool is_crowded = false;  // Another system of its own label overlaps it.
};

// The other peaks that the label of a centre may make. No range of IDs tells their particles from its own.
struct Kin {
  double reach = INFINITY;  // Beyond halfway to a heavier one, few particles are the centre's own.
  double density = 0;       // About the most that they can have at the centre.
};

Kin kin_of(const Centre& centre, std::span<const DensityPeak> peaks, std::span<const std::vector<size_t>> makers) {
  const auto distance_to = [&](const DensityPeak& peak) { return distance(peak.centre, centre.place.middle.position); };
  const DensityPeak& own = *std::ranges::min_element(peaks, {}, distance_to);
  Kin kin;
  for (size_t i = 0; i < peaks.size(); ++i) {
    const bool is_foreign =
        !makers[i].empty() && !centre.makers.empty() && std::ranges::count(makers[i], centre.makers.front()) == 0;
    if (is_foreign || &peaks[i] == &own) continue;
    const double apart = distance_to(peaks[i]);
    double density = peaks[i].mass / Sphere{.radius = apart}.volume();
    if (peaks[i].mass > own.mass) {
      kin.reach = std::min(kin.reach, apart / 2);
    } else {  // The mass on a satellite's slopes is mostly its host's, but it falls off at least as fast as a cusp.
      density = std::min(density, peaks[i].density * peaks[i].radius / apart);
    }
    kin.density += density;
  }
  return kin;
}

// Two centres are one if each lies in the other's sphere.
bool is_known(const Place& place, std::span<const Centre> centres) {
  return std::ranges::any_of(centres, [&](const Centre& other) {
    return distance(place.middle.position, other.place.middle.position) < std::min(place.radius, other.place.radius);
  });
}

// The densest so many. A sum that reaches far reads much, so only those are summed that their samples show to be
// densest. Another round is needed only if the exact densities of the others prove that wrong.
std::vector<Centre> measure_densest(StepReader& reader, const pb::Selection& selection, double count,
                                    std::span<const DensityPeak> peaks, const Sightings& seen, const Labels& labels,
                                    size_t most) {
  std::vector<std::vector<size_t>> makers;
  for (const Sighting& peak : seen.peaks) makers.push_back(peak.makers(labels));
  std::vector<Centre> centres;
  for (const Sighting& nucleus : seen.nuclei) {
    const Place rough{{nucleus.sphere.centre}, nucleus.sphere.radius, nucleus.rough_density()};
    if (!is_known(rough, centres)) centres.push_back({rough, nucleus.makers(labels), nucleus.rough_count()});
  }
  const auto sort = [&] {
    std::ranges::stable_sort(centres, std::greater(), [](const Centre& centre) { return centre.place.density; });
  };
  sort();
  for (const bool is_first_round : {true, false}) {
    std::vector<Centre*> measured;
    std::vector<Surroundings> surroundings;
    for (size_t rank = 0; rank < centres.size(); ++rank) {
      Centre& centre = centres[rank];
      if (centre.has_velocity || (rank >= most && !is_first_round)) continue;
      measured.push_back(&centre);
      Surroundings& around =
          surroundings.emplace_back(Surroundings{{centre.place.middle.position, centre.place.radius}, 0});
      if (rank >= most) continue;
      centre.has_velocity = true;
      const Kin kin = kin_of(centre, peaks, makers);
      around.reach = kin.reach;
      centre.is_crowded = kin.density > kCrowdedShare * centre.place.density;
      if (!centre.makers.empty()) around.sources.clear();
      for (const size_t label : centre.makers) around.sources.push_back(labels.ranges_of(label));
    }
    if (measured.empty()) break;
    const std::vector<Place> places = measure_places(reader, selection, count, surroundings);
    for (size_t i = 0; i < places.size(); ++i) measured[i]->place = places[i];
    sort();
  }
  centres.resize(std::min(most, centres.size()));
  return centres;
}

// Where IDs cannot tell a system from its neighbour, its velocity is that of the particles that its nucleus binds.
// Takes one round of scans, and none if no centre is crowded.
void unbind_crowded(StepReader& reader, const pb::Selection& selection, const Labels& labels,
                    std::span<Centre> centres) {
  constexpr double kReachInRadii = 3, kSampleOfANucleus = 400;
  std::vector<Centre*> crowded;
  std::vector<pb::Selection> cubes;
  const auto share_of = [&](const Centre& centre) { return std::min(kSampleOfANucleus / centre.count, 1.0); };
  for (Centre& centre : centres) {
    const bool is_mixed = centre.is_crowded || centre.place.is_crossing;  // A host need not have a peak of its own.
    if (!is_mixed || centre.makers.empty() || centre.count < kFewestInASystem) continue;
    crowded.push_back(&centre);
    thin(cubes.emplace_back(within_cube(selection, centre.place.middle.position, kReachInRadii * centre.place.radius)),
         share_of(centre));
  }
  if (crowded.empty()) return;
  std::vector<Particles> drawn = reader.pick_each(cubes);
  const Physics& physics = reader.physics();
  for (size_t k = 0; k < crowded.size(); ++k) {
    Place& place = crowded[k]->place;
    Sample near = sample_of(std::move(drawn[k]), selection, share_of(*crowded[k]));
    Mask is_candidate;
    std::vector<Body> innermost;
    for (size_t i = 0; i < near.size(); ++i) {
      const Body body = body_of(physics, near.particles, i);
      const double radii = distance(body.position, place.middle.position) / place.radius;
      const bool is_kin = std::ranges::count(crowded[k]->makers, labels.of(near.particles.id[i])) > 0;
      is_candidate.push_back(is_kin && radii < kReachInRadii);
      if (is_kin && radii < 1) innermost.push_back(body);
    }
    if (innermost.size() < kFewestInASystem) continue;
    near = near.where(is_candidate);
    const Hint hint{place.middle.position,
                    median_of(nearest_of(innermost, place.middle.position, 2 * kFewestInASystem)).velocity};
    const BoundSystem bound = unbind_about_nucleus(physics, near.particles, hint, runner_of(reader));
    if (!(bound.mass > 0) || !(distance(bound.nucleus, place.middle.position) < place.radius)) continue;
    const Sample members = near.where(near.among(bound.members));
    place.middle.velocity =
        velocity_of(shells_of(physics, members.particles, members.stands_for, place.middle.position, place.radius));
  }
}

Core densest_core(std::vector<Body> sampled) {
  constexpr size_t kInnermost = 64;
  for (const size_t fewest = std::min(kInnermost, sampled.size() / 2); sampled.size() > fewest;)
    sampled = nearest_of(sampled, median_of(sampled).position, std::max(fewest, sampled.size() / 2));
  return core_of(sampled);
}

// A centre that another label makes stands for this one only if the two move together. Otherwise it passes through.
bool may_stand_for(const Centre& centre, size_t label, const Core& core) {
  return centre.makers.empty() || centre.makers.front() == label || moves_with(core, centre.place.middle.velocity);
}

// Whether a sample of one label is densest at a centre, or too small to tell.
bool is_at_a_centre(std::vector<Body> sampled, size_t label, std::span<const Centre> centres) {
  if (sampled.size() < kFewestInASystem) return true;
  const Core core = densest_core(std::move(sampled));
  return std::ranges::any_of(centres, [&](const Centre& centre) {
    return distance(centre.place.middle.position, core.middle.position) < core.radius &&
           may_stand_for(centre, label, core);
  });
}

// Whether the middle of a label is one of its own peaks. Two samples of a flat core give spheres of unlike sizes, and
// neither is more exact than the larger. Another label's peak is another system, however near it is.
bool is_own_peak(const Place& place, size_t label, const Core& core, std::span<const Centre> centres) {
  return std::ranges::any_of(centres, [&](const Centre& peak) {
    return std::ranges::count(peak.makers, label) > 0 && may_stand_for(peak, label, core) &&
           distance(place.middle.position, peak.place.middle.position) < std::max(place.radius, peak.place.radius);
  });
}

// Takes up to two rounds of scans, and none if each label has a centre already.
void add_diffuse_systems(StepReader& reader, const pb::Selection& selection, double count, const PeakSurvey& survey,
                         const Labels& labels, std::vector<Centre>& centres) {
  if (labels.size() == 1) return;
  std::vector<std::vector<Body>> sampled(labels.size());
  std::vector<size_t> missing;
  reader.compute(kItemsInAPass * survey.sample.size(), [&] {
    for (size_t i = 0; i < survey.sample.size(); ++i)
      sampled[labels.of(survey.sample.id[i])].push_back(body_of(reader.physics(), survey.sample, i));
    for (size_t label = 0; label < labels.size(); ++label) {
      if (!is_at_a_centre(sampled[label], label, centres)) missing.push_back(label);
    }
  });
  const auto share_of = [&](size_t label) {
    return std::min(1.0, survey.share * kSampleOfALabel / static_cast<double>(sampled[label].size()));
  };
  std::vector<pb::Selection> selections;
  for (const size_t label : missing) {
    for (const IdRange& ids : labels.ranges_of(label))
      thin(selections.emplace_back(with_ids(survey.selection, ids)), share_of(label));
  }
  if (selections.empty()) return;
  const std::vector<Particles> drawn = reader.pick_each(selections);
  auto part = drawn.begin();
  std::vector<size_t> sampled_only;  // The added centres whose velocities the pool can give better.
  std::vector<Surroundings> surroundings;
  for (const size_t label : missing) {
    Particles particles;
    for (size_t ranges = labels.ranges_of(label).size(); ranges > 0; --ranges) particles.append(*part++);
    const Sample own = sample_of(std::move(particles), survey.selection, share_of(label));
    const BoundSystem bound = unbind_about_nucleus(reader.physics(), own.particles, {}, runner_of(reader));
    const std::vector<Body> members = bodies_of(reader.physics(), bound.members);
    if (is_at_a_centre(members, label, centres)) continue;
    const Place place = place_of(reader, own.where(own.among(bound.members)), bound.nucleus);
    if (is_own_peak(place, label, densest_core(members), centres)) continue;
    if (share_of(label) < 1) {
      sampled_only.push_back(centres.size());
      surroundings.push_back({{place.middle.position, place.radius}, INFINITY, {labels.ranges_of(label)}});
    }
    centres.push_back({place, {label}});
  }
  if (surroundings.empty()) return;
  const std::vector<Place> summed = measure_places(reader, selection, count, surroundings);
  for (size_t i = 0; i < summed.size(); ++i) centres[sampled_only[i]].place.middle = summed[i].middle;
}

std::vector<Place> find_centres(StepReader& reader, const pb::Selection& selection, const Cells& types,
                                std::span<const IdRange> named, size_t most) {
  const PeakSurvey survey = survey_peaks(reader, selection, types, kSample);
  const std::vector<DensityPeak> peaks = significant_peaks(survey);
  if (peaks.empty()) return {};
  const Sightings seen = find_nuclei(reader, survey, peaks, most + kSparePeaks);
  const Labels labels = labels_among(reader.run(), survey, seen.nuclei, named);
  const std::vector<uint64_t> counts = types.counts();
  const double count = std::accumulate(counts.begin(), counts.end(), 0.0);
  std::vector<Centre> centres = measure_densest(reader, selection, count, peaks, seen, labels, most);
  unbind_crowded(reader, survey.selection, labels, centres);
  if (centres.size() < most) add_diffuse_systems(reader, selection, count, survey, labels, centres);
  std::vector<Place> places;
  for (const Centre& centre : centres) places.push_back(centre.place);
  std::ranges::stable_sort(places, std::greater(), &Place::density);
  places.resize(std::min(most, places.size()));
  return places;
}

}  // namespace

Answerer ask_centres(Parameters& parameters) {
  const std::vector<IdRange> named = from_wire(parameters.sources());
  return [named, selection = parameters.selection(), most = parameters.whole("count", 1, 16).value_or(2),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    const Cells types = count_types(reader, selection);
    std::vector<double> positions, velocities, radii, densities;
    for (const auto& [middle, radius, density, is_crossing] : find_centres(reader, selection, types, named, most)) {
      positions.insert(positions.end(), middle.position.begin(), middle.position.end());
      velocities.insert(velocities.end(), middle.velocity.begin(), middle.velocity.end());
      radii.push_back(radius);
      densities.push_back(density);
    }
    std::vector<Array> arrays{make_array("centres", positions, {radii.size(), 3}),
                              make_array("velocities", velocities, {radii.size(), 3}), make_array("radii", radii),
                              make_array("densities", densities)};
    add_resolution(arrays, types, kSample);
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
