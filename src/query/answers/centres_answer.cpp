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
#include "query/answers/answers.h"
#include "query/answers/survey.h"
#include "query/groups/places.h"

namespace driftwell {
namespace {

constexpr uint64_t kSample = 32768;
// A survey blurs a nucleus, and so may misjudge which is densest. This many more peaks are measured than were asked
// for.
constexpr size_t kSparePeaks = 16;
constexpr double kStartInRadii = 2;  // The first sphere about a peak, in the peak's radii.
constexpr double kSampleOfALabel = 2000;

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

// The densest point of a selection always counts, even if nothing stands out.
std::vector<DensityPeak> significant_peaks(const PeakSurvey& survey) {
  std::vector<DensityPeak> peaks;
  for (const DensityPeak& peak : survey.peaks) {
    if (peaks.empty() || peak.is_significant()) peaks.push_back(peak);
  }
  return peaks;
}

std::vector<Sphere> find_nuclei(StepReader& reader, const PeakSurvey& survey, std::span<const DensityPeak> peaks) {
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
      [&](size_t count, const auto& work) { reader.compute(count, work); }, draw);
  std::vector<Sphere> spheres;
  for (const DensityPeak& peak : peaks)
    spheres.push_back({peak.centre, std::max(kStartInRadii * peak.radius, least_radius)});
  settler.draw_about(spheres);
  for (size_t i = 0; i < peaks.size(); ++i) spheres[i] = settler.find_nucleus(spheres[i], peaks[i].saddle_distance);
  points.insert(points.end(), rare.begin(), rare.end());
  reader.compute(points.size(), [&] { add_lone_bodies(std::move(points), least_radius, spheres); });
  return spheres;
}

// Beyond halfway to a heavier peak, few particles are a system's own. So no particle is summed for many systems.
Surroundings surroundings_of(const Sphere& nucleus, std::span<const DensityPeak> peaks) {
  const auto distance_to = [&](const DensityPeak& peak) { return distance(peak.centre, nucleus.centre); };
  const double own_mass = std::ranges::min_element(peaks, {}, distance_to)->mass;
  Surroundings surroundings{nucleus};
  for (const DensityPeak& peak : peaks) {
    if (peak.mass > own_mass) surroundings.reach = std::min(surroundings.reach, distance_to(peak) / 2);
  }
  return surroundings;
}

void add_unless_known(const Place& place, std::vector<Place>& centres) {
  const auto is_same = [&](const Place& other) {
    return distance(place.middle.position, other.middle.position) < std::min(place.radius, other.radius);
  };
  if (std::ranges::none_of(centres, is_same)) centres.push_back(place);
}

// Whether a sample of one label is densest at a centre, or too small to tell.
bool is_at_a_centre(std::vector<Body> sampled, std::span<const Place> centres) {
  constexpr size_t kInnermost = 64;
  if (sampled.size() < kFewestInASystem) return true;
  for (const size_t fewest = std::min(kInnermost, sampled.size() / 2); sampled.size() > fewest;)
    sampled = nearest_of(sampled, median_of(sampled).position, std::max(fewest, sampled.size() / 2));
  const Core core = core_of(sampled);
  return std::ranges::any_of(centres, [&](const Place& centre) {
    return distance(centre.middle.position, core.middle.position) < core.radius;
  });
}

// Takes one round of scans, and none if each label has a centre already.
void add_diffuse_systems(StepReader& reader, const PeakSurvey& survey, std::span<const IdRange> named,
                         std::vector<Place>& centres) {
  const Labels labels(named, galaxies_among(survey.sample.id));
  if (labels.size() == 1) return;
  std::vector<std::vector<Body>> sampled(labels.size());
  std::vector<size_t> missing;
  reader.compute(kItemsInAPass * survey.sample.size(), [&] {
    for (size_t i = 0; i < survey.sample.size(); ++i)
      sampled[labels.of(survey.sample.id[i])].push_back(body_of(reader.physics(), survey.sample, i));
    for (size_t label = 0; label < labels.size(); ++label) {
      if (!is_at_a_centre(sampled[label], centres)) missing.push_back(label);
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
  for (const size_t label : missing) {
    Sample own;
    for (size_t ranges = labels.ranges_of(label).size(); ranges > 0; --ranges) own.particles.append(*part++);
    for (double& mass : own.particles.mass)
      mass *= own.stands_for.emplace_back(1 / chance_of_keeping(survey.selection, share_of(label), mass));
    const BoundSystem bound = unbind_about_nucleus(reader.physics(), own.particles, {}, runner_of(reader));
    if (!is_at_a_centre(bodies_of(reader.physics(), bound.members), centres))
      centres.push_back(place_of(reader, own.where(own.among(bound.members)), bound.nucleus));
  }
}

std::vector<Place> find_centres(StepReader& reader, const pb::Selection& selection, const Cells& types,
                                std::span<const IdRange> named, size_t most) {
  const PeakSurvey survey = survey_peaks(reader, selection, types, kSample);
  const std::vector<DensityPeak> peaks = significant_peaks(survey);
  if (peaks.empty()) return {};
  std::vector<Surroundings> surroundings;
  for (const Sphere& nucleus :
       find_nuclei(reader, survey, std::span(peaks).first(std::min(peaks.size(), most + kSparePeaks))))
    surroundings.push_back(surroundings_of(nucleus, peaks));
  const std::vector<uint64_t> counts = types.counts();
  std::vector<Place> centres;
  for (const Place& place :
       measure_places(reader, selection, std::accumulate(counts.begin(), counts.end(), 0.0), surroundings))
    add_unless_known(place, centres);
  if (centres.size() < most) add_diffuse_systems(reader, survey, named, centres);
  std::ranges::stable_sort(centres, std::greater(), &Place::density);
  centres.resize(std::min(most, centres.size()));
  return centres;
}

}  // namespace

Answerer ask_centres(Parameters& parameters) {
  const std::vector<IdRange> named = from_wire(parameters.sources());
  return [named, selection = parameters.selection(), most = parameters.whole("count", 1, 16).value_or(2),
          format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    const Cells types = count_types(reader, selection);
    std::vector<double> positions, velocities, radii, densities;
    for (const auto& [middle, radius, density] : find_centres(reader, selection, types, named, most)) {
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
